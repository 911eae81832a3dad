package dev.keymine.engine.encoding.store;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Completes the files of deferred stores, one at a time, while the job continues. */
public final class BackgroundWriter {
  private final Semaphore diskPermit = new Semaphore(1, true);
  private final Map<BlockStore, CompletableFuture<Void>> pendingWrites = new ConcurrentHashMap<>();

  /**
   * Runs {@code completeFile}, in the background if {@code store} is deferred. If it fails there,
   * the store stays readable until the process ends.
   */
  public void submitWrite(BlockStore store, Runnable completeFile) {
    if (!store.isDeferred()) {
      completeFile.run();
      return;
    }
    CompletableFuture<Void> written = new CompletableFuture<>();
    pendingWrites.put(store, written);
    // A throttled write would block the carrier of a virtual thread.
    Thread.ofPlatform()
        .daemon()
        .name("cache-writer")
        .start(() -> {
          try {
            Futures.runWithPermits(diskPermit, 1, completeFile);
          } catch (KeymineException e) {
            // STATE_LOST means that the store has been deleted.
            if (e.getCode() != ErrorCode.STATE_LOST) {
              System.getLogger(BackgroundWriter.class.getName())
                  .log(System.Logger.Level.WARNING, "Cannot write a cache file", e);
            }
          } finally {
            pendingWrites.remove(store);
            written.complete(null);
          }
        });
  }

  /** Waits until the write of {@code store} has ended, if one is pending. */
  public void awaitWrite(BlockStore store) {
    CompletableFuture<Void> written = pendingWrites.get(store);
    if (written != null) {
      Futures.await(written.copy());
    }
  }

  /** Waits for all pending writes, even if the thread is interrupted. */
  public void awaitAllWrites() {
    pendingWrites.values().forEach(CompletableFuture::join);
  }
}
