package dev.keymine.engine.validation.fingerprint;

import dev.keymine.engine.runtime.Memory;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.validation.protocol.FingerprintPlan;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;
import java.util.List;

/**
 * The reducer's two passes over one partition of all senders. Each sender's list is sorted, so both
 * passes go through blocks of prefixes that fit the CPU cache. For one thread.
 */
final class PartitionChecker implements AutoCloseable {
  private static final int MAX_BITMAP_BITS = 19;
  private static final int BLOCK_RECORD_COUNT = 1 << 13;

  private final FingerprintPlan plan;
  private final MemoryAccount memory;
  private final RecordSorter sorter;

  // By sender, its range of prefixes, the start of the current block, and the end of that block.
  private final int[] starts;
  private final int[] ends;
  private final int[] blockStarts;
  private final int[] blockEnds;

  private int[] prefixes = {};
  private int[] indexes = {};

  PartitionChecker(
      FingerprintPlan plan, int senderCount, ConflictCollector conflicts, Memory memory) {
    this.plan = plan;
    this.memory = new MemoryAccount(memory);
    sorter = new RecordSorter(plan, conflicts, memory);
    starts = new int[senderCount];
    ends = new int[senderCount];
    blockStarts = new int[senderCount];
    blockEnds = new int[senderCount];
  }

  /** Returns, for each sender's list, the indexes of the prefixes that occur twice in all lists. */
  List<ByteSlice> selectRepeats(List<ByteSlice> prefixLists) {
    decodePrefixes(prefixLists);
    int blockBits = Math.min(plan.prefixBits(), MAX_BITMAP_BITS);
    // Words alternate between the prefixes that were seen and those that were seen again.
    long[] bitmaps = new long[2 * Math.ceilDiv(1 << blockBits, Long.SIZE)];
    int[] selectedEnds = starts.clone();
    while (advanceBlock(blockBits) > 0) {
      for (int sender = 0; sender < starts.length; sender++) {
        markPrefixes(blockStarts[sender], blockEnds[sender], bitmaps);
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
    return List.of(selections);
  }

  /** Reports the conflicts among the selected records, and returns how many of them are repeats. */
  long compareRecords(
      int partition,
      List<ByteSlice> prefixLists,
      List<ByteSlice> selections,
      List<ByteSlice> tails) {
    decodePrefixes(prefixLists);
    int totalCount = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      int start = starts[sender];
      int count = EliasFano.getCount(selections.get(sender));
      EliasFano.decodeValues(selections.get(sender), indexes, 0);
      for (int i = 0; i < count; i++) {
        prefixes[start + i] = prefixes[start + indexes[i]];
      }
      ends[sender] = start + count;
      totalCount += count;
    }
    int blockCountBits =
        Integer.SIZE - Integer.numberOfLeadingZeros(totalCount / BLOCK_RECORD_COUNT);
    int blockBits = Math.max(0, plan.prefixBits() - blockCountBits);
    long repeatCount = 0;
    for (int count = advanceBlock(blockBits); count > 0; count = advanceBlock(blockBits)) {
      sorter.startBatch(count);
      for (int sender = 0; sender < starts.length; sender++) {
        int start = blockStarts[sender];
        sorter.addTails(
            prefixes, start, tails.get(sender), start - starts[sender], blockEnds[sender] - start);
      }
      repeatCount += count - sorter.sortDistinct(partition, blockBits);
    }
    return repeatCount;
  }

  @Override
  public void close() {
    sorter.close();
    memory.close();
  }

  private void decodePrefixes(List<ByteSlice> prefixLists) {
    int totalCount = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      starts[sender] = totalCount;
      blockEnds[sender] = totalCount;
      totalCount = Math.addExact(totalCount, EliasFano.getCount(prefixLists.get(sender)));
      ends[sender] = totalCount;
    }
    if (totalCount > prefixes.length) {
      int capacity = totalCount + totalCount / 16;
      memory.reserve(2L * Integer.BYTES * (capacity - prefixes.length));
      prefixes = new int[capacity];
      indexes = new int[capacity];
    }
    for (int sender = 0; sender < starts.length; sender++) {
      EliasFano.decodeValues(prefixLists.get(sender), prefixes, starts[sender]);
    }
  }

  /**
   * Moves to the next prefixes that agree above their {@code blockBits} lowest bits, and returns
   * how many there are.
   */
  private int advanceBlock(int blockBits) {
    int lowestPrefix = Integer.MAX_VALUE;
    for (int sender = 0; sender < starts.length; sender++) {
      blockStarts[sender] = blockEnds[sender];
      if (blockStarts[sender] < ends[sender]) {
        lowestPrefix = Math.min(lowestPrefix, prefixes[blockStarts[sender]]);
      }
    }
    int highestPrefix = lowestPrefix | ((1 << blockBits) - 1);
    int count = 0;
    for (int sender = 0; sender < starts.length; sender++) {
      int end = blockStarts[sender];
      int senderEnd = ends[sender];
      while (end < senderEnd && prefixes[end] <= highestPrefix) {
        end++;
      }
      blockEnds[sender] = end;
      count += end - blockStarts[sender];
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
    int blockEnd = blockEnds[sender];
    int end = start;
    for (int i = blockStarts[sender]; i < blockEnd; i++) {
      indexes[end] = i - firstIndex;
      end += (int) (bitmaps[(prefixes[i] >>> 5 & wordMask) + 1] >>> prefixes[i]) & 1;
    }
    return end;
  }
}
