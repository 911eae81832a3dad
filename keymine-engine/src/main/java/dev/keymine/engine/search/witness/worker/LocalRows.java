package dev.keymine.engine.search.witness.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Hashes;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * The exact codes of some rows, with one array for each byte of each column. The hash of a column
 * set is the sum of the hashes of its columns, so a large set is hashed by subtracting the others
 * from the hash of the row. Immutable.
 */
final class LocalRows {
  /** The hash of a row, its index, and its share of the table that finds repeated rows. */
  private static final int OVERHEAD_BYTES_PER_ROW = 28;

  private static final int HASHED_ROWS_PER_TASK = 1 << 16;

  /** Reading or hashing this many bytes of codes is one unit of work, as is grouping one row. */
  private static final int BYTES_PER_WORK = 12;

  final ColumnSet columns;

  private final LongAdder byteCount = new LongAdder();

  /** {@code planes[bit][i][row]} is byte {@code i} of a code. */
  private final byte[][][] planes;

  private final long[] rowHashes;

  /**
   * The first row of each row hash, and one row that repeats a hash, which refutes keys. Ascending,
   * and not to be modified.
   */
  final int[] distinctRows;

  /** Reads the first {@code rowCount} rows of {@code chunks}. */
  LocalRows(FindWitnesses request, List<Chunk> chunks, int rowCount, Compute compute) {
    columns = request.columns();
    int[] bits = columns.toArray();
    planes = new byte[columns.words().length * Long.SIZE][][];
    compute.runAll(bits.length, i -> planes[bits[i]] = readColumn(request, i, chunks, rowCount));
    byteCount.add((long) rowCount * getBytesPerRow(request));
    rowHashes = new long[rowCount];
    compute.runAll(
        Math.ceilDiv(rowCount, HASHED_ROWS_PER_TASK),
        task -> hashRows(task * HASHED_ROWS_PER_TASK));
    distinctRows = compute.call(this::listDistinctRows);
  }

  static int getBytesPerRow(FindWitnesses request) {
    int rowBytes = OVERHEAD_BYTES_PER_ROW;
    for (int i = 0; i < request.codeBits().length; i++) {
      rowBytes += getPlaneCount(request, i);
    }
    return rowBytes;
  }

  /** Returns the work so far on these rows, by all threads. */
  long getWorkCount() {
    return byteCount.sum() / BYTES_PER_WORK;
  }

  /** Counts the work of grouping {@code count} hashes. */
  void countGroupedRows(int count) {
    byteCount.add((long) count * BYTES_PER_WORK);
  }

  /** Writes the hash of {@code set} for each of the first {@code count} of {@code rows}. */
  void computeHashes(ColumnSet set, int[] rows, int count, long[] hashes) {
    ColumnSet others = columns.minus(set);
    boolean subtracts = others.size() < set.size();
    long mask = subtracts ? -1 : 0;
    for (int i = 0; i < count; i++) {
      hashes[i] = rowHashes[rows[i]] & mask;
    }
    addHashes(subtracts ? others : set, subtracts ? -1 : 1, rows, count, hashes);
  }

  /** Adds {@code factor} times the hash of {@code set} to {@code hashes}. */
  void addHashes(ColumnSet set, int factor, int[] rows, int count, long[] hashes) {
    for (int bit : set.toArray()) {
      byteCount.add((long) count * planes[bit].length);
      for (int plane = 0; plane < planes[bit].length; plane++) {
        addPlane(planes[bit][plane], factor * getMultiplier(bit, plane), rows, count, hashes);
      }
    }
  }

  /** Returns whether two different rows agree on {@code bit}, which may be the key bit. */
  boolean areEqual(int bit, int firstRow, int secondRow) {
    if (bit == ItemBlock.KEY_BIT) {
      return false;
    }
    int difference = 0;
    for (byte[] plane : planes[bit]) {
      difference |= plane[firstRow] ^ plane[secondRow];
    }
    return difference == 0;
  }

