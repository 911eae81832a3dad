package dev.keymine.engine.encoding.staging;

import dev.keymine.common.Futures;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.storage.spi.SplitSizing;
import java.util.concurrent.Semaphore;

/**
 * Bounds the open files of a worker that have a large row; see {@link SplitSizing#admitLargeRows}.
 * Their readers hold such a row before its split is admitted. Thread-safe.
 */
public final class LargeRowLimiter {
  /** The longest CSV row, and the buffer that it has outgrown or the text that follows it. */
  private static final long BYTES_PER_FILE = 32 << 20;

  private final Semaphore filePermits;

  public LargeRowLimiter(MemoryBudget budget) {
    filePermits =
        new Semaphore(
            Math.clamp(budget.getBytes(Use.LARGE_ROWS) / BYTES_PER_FILE, 1, Integer.MAX_VALUE),
            true);
  }

  public FilePermit createPermit() {
    return new FilePermit();
  }

  /** The permit of one open file, whose calls are serialized. */
  public final class FilePermit implements AutoCloseable {
    private volatile boolean isHeld;

    public void acquireOnce() {
      if (!isHeld) {
        Futures.acquirePermits(filePermits, 1);
        isHeld = true;
      }
    }

    @Override
    public void close() {
      if (isHeld) {
        filePermits.release();
      }
    }
  }
}
