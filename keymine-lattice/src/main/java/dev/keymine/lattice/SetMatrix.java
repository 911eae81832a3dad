package dev.keymine.lattice;

import java.util.Arrays;

/** A sorted list of sets, and its transpose: for each bit, the sets that have it. Immutable. */
final class SetMatrix {
  /** Word-major. */
  final long[][] sets;

  /** The number of blocks of 64 sets. */
  final int blockCount;

  /** Word {@code bit * blockCount + block} marks the sets of a block that contain {@code bit}. */
  final long[] setsByBit;

  SetMatrix(SetList list) {
    sets = sortSets(list.toArrays());
    blockCount = Math.ceilDiv(list.size(), Long.SIZE);
    setsByBit = new long[sets.length * Long.SIZE * blockCount];
    long[] square = new long[Long.SIZE];
    for (int w = 0; w < sets.length; w++) {
      for (int block = 0; block < blockCount; block++) {
        int count = Math.min(Long.SIZE, list.size() - block * Long.SIZE);
        System.arraycopy(sets[w], block * Long.SIZE, square, 0, count);
        Arrays.fill(square, count, Long.SIZE, 0);
        transposeSquare(square);
        for (int bit = 0; bit < Long.SIZE; bit++) {
          setsByBit[(w * Long.SIZE + bit) * blockCount + block] = square[bit];
        }
      }
    }
  }

  /** Radix-sorts word-major {@code sets}, which it overwrites, with the highest bit first. */
  private static long[][] sortSets(long[][] sets) {
    long[][] source = sets;
    long[][] target = new long[sets.length][sets[0].length];
    for (int w = 0; w < sets.length; w++) {
      long union = 0;
      for (long word : source[w]) {
        union |= word;
      }
      for (int shift = 0; shift < Long.SIZE && union >>> shift != 0; shift += Byte.SIZE) {
        sortByByte(source, source[w], shift, target);
        long[][] sorted = target;
        target = source;
        source = sorted;
      }
    }
    return source;
  }

  private static void sortByByte(long[][] source, long[] keys, int shift, long[][] target) {
    int[] starts = new int[257];
    for (long key : keys) {
      starts[(int) (key >>> shift & 0xFF) + 1]++;
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    for (int w = 0; w < source.length; w++) {
      int[] positions = starts.clone();
      for (int i = 0; i < keys.length; i++) {
        target[w][positions[(int) (keys[i] >>> shift & 0xFF)]++] = source[w][i];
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
