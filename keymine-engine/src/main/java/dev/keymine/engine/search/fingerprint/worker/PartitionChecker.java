package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.common.Memory;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;
import java.util.List;

/**
 * The reducer's two passes over one partition of all senders. Each sender's list is sorted, so both
 * passes go through batches of prefixes that fit the CPU cache. For one thread.
 */
final class PartitionChecker implements AutoCloseable {
  private static final int MAX_BITMAP_BITS = 19;
  private static final int BATCH_RECORD_COUNT = 1 << 13;

  private final FingerprintPlan plan;
  private final MemoryAccount memory;
  private final RecordSorter sorter;

  // By sender, its range of prefixes, the start of the current batch, and the end of that batch.
  private final int[] starts;
  private final int[] ends;
  private final int[] batchStarts;
  private final int[] batchEnds;

  private int[] prefixes = {};
  private int[] indexes = {};

  /**
   * The selected records of a partition.
   *
   * @param selections by sender, their indexes in its list
   * @param prefixes theirs, one sender after another
   */
  record Repeats(List<ByteSlice> selections, int[] prefixes) {}

  PartitionChecker(
      FingerprintPlan plan, int senderCount, ConflictCollector conflicts, Memory memory) {
    this.plan = plan;
    this.memory = new MemoryAccount(memory);
    sorter = new RecordSorter(plan, conflicts, memory);
    starts = new int[senderCount];
    ends = new int[senderCount];
    batchStarts = new int[senderCount];
    batchEnds = new int[senderCount];
  }

  /** Selects the prefixes that occur twice in the senders' lists together. */
  Repeats selectRepeats(List<ByteSlice> prefixLists) {
    decodePrefixes(prefixLists);
    int batchBits = Math.min(plan.prefixBits(), MAX_BITMAP_BITS);
    // Words alternate between the prefixes that were seen and those that were seen again.
    long[] bitmaps = new long[2 * Math.ceilDiv(1 << batchBits, Long.SIZE)];
    int[] selectedEnds = starts.clone();
    while (advanceBatch(batchBits) > 0) {
      for (int sender = 0; sender < starts.length; sender++) {
        markPrefixes(batchStarts[sender], batchEnds[sender], bitmaps);
      }
      for (int sender = 0; sender < starts.length; sender++) {
        selectedEnds[sender] = appendRepeats(sender, bitmaps, selectedEnds[sender]);
      }
      Arrays.fill(bitmaps, 0);
    }
    ByteSlice[] selections = new ByteSlice[starts.length];
    for (int sender = 0; sender < starts.length; sender++) {
      selections[sender] = EliasFano.encodeValues(indexes, starts[sender], selectedEnds[sender]);
    }
    return new Repeats(List.of(selections), gatherPrefixes(selectedEnds));
  }

  private int[] gatherPrefixes(int[] selectedEnds) {
    int count = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      int start = starts[sender];
      for (int i = start; i < selectedEnds[sender]; i++) {
        prefixes[count++] = prefixes[start + indexes[i]];
      }
    }
    return Arrays.copyOf(prefixes, count);
  }

  /** Reports the conflicts among the selected records, and returns how many of them are repeats. */
  long compareRecords(int partition, Repeats repeats, List<ByteSlice> tails) {
    int totalCount = assignRanges(repeats.selections);
    System.arraycopy(repeats.prefixes, 0, prefixes, 0, totalCount);
    int batchCountBits =
        Integer.SIZE - Integer.numberOfLeadingZeros(totalCount / BATCH_RECORD_COUNT);
    int batchBits = Math.max(0, plan.prefixBits() - batchCountBits);
    long repeatCount = 0;
    for (int count = advanceBatch(batchBits); count > 0; count = advanceBatch(batchBits)) {
      sorter.startBatch(count);
      for (int sender = 0; sender < starts.length; sender++) {
        int start = batchStarts[sender];
        sorter.addTails(
            prefixes, start, tails.get(sender), start - starts[sender], batchEnds[sender] - start);
      }
      repeatCount += count - sorter.sortDistinct(partition, batchBits);
    }
    return repeatCount;
  }

  @Override
  public void close() {
    sorter.close();
    memory.close();
  }

  private void decodePrefixes(List<ByteSlice> prefixLists) {
    var _ = assignRanges(prefixLists);
    for (int sender = 0; sender < starts.length; sender++) {
      EliasFano.decodeValues(prefixLists.get(sender), prefixes, starts[sender]);
    }
  }

  /** Gives each sender a range as long as its list, and returns their total length. */
  private int assignRanges(List<ByteSlice> lists) {
    int totalCount = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      starts[sender] = totalCount;
      batchEnds[sender] = totalCount;
      totalCount = Math.addExact(totalCount, EliasFano.getCount(lists.get(sender)));
      ends[sender] = totalCount;
    }
    if (totalCount > prefixes.length) {
      int capacity = totalCount + totalCount / 16;
      memory.reserve(2L * Integer.BYTES * (capacity - prefixes.length));
      prefixes = new int[capacity];
      indexes = new int[capacity];
    }
    return totalCount;
  }

  /**
   * Moves to the next prefixes that agree above their {@code batchBits} lowest bits, and returns
   * how many there are.
   */
  private int advanceBatch(int batchBits) {
    int lowestPrefix = Integer.MAX_VALUE;
    for (int sender = 0; sender < starts.length; sender++) {
      batchStarts[sender] = batchEnds[sender];
      if (batchStarts[sender] < ends[sender]) {
        lowestPrefix = Math.min(lowestPrefix, prefixes[batchStarts[sender]]);
      }
    }
    int highestPrefix = lowestPrefix | ((1 << batchBits) - 1);
    int count = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      int end = batchStarts[sender];
      int senderEnd = ends[sender];
      for (int step = Integer.highestOneBit(senderEnd - end); step > 0; step >>= 1) {
        end += end + step <= senderEnd && prefixes[end + step - 1] <= highestPrefix ? step : 0;
      }
      batchEnds[sender] = end;
      count += end - batchStarts[sender];
    }
    return count;
  }

  private void markPrefixes(int start, int end, long[] bitmaps) {
    int wordMask = bitmaps.length - 2;
    for (int i = start; i < end; i++) {
      int word = prefixes[i] >>> 5 & wordMask;
      long bit = 1L << prefixes[i];
      bitmaps[word + 1] |= bitmaps[word] & bit;
      bitmaps[word] |= bit;
    }
  }

  private int appendRepeats(int sender, long[] bitmaps, int start) {
    int wordMask = bitmaps.length - 2;
    int firstIndex = starts[sender];
    int batchEnd = batchEnds[sender];
    int end = start;
    for (int i = batchStarts[sender]; i < batchEnd; i++) {
      indexes[end] = i - firstIndex;
      end += (int) (bitmaps[(prefixes[i] >>> 5 & wordMask) + 1] >>> prefixes[i]) & 1;
    }
    return end;
  }
}
