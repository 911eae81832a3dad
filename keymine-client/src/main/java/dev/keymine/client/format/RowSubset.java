package dev.keymine.client.format;

import dev.keymine.api.result.ViolationBlock;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stored listing that a reader asks for.
 *
 * @param keep the {@code keep} of the rows, or null for all
 */
public record RowSubset(long rowLimit, @Nullable Boolean keep) {
  public static final RowSubset ALL = new RowSubset(Long.MAX_VALUE, null);

  /** More threads would only wait for the one that reads the file. */
  static final int MAX_THREAD_COUNT = 8;

  static final int SMALL_BLOCK_BYTES = 128 << 10;

  /** Receives the rows. */
  public interface RowWriter {
    void writeRow(ViolationFile.Row row) throws IOException;
  }

  /**
   * As {@link #copyRows}, but returns the number of stored rows that {@code keep} selects, whatever
   * {@code rowLimit}. Only a listing that its own limit has cut is read to its end for that.
   */
  public long copyAndCountRows(ViolationFile file, RowWriter writer) throws IOException {
    ViolationFile.Header header = file.getHeader();
    if (keep == null || header.unlistedRowCount() == 0) {
      copyRows(file, writer);
      return keep == null
          ? header.rowCount()
          : keep ? header.rowCount() - header.removalRowCount() : header.removalRowCount();
    }
    AtomicLong count = new AtomicLong();
    new RowSubset(Long.MAX_VALUE, keep)
        .copyRows(
            file,
            row -> {
              if (count.incrementAndGet() <= rowLimit) {
                writer.writeRow(row);
              }
            });
    return count.get();
  }

  private void copyRows(ViolationFile file, RowWriter writer) throws IOException {
    readBlocks(
        file,
        SMALL_BLOCK_BYTES,
        block -> {
          for (int i = 0; i < block.getRowCount(); i++) {
            writer.writeRow(block.decodeRow(i));
          }
        });
  }

  /**
   * Converts blocks of about {@code blockBytes} in parallel, and passes the results on in order.
   * The blocks in memory have at most {@link #MAX_THREAD_COUNT} times that size, and one more.
   */
  <T> void convertBlocks(
      ViolationFile file,
      int blockBytes,
      Function<ViolationBlock, T> converter,
      IOConsumer<T> consumer)
      throws IOException {
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    Queue<Map.Entry<Future<T>, Integer>> tasksWithSizes = new ArrayDeque<>();
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      readBlocks(
          file,
          blockBytes,
          block -> {
            tasksWithSizes.add(
                Map.entry(executor.submit(() -> converter.apply(block)), block.getSizeBytes()));
            while (tasksWithSizes.stream().mapToLong(Map.Entry::getValue).sum()
                > (long) MAX_THREAD_COUNT * blockBytes) {
              consumer.accept(Futures.await(tasksWithSizes.remove().getKey()));
            }
          });
      while (!tasksWithSizes.isEmpty()) {
        consumer.accept(Futures.await(tasksWithSizes.remove().getKey()));
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Passes on no empty block. */
  private void readBlocks(ViolationFile file, int blockBytes, IOConsumer<ViolationBlock> consumer)
      throws IOException {
    long unreadCount = file.getHeader().rowCount();
    long remainingCount = rowLimit;
    while (unreadCount > 0 && remainingCount > 0) {
      ViolationBlock stored =
          file.readBlock(
              blockBytes, keep == null ? Math.min(unreadCount, remainingCount) : unreadCount);
      ViolationBlock block = keep == null ? stored : stored.selectRows(keep, remainingCount);
      unreadCount -= stored.getRowCount();
      remainingCount -= block.getRowCount();
      if (block.getRowCount() > 0) {
        consumer.accept(block);
      }
    }
  }
}
