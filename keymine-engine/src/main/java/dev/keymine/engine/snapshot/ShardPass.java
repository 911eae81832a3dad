package dev.keymine.engine.snapshot;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a shard file of a snapshot again, on all compute threads, and verifies its checksum. */
public record ShardPass(ShardFile file, TableSchema schema, String checksum) {
  private static final int MAX_SPLIT_BYTES = 2 << 20;

  /** Receives a batch, its first row's index, and the count of layout rows in earlier splits. */
  public interface BatchConsumer {
    void acceptBatch(RowBatch batch, long firstRowIndex, long skippedRowCount);
  }

  /**
   * Passes the batches that start before {@code endRowIndex} to {@code consumer}, concurrently,
   * each with the index of its first row.
   *
   * @param admitLargeRows see {@link SplitSizing}
   * @throws KeymineException {@code SHARD_UNAVAILABLE} if the file has changed
   */
  public void readBatches(
      Storage storage,
      Compute compute,
      long endRowIndex,
      Runnable admitLargeRows,
      BatchConsumer consumer) {
    long rowCount = 0;
    long skippedRowCount = 0;
    SplitSizing sizing =
        new SplitSizing(compute.getThreadCount(), MAX_SPLIT_BYTES, 0, admitLargeRows);
    try (ShardReader reader = openReader(storage, sizing);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Deque<Future<?>> tasks = new ArrayDeque<>();
      for (ShardReader.Split next = reader.readSplit(); next != null; ) {
        ShardReader.Split split = next;
        long firstRowIndex = rowCount;
        CompletableFuture<Long> splitEnd = new CompletableFuture<>();
        if (firstRowIndex < endRowIndex) {
          long precedingSkippedRowCount = skippedRowCount;
          ObjLongConsumer<RowBatch> splitConsumer =
              (batch, rowIndex) -> consumer.acceptBatch(batch, rowIndex, precedingSkippedRowCount);
          tasks.add(
              executor.submit(
                  () -> parseSplit(compute, split, firstRowIndex, splitEnd, splitConsumer)));
        } else {
          splitEnd.complete(firstRowIndex);
        }
        next = reader.readSplit();
        rowCount = Futures.await(splitEnd);
        skippedRowCount += split.getSkippedRowCount();
        if (tasks.size() > compute.getThreadCount()) {
          var _ = Futures.await(tasks.remove());
        }
      }
      tasks.forEach(Futures::await);
      verifyChecksum(reader.getChecksum());
    } catch (RuntimeException e) {
      throw translateFailure(storage, e);
    }
    if (rowCount < endRowIndex) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has rowCount=%d, but the request has rowIndex=%d"
              .formatted(file.formatId(), rowCount, endRowIndex - 1));
    }
  }

  /**
   * Returns what {@code consumer} makes of the first splits, and parses no others.
   *
   * @throws KeymineException {@code SHARD_UNAVAILABLE} if the file has changed
   */
  public <T> T readStart(Storage storage, SplitSizing sizing, Function<ShardReader, T> consumer) {
    try (ShardReader reader = openReader(storage, sizing)) {
      T result = consumer.apply(reader);
      // Each request for an object names its ETag, so the rest of it need not be downloaded.
      if (!FileReference.isS3Path(file.getPath())) {
        verifyChecksum(ShardChecksums.finishChecksum(reader));
      }
      return result;
    } catch (RuntimeException e) {
      throw translateFailure(storage, e);
    }
  }

  /**
   * Passes each split to {@code consumer}, concurrently and on compute threads.
   *
   * @param splitPermits bounds the splits in memory, which concurrent passes share
   * @throws KeymineException {@code SHARD_UNAVAILABLE} if the file has changed
   */
  public void readSplits(
      Storage storage,
      Compute compute,
      Semaphore splitPermits,
      Consumer<ShardReader.Split> consumer) {
    SplitSizing sizing = new SplitSizing(compute.getThreadCount(), MAX_SPLIT_BYTES);
    Semaphore readPermit = new Semaphore(1);
    try (ShardReader reader = openReader(storage, sizing)) {
      Supplier<Boolean> readNextSplit =
          () -> {
            Optional<ShardReader.Split> split =
                Futures.callWithPermits(
                    readPermit, 1, () -> Optional.ofNullable(reader.readSplit()));
            split.ifPresent(next -> compute.runAll(1, _ -> consumer.accept(next)));
            return split.isPresent();
          };
      int readerCount = compute.getThreadCount() + 1;
      Futures.runForEach(
          Collections.nCopies(readerCount, readNextSplit),
          readerCount,
          readSplit -> {
            boolean hasSplit = true;
            while (hasSplit) {
              hasSplit = Futures.callWithPermits(splitPermits, 1, readSplit);
            }
          });
      verifyChecksum(reader.getChecksum());
    } catch (RuntimeException e) {
      throw translateFailure(storage, e);
    }
  }

  /**
   * Completes {@code splitEnd} with the index of the next split's first row, as early as possible.
   */
  private void parseSplit(
      Compute compute,
      ShardReader.Split split,
      long firstRowIndex,
      CompletableFuture<Long> splitEnd,
      ObjLongConsumer<RowBatch> consumer) {
    AtomicLong rowIndex = new AtomicLong(firstRowIndex);
    Consumer<RowBatch> readBatch =
        batch -> {
          if (splitEnd.isDone()) {
            throw new IllegalStateException(
                "Parquet split " + split.getIndex() + " has two batches");
          }
          long batchRowIndex = rowIndex.getAndAdd(batch.getRowCount());
          // A split of Parquet or a spool is one batch, whose columns are not decoded yet.
          if (schema.format() != TableSchema.Format.CSV) {
            splitEnd.complete(rowIndex.get());
          }
          consumer.accept(batch, batchRowIndex);
        };
    try {
      compute.runAll(1, _ -> split.parse(readBatch));
      splitEnd.complete(rowIndex.get());
    } catch (RuntimeException | Error e) {
      splitEnd.completeExceptionally(e);
      throw e;
    }
  }

  private ShardReader openReader(Storage storage, SplitSizing sizing) {
    ShardReader reader = ShardReaders.openShard(storage, file, schema, sizing);
    try {
      reader.expectChecksum(checksum);
      return reader;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private void verifyChecksum(String actual) {
    if (!Checksum.matchesStored(actual, checksum)) {
      throw createChangedError(null);
    }
  }

  /**
   * Rows are consumed before the checksum is known, so a changed file can cause any failure. The
   * scanned columns were well-formed when the snapshot was created.
   */
  RuntimeException translateFailure(Storage storage, RuntimeException failure) {
    KeymineException classified = KeymineException.from(failure);
    if (classified.getCode() == ErrorCode.INVALID_INPUT) {
      ShardChecksums.checkNotOutdated(storage, file, schema, checksum);
      return createChangedError(failure);
    }
    return classified.getCode() != ErrorCode.SHARD_UNAVAILABLE
            && !FailureClassifier.isAborted(classified)
            && hasChanged(storage)
        ? createChangedError(failure)
        : failure;
  }

  /** Reads the file again without parsing it. Throws if a failure leaves the answer unknown. */
  private boolean hasChanged(Storage storage) {
    try (ShardReader reader = openReader(storage, new SplitSizing(1, MAX_SPLIT_BYTES))) {
      // Each request for an object names its ETag.
      return !FileReference.isS3Path(file.getPath())
          && !Checksum.matchesStored(ShardChecksums.finishChecksum(reader), checksum);
    } catch (KeymineException e) {
      if (FailureClassifier.isChangedFile(e)) {
        return true;
      }
      throw e;
    }
  }

  private KeymineException createChangedError(@Nullable Throwable cause) {
    return new KeymineException(
        ErrorCode.SHARD_UNAVAILABLE,
        file.formatId()
            + (cause == null
                ? " has changed since the snapshot was created"
                : " is damaged, or has changed since the snapshot was created"),
        cause);
  }
}
