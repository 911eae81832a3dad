package dev.keymine.engine.encoding;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The blocks of all columns of a run of rows, stored together. One stored block per column would
 * leave a tenth of a spilled shard on the heap, as handles, and would cost a system call each.
 *
 * @param offsets where each column's section starts in {@code stored}, and where the last ends
 * @param valueBytes by column
 */
record StagedRows(int rowCount, int[] offsets, int[] valueBytes, BlockStore.Block stored) {
  private static final List<ColumnSummary.Form> FORMS = List.of(ColumnSummary.Form.values());

  /** A section starts with its checksum, its form and the length of its head. */
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Integer.BYTES;

  static StagedRows storeBlocks(StagedBlock[] blocks, BlockStore store) {
    int[] offsets = new int[blocks.length + 1];
    int[] valueBytes = new int[blocks.length];
    for (int i = 0; i < blocks.length; i++) {
      offsets[i + 1] =
          offsets[i] + HEADER_BYTES + blocks[i].head().length + blocks[i].body().length;
      valueBytes[i] = blocks[i].valueBytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(offsets[blocks.length]);
    for (StagedBlock block : blocks) {
      int start = buffer.position();
      buffer.putInt(0).put((byte) FORMS.indexOf(block.form())).putInt(block.head().length);
      buffer.put(block.head()).put(block.body());
      BlockStore.sealSection(buffer.array(), start, buffer.position() - start);
    }
    return new StagedRows(blocks[0].rowCount(), offsets, valueBytes, store.append(buffer.array()));
  }

  StagedBlock readColumn(int columnIndex, BlockStore store) {
    int start = offsets[columnIndex];
    ByteBuffer section = store.readSection(stored, start, offsets[columnIndex + 1] - start);
    ColumnSummary.Form form = FORMS.get(section.get());
    byte[] head = new byte[section.getInt()];
    byte[] body = new byte[section.get(head).remaining()];
    section.get(body);
    return new StagedBlock(form, rowCount, valueBytes[columnIndex], head, body);
  }
}
