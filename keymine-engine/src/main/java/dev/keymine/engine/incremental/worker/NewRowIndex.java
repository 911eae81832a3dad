package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Hashes;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.incremental.protocol.ProbeNewRows;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.worker.RowSelection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The new rows, grouped by the key of one item's LHS. A group has its first row as the
 * <em>head</em>, a chain of the rows whose RHS equals the head's, and a chain of the others. For a
 * key, all are others. One thread builds it, and any number then read it.
 */
final class NewRowIndex {
  static final int NO_ROW = -1;

  private static final int MIN_SLOT_COUNT = 1024;

  /** A table of more groups leaves the CPU cache, so a filter precedes it. */
  private static final int MAX_UNFILTERED_GROUP_COUNT = 8192;

  private final ReplicatedRows rows;
  private final ProbeNewRows.Probe probe;
  private final boolean nullsDistinct;
  private final MemoryAccount memory;

  /** By row, one more than the next row of its chain. A head starts the chain of equal rows. */
  private final int[] successors;

  /** The heads, and the rows with a NULL in the key that equals nothing. */
  private final BitSet distinctRows = new BitSet();

  /**
   * A slot is a key and a group: one more than the head in the low half, and than the first other
   * row in the high half.
   */
  private long[] slots = {};

  private int groupCount;
  private final KeyFilter filter;

  NewRowIndex(
      ReplicatedRows rows, ProbeNewRows.Probe probe, boolean nullsDistinct, MemoryAccount memory) {
    this.rows = rows;
    this.probe = probe;
    this.nullsDistinct = nullsDistinct;
    this.memory = memory;
    memory.reserve((long) rows.countRows() * (Integer.BYTES + 1));
    successors = new int[rows.countRows()];
    filter = new KeyFilter(rows.countRows(), memory);
  }

  static int getHead(long group) {
    return (int) group - 1;
  }

  static int getFirstOtherRow(long group) {
    return (int) (group >>> 32) - 1;
  }

  int getSuccessor(int row) {
    return successors[row] - 1;
  }

  BitSet getDistinctRows() {
    return distinctRows;
  }

  /** Adds the next chunk of the new rows. */
  void addChunk(Chunk chunk, Buffers buffers) {
    RowSelection selection = buffers.selection;
    int firstRow = ReplicatedRows.getFirstRow(chunk);
    selection.selectAll(chunk);
    selection.computeKeys(probe.key(), nullsDistinct);
    for (int i = 0; i < selection.getRowCount() && nullsDistinct; i++) {
      distinctRows.set(firstRow + i, selection.getDropped()[i]);
    }
    selection.removeDropped();
    int count = selection.getRowCount();
    long[] keys = selection.getKeys();
    filter.addKeys(keys, count);
    ensureCapacity(groupCount + count, firstRow);
    for (int i = 0; i < count; i++) {
      int slot = findSlot(keys[i]);
      if (slots[slot + 1] == 0) {
        int row = firstRow + selection.getRowIndex(i);
        slots[slot] = keys[i];
        slots[slot + 1] = row + 1L;
        distinctRows.set(row);
        groupCount++;
        selection.getDropped()[i] = true;
      }
    }
    selection.removeDropped();
    count = selection.getRowCount();
    for (int i = 0; i < count; i++) {
      keys[i] = findSlot(keys[i]) + 1L;
      buffers.heads[i] = getHead(slots[(int) keys[i]]);
    }
    compareWithHeads(buffers);
    for (int i = 0; i < count; i++) {
      linkRow(firstRow + selection.getRowIndex(i), (int) keys[i], buffers.differs[i]);
    }
  }

  /**
   * Selects the rows of {@code chunk} that have a group, with the groups in place of their keys.
   */
  void matchChunk(Chunk chunk, Buffers buffers) {
    RowSelection selection = buffers.selection;
    selection.selectAll(chunk);
    selection.computeKeys(probe.key(), nullsDistinct);
    if (groupCount > MAX_UNFILTERED_GROUP_COUNT) {
      filter.removeAbsentKeys(selection);
    }
    long[] keys = selection.getKeys();
    boolean[] dropped = selection.getDropped();
    for (int i = 0, count = selection.getRowCount(); i < count; i++) {
      keys[i] = slots[findSlot(keys[i]) + 1];
      dropped[i] |= keys[i] == 0;
    }
    selection.removeDropped();
    for (int i = 0, count = selection.getRowCount(); i < count; i++) {
      buffers.heads[i] = getHead(keys[i]);
    }
    compareWithHeads(buffers);
  }

  private void linkRow(int row, int groupIndex, boolean differs) {
    long group = slots[groupIndex];
    if (differs) {
      successors[row] = getFirstOtherRow(group) + 1;
      slots[groupIndex] = (row + 1L) << 32 | (getHead(group) + 1);
    } else {
      successors[row] = successors[getHead(group)];
      successors[getHead(group)] = row + 1;
    }
  }

  private void compareWithHeads(Buffers buffers) {
    int count = buffers.selection.getRowCount();
    boolean[] differs = buffers.differs;
    long[] headCodes = buffers.headCodes;
    long unequalCode = nullsDistinct ? EncodedShard.NULL_CODE : -1;
    Arrays.fill(differs, 0, count, probe.rhsColumnIndexes().length == 0);
    for (int columnIndex : probe.rhsColumnIndexes()) {
      long[] codes = buffers.selection.readColumn(columnIndex);
      rows.gatherRows(columnIndex, buffers.heads, count, headCodes);
      for (int i = 0; i < count; i++) {
        differs[i] |= codes[i] != headCodes[i] || codes[i] == unequalCode;
      }
    }
  }

  private int findSlot(long key) {
    int mask = slots.length - 2;
    int slot = (int) ((key * Hashes.MULTIPLIER) >>> Long.numberOfLeadingZeros(mask)) & mask;
    while (slots[slot + 1] != 0 && slots[slot] != key) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }

  /** Keeps the table at most two thirds full. Mostly distinct keys get the full size at once. */
  private void ensureCapacity(int expectedGroupCount, int addedRowCount) {
    if (3L * expectedGroupCount < slots.length) {
      return;
    }
    long targetCount =
        groupCount > addedRowCount / 2
            ? rows.countRows()
            : Math.min(rows.countRows(), 2L * expectedGroupCount);
    long[] previous = slots;
    int length = Math.toIntExact(2 * Long.highestOneBit(Math.max(MIN_SLOT_COUNT, 3 * targetCount)));
    memory.reserve((long) (length - previous.length) * Long.BYTES);
    slots = new long[length];
    for (int i = 0; i < previous.length; i += 2) {
      if (previous[i + 1] != 0) {
        System.arraycopy(previous, i, slots, findSlot(previous[i]), 2);
      }
    }
  }

  /** One thread's arrays, by position in {@link #selection}. */
  static final class Buffers {
    final RowSelection selection;
    final int[] heads;
    final boolean[] differs;
    private final long[] headCodes;

    Buffers(List<Chunk> chunks) {
      selection = new RowSelection(chunks);
      heads = new int[selection.getKeys().length];
      differs = new boolean[heads.length];
      headCodes = new long[heads.length];
    }
  }
}
