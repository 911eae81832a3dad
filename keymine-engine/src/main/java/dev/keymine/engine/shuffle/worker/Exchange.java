package dev.keymine.engine.shuffle.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Memory;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.shuffle.protocol.PushBlock;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.ByteSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The records that one reducer has received for one wave. */
public final class Exchange implements JobRegistry.Resource {

  private final Memory memory;
  private final Map<Integer, StreamSlot> partitionedStreams = new ConcurrentHashMap<>();

  /** The compute views of the requests that have read the records. */
  private final Set<Compute> readers = ConcurrentHashMap.newKeySet();

  @GuardedBy("this")
  private final Map<BlockId, ByteSlice> blocks = new HashMap<>();

  @GuardedBy("this")
  private long receivedBytes;

  @GuardedBy("this")
  private long reservedBytes;

  @GuardedBy("this")
  private boolean released;

  /** The key of an exchange in the job registry. */
  public record Key(long exchangeId) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.exchangeId == exchangeId;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(exchangeId);
    }
  }

  // Generated equals and hashCode methods would cost tens of milliseconds at startup.
  private record BlockId(long attemptId, int sequence, int streamIndex) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof BlockId id
          && id.attemptId == attemptId
          && id.sequence == sequence
          && id.streamIndex == streamIndex;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(attemptId) + sequence;
    }
  }

  private static final class StreamSlot {
    final ReentrantLock lock = new ReentrantLock();
    long @Nullable [][] partitions;
    @Nullable List<ByteSlice> blocks;
  }

  Exchange(Memory memory) {
    this.memory = memory;
  }

  /** Makes sure that memory is reserved for {@code recordBytes} of records in all. */
  synchronized void reserve(long recordBytes) {
    if (released) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The exchange is closed");
    }
    long missingBytes = (long) (recordBytes * RecordLayout.MEMORY_FACTOR) - reservedBytes;
    if (missingBytes > 0) {
      memory.reserve(missingBytes);
      reservedBytes += missingBytes;
    }
  }

  long getReduceNanos() {
    return readers.stream()
        .mapToLong(reader -> reader.getTaskNanos() / reader.getThreadCount())
        .sum();
  }

  synchronized void add(PushBlock block) {
    for (PushBlock.Batch batch : block.batches()) {
      reserve(receivedBytes + batch.records().length());
      // Only the records are kept, because the rest of a message can be larger than they are.
      BlockId id = new BlockId(block.attemptId(), batch.sequence(), batch.streamIndex());
      if (blocks.put(id, detachSlice(batch.records())) == null) {
        receivedBytes += batch.records().length();
      }
    }
  }

  /**
   * Returns the records of a stream, partitioned by key, as word-aligned records and a word of
   * padding. Throws {@code STATE_LOST} unless there are exactly {@code expectedRecordCount}.
   */
  public long[][] getPartitions(
      StreamInput input, long expectedRecordCount, int partitionCount, Compute compute) {
    return partitionStream(input, expectedRecordCount, partitionCount, compute, _ -> {});
  }

  /** As {@link #getPartitions}, but with only as many equal records as their agree sets need. */
  public long[][] getDeduplicatedPartitions(
      StreamInput input, long expectedRecordCount, int partitionCount, Compute compute) {
    return partitionStream(
        input,
        expectedRecordCount,
        partitionCount,
        compute,
        partitions -> DuplicateRecordFilter.removeDuplicates(partitions, input, compute));
  }

  /** Returns the blocks of a stream as they were sent, and fails as {@link #getPartitions} does. */
  public List<ByteSlice> getBlocks(StreamInput input, long expectedRecordCount, Compute compute) {
    StreamSlot slot = getSlot(input, compute);
    slot.lock.lock();
    try {
      if (slot.blocks == null) {
        slot.blocks = takeBlocks(input, expectedRecordCount);
      }
      return slot.blocks;
    } finally {
      slot.lock.unlock();
    }
  }

  @Override
  public synchronized void release() {
    released = true;
    memory.release(reservedBytes);
    reservedBytes = 0;
    blocks.clear();
    partitionedStreams.clear();
  }

  /**
   * A worker's own records arrive by reference, in an array that also has those of all other
   * reducers, and which would stay on the heap until the wave is reduced.
   */
  private static ByteSlice detachSlice(ByteSlice slice) {
    if (slice.data().length <= slice.length() + ByteSlice.PADDING_BYTES) {
      return slice;
    }
    ByteSlice copy = ByteSlice.allocate(slice.length());
    System.arraycopy(slice.data(), slice.offset(), copy.data(), 0, slice.length());
    return copy;
  }

  private StreamSlot getSlot(StreamInput input, Compute compute) {
    readers.add(compute);
    return partitionedStreams.computeIfAbsent(input.streamIndex(), _ -> new StreamSlot());
  }

  private long[][] partitionStream(
      StreamInput input,
      long expectedRecordCount,
      int partitionCount,
      Compute compute,
      Consumer<long[][]> filter) {
    StreamSlot slot = getSlot(input, compute);
    slot.lock.lock();
    try {
      if (slot.partitions == null) {
        reservePadding(input.layout(), expectedRecordCount);
        long[][] partitions =
            RecordPartitioner.partitionRecords(
                takeBlocks(input, expectedRecordCount), input, partitionCount, compute);
        filter.accept(partitions);
        slot.partitions = partitions;
      }
      return slot.partitions;
    } finally {
      slot.lock.unlock();
    }
  }

  private synchronized List<ByteSlice> takeBlocks(StreamInput input, long expectedRecordCount) {
    LongIndex acceptedAttempts = new LongIndex(input.attemptIds());
    List<ByteSlice> accepted = new ArrayList<>();
    long recordCount = 0;
    for (Iterator<Map.Entry<BlockId, ByteSlice>> iterator = blocks.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<BlockId, ByteSlice> block = iterator.next();
      if (block.getKey().streamIndex() == input.streamIndex()) {
        if (acceptedAttempts.find(block.getKey().attemptId()) >= 0) {
          accepted.add(block.getValue());
          recordCount += block.getValue().length() / input.layout().getByteCount();
        }
        iterator.remove();
      }
    }
    if (recordCount != expectedRecordCount) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Exchange %d has recordCount=%d, but the receipts add up to %d"
              .formatted(input.exchangeId(), recordCount, expectedRecordCount));
    }
    return accepted;
  }

  private synchronized void reservePadding(RecordLayout layout, long recordCount) {
    receivedBytes += (long) (recordCount * (layout.getPlannedBytes() - layout.getByteCount()));
    reserve(receivedBytes);
  }
}
