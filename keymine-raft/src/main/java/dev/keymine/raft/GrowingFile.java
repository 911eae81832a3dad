package dev.keymine.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.peer.MemberMessages.FileProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The progress of a file that the leader writes while followers copy it. Thread-safe. */
final class GrowingFile {
  /** Far below the timeout after which a follower takes the leader's disk for hung. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  @GuardedBy("this")
  private @Nullable Path temporaryPath;

  @GuardedBy("this")
  private FileProgress progress = new FileProgress(0, null);

  @GuardedBy("this")
  private boolean isClosed;

  /** Records that the first {@code sizeBytes} of {@code path} can be read. */
  synchronized void recordProgress(Path path, long sizeBytes) {
    temporaryPath = path;
    progress = new FileProgress(sizeBytes, null);
    notifyAll();
  }

  /**
   * Reveals the whole, pinned {@code file}, so that a follower syncs and verifies its copy while
   * the leader does.
   */
  synchronized void recordReference(FileReference file) {
    progress = new FileProgress(file.sizeBytes(), file);
    notifyAll();
  }

  /** Ends the write, after which the file has its final name or is discarded. */
  synchronized void finishWrite() {
    isClosed = true;
    temporaryPath = null;
    notifyAll();
  }

  /** Returns null unless the write is in progress. The file may have been renamed already. */
  synchronized @Nullable Path findTemporaryPath() {
    return temporaryPath;
  }

  /**
   * Returns the progress once it exceeds {@code knownBytes}, the file is whole or discarded, or
   * {@link #POLL_TIMEOUT} has passed. Throws {@code STATE_LOST} if the write has failed before the
   * file was whole.
   */
  synchronized FileProgress awaitProgress(long knownBytes) {
    long deadlineNanos = System.nanoTime() + POLL_TIMEOUT.toNanos();
    try {
      while (!isClosed
          && progress.file() == null
          && progress.sizeBytes() <= knownBytes
          && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
    if (isClosed && progress.file() == null) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The leader has discarded the file");
    }
    return progress;
  }
}
