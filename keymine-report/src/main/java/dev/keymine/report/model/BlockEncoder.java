package dev.keymine.report.model;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Regroups merged items by level, and encodes, counts and checksums them. Thread-safe. */
public final class BlockEncoder {
  /** One task regroups this many words of left-hand sides, into a block or two for each level. */
  public static final int WORDS_PER_SLICE = 1 << 18;

  private final int wordCount;
  private final boolean keysOnly;
  private final ItemCounter counter;
  private final ResultChecksum checksum;

  /** Takes the arguments as {@code ProfileResult} defines them. */
  public BlockEncoder(List<int[]> columnClasses, boolean keysOnly) {
    this.keysOnly = keysOnly;
    wordCount = Blocks.getWordCount(columnClasses.size());
    counter = new ItemCounter(columnClasses, keysOnly);
    checksum = new ResultChecksum(columnClasses);
  }

  /** Returns blocks in which the items of each level keep their order. */
  public List<EncodedBlock> encodeItems(List<ItemBlock> items, Compute compute) {
    long[] startIndexes = new long[items.size() + 1];
    for (int i = 0; i < items.size(); i++) {
      startIndexes[i + 1] = startIndexes[i] + items.get(i).size();
    }
    long itemCount = startIndexes[items.size()];
    long sliceSize = WORDS_PER_SLICE / wordCount;
    EncodedBlock[][] slices = new EncodedBlock[(int) Math.ceilDiv(itemCount, sliceSize)][];
    compute.runSlices(
        slices.length,
        1,
        (i, _) -> {
          int size = (int) Math.min(sliceSize, itemCount - i * sliceSize);
          slices[i] = encodeSlice(copySlice(items, startIndexes, i * sliceSize, size));
        });
    List<EncodedBlock> blocks = new ArrayList<>();
    for (EncodedBlock[] slice : slices) {
      blocks.addAll(Arrays.asList(slice));
    }
    return blocks;
  }

  private ItemBlock copySlice(List<ItemBlock> items, long[] startIndexes, long start, int size) {
    ItemBlock slice = ItemBlock.allocate(wordCount, size);
    int match = Arrays.binarySearch(startIndexes, start);
    int sourceIndex = match >= 0 ? match : -match - 2;
    for (int filled = 0; filled < size; sourceIndex++) {
      ItemBlock source = items.get(sourceIndex);
      int offset = (int) (start + filled - startIndexes[sourceIndex]);
      int length = Math.min(size - filled, source.size() - offset);
      source.copyItems(offset, slice, filled, length);
      filled += length;
    }
    for (int w = 0; w < wordCount && keysOnly; w++) {
      for (int i = 0; i < size; i++) {
        slice.rhs()[w][i] &= w == 0 ? 1L << ItemBlock.KEY_BIT : 0;
      }
    }
    return slice;
  }

  private EncodedBlock[] encodeSlice(ItemBlock slice) {
    List<EncodedBlock> blocks = new ArrayList<>();
    int maxSize = BlockCodec.MAX_ITEM_COUNT / wordCount;
    for (int[] group : groupItems(slice)) {
      for (int start = 0; start < group.length; start += maxSize) {
        int[] indexes = Arrays.copyOfRange(group, start, Math.min(group.length, start + maxSize));
        blocks.add(encodeBlock(slice.gatherItems(indexes, indexes.length)));
      }
    }
    return blocks.toArray(new EncodedBlock[0]);
  }

  /** Returns the indexes of the keys and of the other items of each level. */
  private int[][] groupItems(ItemBlock slice) {
    int[] counts = new int[2 * wordCount * Long.SIZE];
    short[] groupIndexes = new short[slice.size()];
    for (int i = 0; i < groupIndexes.length; i++) {
      groupIndexes[i] = (short) (2L * Blocks.countBits(slice.lhs(), i) + (slice.rhs()[0][i] & 1));
      counts[groupIndexes[i]]++;
    }
    int[][] groups = new int[counts.length][];
    for (int group = 0; group < groups.length; group++) {
      groups[group] = new int[counts[group]];
    }
    for (int i = groupIndexes.length - 1; i >= 0; i--) {
      groups[groupIndexes[i]][--counts[groupIndexes[i]]] = i;
    }
    return groups;
  }

  private EncodedBlock encodeBlock(ItemBlock block) {
    int level = Blocks.countBits(block.lhs(), 0);
    byte[] bytes = BlockCodec.encodeBlock(block);
    return new EncodedBlock(
        new BlockHeader(
            block.size(),
            level,
            level,
            uniteSets(block.lhs()),
            uniteSets(block.rhs()),
            counter.countItems(block)),
        bytes,
        EncodedBlock.computeCrc(bytes),
        checksum.evaluateBlock(block));
  }

  private static ColumnSet uniteSets(long[][] sets) {
    long[] union = new long[sets.length];
    for (int w = 0; w < sets.length; w++) {
      long unionWord = 0;
      for (long word : sets[w]) {
        unionWord |= word;
      }
      union[w] = unionWord;
    }
    return new ColumnSet(union);
  }
}
