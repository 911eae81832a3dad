package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.values.ColumnSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of all columns of a row range, stored together, column by column. One stored block per
 * column would leave many handles on the heap when a shard is spilled. A run spans several of the
 * parser's batches, since each of its columns costs one random read once it is spilled.
 *
 * @param offsets where each column's section starts in {@code stored}, and where the last ends
 * @param valueBytes by column
 */
public record StagedRows(int rowCount, int[] offsets, int[] valueBytes, BlockStore.Block stored) {
  private static final List<ColumnSummary.Form> FORMS = List.of(ColumnSummary.Form.values());

  /** A section is a checksum and blocks. A block starts with its form and four counts. */
  private static final int BLOCK_HEADER_BYTES = 1 + 4 * Integer.BYTES;

  /** Stores consecutive {@code batches}, each of which has one block for each column. */
  static StagedRows storeBlocks(List<StagedBlock[]> batches, BlockStore store) {
    int columnCount = batches.getFirst().length;
    int[] offsets = new int[columnCount + 1];
    int[] valueBytes = new int[columnCount];
    for (int i = 0; i < columnCount; i++) {
      offsets[i + 1] = offsets[i] + Integer.BYTES;
      for (StagedBlock[] blocks : batches) {
        offsets[i + 1] += BLOCK_HEADER_BYTES + blocks[i].head().length + blocks[i].body().length;
        valueBytes[i] += blocks[i].valueBytes();
      }
    }
    ByteBuffer buffer = ByteBuffer.allocate(offsets[columnCount]);
    for (int i = 0; i < columnCount; i++) {
      writeSection(batches, i, buffer);
      BlockStore.sealSection(buffer.array(), offsets[i], offsets[i + 1] - offsets[i]);
    }
    return new StagedRows(countRows(batches), offsets, valueBytes, store.append(buffer.array()));
  }

  static int countRows(List<StagedBlock[]> batches) {
    int rowCount = 0;
    for (StagedBlock[] blocks : batches) {
      rowCount += blocks[0].rowCount();
    }
    return rowCount;
  }

  private static void writeSection(
      List<StagedBlock[]> batches, int columnIndex, ByteBuffer buffer) {

    buffer.putInt(0);
    for (StagedBlock[] blocks : batches) {
      StagedBlock block = blocks[columnIndex];
      buffer
          .put((byte) FORMS.indexOf(block.form()))
          .putInt(block.rowCount())
          .putInt(block.valueBytes());
      buffer
          .putInt(block.head().length)
          .putInt(block.body().length)
          .put(block.head())
          .put(block.body());
    }
  }

  public List<StagedBlock> readColumn(int columnIndex, BlockStore store) {
    int start = offsets[columnIndex];
    ByteBuffer section = store.readSection(stored, start, offsets[columnIndex + 1] - start);
    List<StagedBlock> blocks = new ArrayList<>();
    while (section.hasRemaining()) {
      StagedBlock block =
          new StagedBlock(
              FORMS.get(section.get()),
              section.getInt(),
              section.getInt(),
              new byte[section.getInt()],
              new byte[section.getInt()]);
      section.get(block.head()).get(block.body());
      blocks.add(block);
    }
    return blocks;
  }
}