  /**
   * Returns those of the first {@code limit} distinct rows that differ from {@code row} in {@code
   * bit}, and in at most {@code maxDifferenceCount} columns.
   */
  int[] listCloseRows(int row, int bit, int maxDifferenceCount, int limit) {
    int[] rows = new int[Math.min(limit, distinctRows.length)];
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      rows[count] = distinctRows[i];
      count += distinctRows[i] == row || areEqual(bit, row, distinctRows[i]) ? 0 : 1;
    }
    int[] differenceCounts = new int[count];
    for (int column : columns.toArray()) {
      byteCount.add(2L * count * planes[column].length);
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        int differenceCount = differenceCounts[i] + (areEqual(column, row, rows[i]) ? 0 : 1);
        rows[keptCount] = rows[i];
        differenceCounts[keptCount] = differenceCount;
        keptCount += differenceCount <= maxDifferenceCount ? 1 : 0;
      }
      count = keptCount;
    }
    return Arrays.copyOf(rows, count);
  }

  ColumnSet computeAgreeSet(int firstRow, int secondRow) {
    long[] words = new long[columns.words().length];
    for (int bit : columns.toArray()) {
      words[bit >>> 6] |= areEqual(bit, firstRow, secondRow) ? 1L << bit : 0;
    }
    return new ColumnSet(words);
  }

  /** A NULL that equals nothing gets a code of its own, above the codes of all values. */
  private static int getPlaneCount(FindWitnesses request, int position) {
    int codeBits = request.codeBits()[position];
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(request.maxRowCount());
    return Math.ceilDiv(
        request.nullsDistinct() ? Math.max(codeBits, rowBits) + 1 : codeBits, Byte.SIZE);
  }

  private static byte[][] readColumn(
      FindWitnesses request, int position, List<Chunk> chunks, int rowCount) {
    byte[][] planes = new byte[getPlaneCount(request, position)][rowCount];
    long[] codes = {};
    int start = 0;
    for (int i = 0; start < rowCount; i++) {
      Chunk chunk = chunks.get(i);
      codes = codes.length < chunk.getRowCount() ? new long[chunk.getRowCount()] : codes;
      chunk.shard().readCodes(chunk.chunkIndex(), request.columnIndexes()[position], codes);
      int count = Math.min(chunk.getRowCount(), rowCount - start);
      if (request.nullsDistinct()) {
        replaceNulls(codes, count, (1L << request.codeBits()[position]) + start);
      }
      for (int plane = 0; plane < planes.length; plane++) {
        copyBytes(codes, count, plane * Byte.SIZE, planes[plane], start);
      }
      start += count;
    }
    return planes;
  }

  private static void replaceNulls(long[] codes, int count, long firstFreeCode) {
    for (int i = 0; i < count; i++) {
      codes[i] = codes[i] == CodeSource.NULL_CODE ? firstFreeCode + i : codes[i];
    }
  }

  private static void copyBytes(long[] codes, int count, int shift, byte[] plane, int start) {
    for (int i = 0; i < count; i++) {
      plane[start + i] = (byte) (codes[i] >>> shift);
    }
  }

  private static long getMultiplier(int bit, int plane) {
    return Hashes.mixBits((long) bit * Long.BYTES + plane) | 1;
  }

  private static void addPlane(byte[] plane, long multiplier, int[] rows, int count, long[] sums) {
    for (int i = 0; i < count; i++) {
      sums[i] += plane[rows[i]] * multiplier;
    }
  }

  private void hashRows(int start) {
    int[] rows = new int[Math.min(HASHED_ROWS_PER_TASK, rowHashes.length - start)];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = start + i;
    }
    long[] hashes = new long[rows.length];
    addHashes(columns, 1, rows, rows.length, hashes);
    System.arraycopy(hashes, 0, rowHashes, start, hashes.length);
  }

  private int[] listDistinctRows() {
    int[] rows = new int[rowHashes.length];
    HashGrouper.findFirstIndexes(
        rowHashes, rows.length, new int[HashGrouper.getSlotCount(rows.length)], rows);
    int count = 0;
    for (int row = 0, repeatCount = 0; row < rows.length; row++) {
      if (rows[row] == row || repeatCount++ == 0) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }
}
