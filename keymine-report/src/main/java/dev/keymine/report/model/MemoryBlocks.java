package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The items of a {@link ProfileResult}, regrouped into blocks of equal size. */
final class MemoryBlocks implements BlockSource {
  private static final int WORDS_PER_BLOCK = 1 << 15;

  private final List<ItemBlock> sourceBlocks;
  private final int wordCount;
  private final int blockSize;

  /** The index of the first item of each source block, and then the item count. */
  private final long[] startIndexes;

  MemoryBlocks(ProfileResult result) {
    sourceBlocks = new ArrayList<>(result.items());
    sourceBlocks.removeIf(block -> block.size() == 0);
    wordCount = Blocks.getWordCount(result.columnClasses().size());
    blockSize = WORDS_PER_BLOCK / wordCount;
    startIndexes = new long[sourceBlocks.size() + 1];
    for (int i = 0; i < sourceBlocks.size(); i++) {
      startIndexes[i + 1] = startIndexes[i] + sourceBlocks.get(i).size();
    }
  }

  @Override
  public int getBlockCount() {
    return Math.toIntExact(Math.ceilDiv(getItemCount(), blockSize));
  }

  @Override
  public long getItemCount() {
    return startIndexes[sourceBlocks.size()];
  }

  @Override
  public ItemBlock readBlock(int blockIndex) {
    long start = (long) blockIndex * blockSize;
    int size = (int) Math.min(blockSize, getItemCount() - start);
    ItemBlock block = Blocks.allocate(wordCount, size);
    int match = Arrays.binarySearch(startIndexes, start);
    int sourceIndex = match >= 0 ? match : -match - 2;
    for (int filled = 0; filled < size; sourceIndex++) {
      ItemBlock source = sourceBlocks.get(sourceIndex);
      int offset = (int) (start + filled - startIndexes[sourceIndex]);
      int length = Math.min(size - filled, source.size() - offset);
      Blocks.copyItems(source, offset, block, filled, length);
      filled += length;
    }
    return block;
  }
}
