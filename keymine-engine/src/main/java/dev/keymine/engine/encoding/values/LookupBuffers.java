package dev.keymine.engine.encoding.values;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Compute;
import dev.keymine.common.SerialTaskQueue;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/** The scratch space of one task that partitions, sends or looks up values. */
public final class LookupBuffers {
  /** The start, length, hash, slots, position and index of a value. */
  public static final int VALUE_OVERHEAD_BYTES = 40;

  /** The values that the task works on. */
  public final ValueBuffer values = new ValueBuffer(0, 0);

  private int[] hashes = {};
  private int[] slots = {};
  private long[] longs = {};
  private ColumnValues.Bytes compressed =
      new ColumnValues.Bytes(new byte[0], new int[0], new int[0]);

  /** Reuses buffers, which are then in the CPU cache and need no zeroing. Thread-safe. */
  public static final class Pool {
    /** Above the chunks and partitions of short values. */
    private static final int MAX_SMALL_TASK_BYTES = 4 << 20;

    /** The copies of the small tasks of all threads take at most this fraction of the pool. */
    private static final int SMALL_TASK_DIVISOR = 8;

    /** A task may read a value from disk, restore it, and compress it into twice its size. */
    private static final int LARGE_TASK_COPY_COUNT = 4;

    private final Compute compute;
    private final BufferLimiter largeTasks;
    private final long maxSmallTaskBytes;
    private final long maxRetainedBytes;
    private final Deque<LookupBuffers> idleBuffers = new ConcurrentLinkedDeque<>();

    public Pool(Compute compute, long memoryBytes, BufferLimiter largeTasks) {
      this.largeTasks = largeTasks;
      this.compute = compute;
      maxRetainedBytes = memoryBytes / 32 / compute.getThreadCount();
      long threadBytes = memoryBytes / SMALL_TASK_DIVISOR / compute.getThreadCount();
      maxSmallTaskBytes = Math.min(MAX_SMALL_TASK_BYTES, threadBytes / LARGE_TASK_COPY_COUNT);
    }

    /** As {@link #callWithBuffers}, on a compute thread. */
    public <T> T callOnComputeThread(Function<LookupBuffers, T> task) {
      return compute.call(() -> callWithBuffers(task));
    }

    /** The same, once there is memory for the copies of {@code valueBytes}. */
    public <T> T callOnComputeThread(long valueBytes, Function<LookupBuffers, T> task) {
      try (var _ = admitValues(valueBytes)) {
        return callOnComputeThread(task);
      }
    }

    public SerialTaskQueue createSerialQueue() {
      return new SerialTaskQueue(compute);
    }

    /** Waits for memory for the copies of {@code valueBytes}. Not for compute threads. */
    public BufferLimiter.Lease admitValues(long valueBytes) {
      return valueBytes > maxSmallTaskBytes
          ? largeTasks.acquireBytes(LARGE_TASK_COPY_COUNT * valueBytes)
          : BufferLimiter.Lease.NONE;
    }

    /** Runs {@code task} with buffers that have no values. */
    public <T> T callWithBuffers(Function<LookupBuffers, T> task) {
      LookupBuffers buffers = Objects.requireNonNullElseGet(idleBuffers.poll(), LookupBuffers::new);
      T result = task.apply(buffers);
      if (buffers.getSizeBytes() <= maxRetainedBytes) {
        buffers.values.clear();
        idleBuffers.push(buffers);
      }
      return result;
    }
  }

  /** Returns the low half of each value's hash. */
  public int[] hashValues(ValueHasher hasher) {
    hasher.hashAll(values.getValues(), values.getCount(), getInts(values.getCount()));
    return hashes;
  }

  /** Returns an array of undefined content, which {@link #hashValues} overwrites. */
  public int[] getInts(int minLength) {
    if (hashes.length < minLength) {
      hashes = new int[minLength + minLength / 8];
    }
    return hashes;
  }

  public long[] getLongs(int minLength) {
    if (longs.length < minLength) {
      longs = new long[minLength + minLength / 8];
    }
    return longs;
  }

  /** Returns room for {@code count} values of {@code byteCount} bytes in all. */
  public ColumnValues.Bytes getCompressedValues(int count, int byteCount) {
    if (compressed.starts().length < count
        || compressed.data().length - Words.PADDING_BYTES < byteCount) {
      int capacity = Math.max(compressed.starts().length, count + count / 8);
      int byteCapacity =
          Math.max(compressed.data().length, byteCount + byteCount / 8 + Words.PADDING_BYTES);
      compressed =
          new ColumnValues.Bytes(new byte[byteCapacity], new int[capacity], new int[capacity]);
    }
    return compressed;
  }

  /** Returns a copy of {@link #values} for a message or a file. */
  public PackedValues packValues() {
    return values.pack(getLongs(values.getCount()));
  }

  /** Removes repeated values, and returns the new position of each former value. */
  public int[] deduplicateValues(ValueHasher hasher) {
    int count = values.getCount();
    int[] valueHashes = hashValues(hasher);
    int mask = 4 * Integer.highestOneBit(count) - 1;
    if (slots.length <= mask) {
      slots = new int[mask + 1];
    }
    Arrays.fill(slots, 0, mask + 1, 0);
    int[] positions = new int[count];
    for (int i = 0; i < count; i++) {
      positions[i] = findFirstOccurrence(i, valueHashes[i], mask);
    }
    values.retainFirstOccurrences(positions);
    return positions;
  }

  /** A slot has the value's index plus one within {@code mask}, and its hash in the other bits. */
  private int findFirstOccurrence(int index, int hash, int mask) {
    int[] table = slots;
    for (int position = hash; ; position++) {
      int slot = table[position & mask];
      if (slot == 0) {
        table[position & mask] = (hash & ~mask) | (index + 1);
        return index;
      }
      if (((slot ^ hash) & ~mask) == 0 && values.areEqual((slot & mask) - 1, index)) {
        return (slot & mask) - 1;
      }
    }
  }

  private long getSizeBytes() {
    return values.getSizeBytes()
        + compressed.data().length
        + 2L * Integer.BYTES * compressed.starts().length
        + (long) Integer.BYTES * hashes.length
        + (long) Integer.BYTES * slots.length
        + (long) Long.BYTES * longs.length;
  }
}
