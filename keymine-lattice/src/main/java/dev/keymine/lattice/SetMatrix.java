package dev.keymine.lattice;

import dev.keymine.common.Compute;
import java.util.Arrays;

/** A sorted list of sets, and its transpose: for each bit, the sets that have it. Immutable. */
public final class SetMatrix {
  private static final int SLICE_BLOCK_COUNT = 1 << 10;

  /** Word-major. */
  final long[][] sets;

  /** The number of blocks of 64 sets. */
  final int blockCount;

  /** Word {@code bit * blockCount + block} marks the sets of a block that contain {@code bit}. */
  final long[] setsByBit;

  private final SetSelection allSets = new SetSelection();

  /** Takes {@code sortedSets}, which are ascending as unsigned numbers. */
  public SetMatrix(long[][] sortedSets, Compute compute) {
    sets = sortedSets;
    blockCount = Math.ceilDiv(sets[0].length, Long.SIZE);
    setsByBit = SetList.allocateWords(Math.multiplyExact(sets.length * Long.SIZE, blockCount));
    // SetSelection's initializer builds an empty matrix, and must not fail on an interrupt.
    if (blockCount > 0) {
      compute.runSlices(blockCount, SLICE_BLOCK_COUNT, this::transposeBlocks);
    }
    allSets.selectAll(this);
  }

  /** Returns the ascending word-major sets, which the caller must not change. */
  public long[][] getSets() {
    return sets;
  }

  /** Returns a bit for each of the 64 sets of {@code block} that contains {@code bit}. */
  public long getContainingSets(int bit, int block) {
    return setsByBit[bit * blockCount + block];
  }

  /** Returns a selection that the caller must not change. */
  public SetSelection getAllSets() {
    return allSets;
  }

  private void transposeBlocks(int start, int end) {
    long[] square = new long[Long.SIZE];
    for (int w = 0; w < sets.length; w++) {
      for (int block = start; block < end; block++) {
        int count = Math.min(Long.SIZE, sets[w].length - block * Long.SIZE);
        System.arraycopy(sets[w], block * Long.SIZE, square, 0, count);
        Arrays.fill(square, count, Long.SIZE, 0);
        transposeSquare(square);
        for (int bit = 0; bit < Long.SIZE; bit++) {
          setsByBit[(w * Long.SIZE + bit) * blockCount + block] = square[bit];
        }
      }
    }
  }

  /** Transposes 64 x 64 bits by exchanging off-diagonal quadrants of decreasing size. */
  private static void transposeSquare(long[] square) {
    long mask = 0xFFFFFFFFL;
    for (int size = 32; size > 0; size >>>= 1, mask ^= mask << size) {
      for (int i = 0; i < Long.SIZE; i = (i + size + 1) & ~size) {
        long difference = (square[i] >>> size ^ square[i + size]) & mask;
        square[i] ^= difference << size;
        square[i + size] ^= difference;
      }
    }
  }
}
