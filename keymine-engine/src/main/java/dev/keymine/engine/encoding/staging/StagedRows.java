package dev.keymine.engine.encoding.staging;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.values.BitPacking;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of all columns of a row range, stored together, column by column. One stored block per
 * column would leave many handles on the heap when a shard is spilled. A range spans several of the
 * parser's batches, since each of its columns costs one random read once it is spilled.
 *
 * @param offsets where each column's section starts in {@code stored}, and where the last ends. A
 *     section is a checksum, blocks and padding.
 * @param valueBytes by column
 */
public record StagedRows(int rowCount, int[] offsets, int[] valueBytes, BlockStore.Block stored) {
  /** Stores the blocks of {@code sections}, one for each column, and empties them. */
  static StagedRows storeSections(int rowCount, SectionWriter[] sections, BlockStore store) {
    int columnCount = sections.length;
    int[] offsets = new int[columnCount + 1];
    int[] valueBytes = new int[columnCount];
    for (int i = 0; i < columnCount; i++) {
      int sectionBytes = Integer.BYTES + sections[i].getSizeBytes() + BitPacking.PADDING_BYTES;
      offsets[i + 1] = Math.addExact(offsets[i], sectionBytes);
      valueBytes[i] = sections[i].getValueBytes();
    }
    byte[] data = new byte[offsets[columnCount]];
    for (int i = 0; i < columnCount; i++) {
      sections[i].drainTo(data, offsets[i] + Integer.BYTES);
      BlockStore.sealSection(data, offsets[i], offsets[i + 1] - offsets[i]);
    }
    return new StagedRows(rowCount, offsets, valueBytes, store.append(data));
  }

  /** Returns views of a column's blocks, or throws {@code STATE_LOST} if it is not staged. */
  public List<StagedBlock> readColumn(int columnIndex, BlockStore store) {
    int start = offsets[columnIndex];
    ByteBuffer section = store.readSection(stored, start, offsets[columnIndex + 1] - start);
    List<StagedBlock> blocks = new ArrayList<>();
    int base = section.arrayOffset();
    int end = base + section.limit() - BitPacking.PADDING_BYTES;
    for (int offset = base + section.position(); offset < end; offset = blocks.getLast().end()) {
      blocks.add(StagedBlock.wrap(section.array(), offset));
    }
    if (blocks.isEmpty()) {
      throw createMissingColumnError(columnIndex);
    }
    return blocks;
  }

  static KeymineException createMissingColumnError(int columnIndex) {
    return new KeymineException(
        ErrorCode.STATE_LOST, "The staged shard lacks columnIndex=" + columnIndex);
  }
}
