package dev.keymine.engine.join.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.join.protocol.ReceivedValues;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.storage.spi.ColumnValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Groups the records of one reducer by their bytes. It first divides them into partitions that fit
 * the CPU cache.
 */
final class ValueGrouper {
  /**
   * The bits of a hash, from the lowest: 32 for a table, these for a partition, and the rest for a
   * bucket.
   */
  private static final int PARTITION_BITS = 12;

  private static final int BUCKET_BITS = Integer.SIZE - PARTITION_BITS;
  private static final long MAX_PARTITION_BYTES = 256 << 10;
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private final Compute compute;
  private final ValueHasher hasher;
  private final int keyCount;
  private final int partitionCount;
  private final Queue<ValueRecords.Partitioned> batches = new ConcurrentLinkedQueue<>();

  ValueGrouper(WorkerContext context, JobTag tag, ReceivedValues values) {
    compute = context.getCompute(tag);
    hasher = ValueHasher.withBits(context.config().hashBits());
    keyCount = values.keyCount();
    // It depends on the records alone, so that a backup reducer has the same partitions.
    partitionCount =
        Math.clamp(
            2 * Long.highestOneBit(values.sizeBytes() / MAX_PARTITION_BYTES),
            4,
            1 << PARTITION_BITS);
    List<ByteSlice> blocks =
        ShuffleOperators.getTaskRecords(context, tag, values.stream().taskId())
            .getBlocks(values.stream(), values.sizeBytes());
    List<List<ByteSlice>> groups = groupIntoBatches(context, blocks, ByteSlice::length);
    int mask = partitionCount - 1;
    compute.runWithStates(
        groups.size(),
        ValueRecords::new,
        (records, index) -> {
          records.loadRecords(groups.get(index));
          batches.add(
              records.partitionRecords(
                  hasher, mask + 1, hash -> (int) (hash >>> Integer.SIZE) & mask));
        });
  }

  static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> -BUCKET_BITS) * bucketCount) >>> BUCKET_BITS);
  }

  /** Divides {@code items} into consecutive batches that one thread can partition in its cache. */
  static <T> List<List<T>> groupIntoBatches(
      WorkerContext context, List<T> items, ToIntFunction<T> getSizeBytes) {
    long maxBytes =
        Math.min(
            MAX_BATCH_BYTES,
            MemoryBudget.of(context.config()).getBytes(Use.VALUE_BATCHES)
                / context.config().threadCount());
    List<List<T>> groups = new ArrayList<>();
    long sizeBytes = maxBytes;
    for (T item : items) {
      if (sizeBytes >= maxBytes) {
        groups.add(new ArrayList<>());
        sizeBytes = 0;
      }
      groups.getLast().add(item);
      sizeBytes += getSizeBytes.applyAsInt(item);
    }
    return groups;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Passes each value to one consumer, and returns the consumers: at most one for each thread. */
  <T extends Consumer<ValueGroup>> List<T> groupValues(Supplier<T> createConsumer) {
    return groupValues(0, partitionCount, createConsumer);
  }

  /** The same for the partitions from {@code start} to before {@code end}. */
  <T extends Consumer<ValueGroup>> List<T> groupValues(
      int start, int end, Supplier<T> createConsumer) {
    return compute
        .runWithStates(
            end - start,
            () -> Map.entry(new ValueRecords(), createConsumer.get()),
            (state, index) -> groupPartition(start + index, state.getKey(), state.getValue()))
        .stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  private void groupPartition(int partition, ValueRecords records, Consumer<ValueGroup> consumer) {
    records.loadRecords(batches.stream().map(batch -> batch.getSlice(partition)).toList());
    ColumnValues.Bytes values =
        new ColumnValues.Bytes(records.data, records.starts, records.lengths);
    int[] hashes = new int[records.count];
    int[] valueIndexes = new int[records.count];
    hasher.hashAll(values, records.count, hashes);
    ValueTable table = new ValueTable(hasher, Long.MAX_VALUE, _ -> {});
    table.addAll(values, records.count, hashes, valueIndexes);

    // Linked lists of the records of each value, which hold one more than a record's index.
    int[] heads = new int[table.getSize()];
    int[] successors = hashes;
    for (int index = 0; index < records.count; index++) {
      successors[index] = heads[valueIndexes[index]];
      heads[valueIndexes[index]] = index + 1;
    }
    ValueGroup group = new ValueGroup(keyCount);
    group.data = records.data;
    for (int valueIndex = 1; valueIndex < heads.length; valueIndex++) {
      group.start = records.starts[heads[valueIndex] - 1];
      group.length = records.lengths[heads[valueIndex] - 1];
      for (int next = heads[valueIndex]; next > 0; next = successors[next - 1]) {
        group.addRows(records.keyIndexes[next - 1], records.rowCounts[next - 1]);
      }
      consumer.accept(group);
      group.clear();
    }
  }
}
