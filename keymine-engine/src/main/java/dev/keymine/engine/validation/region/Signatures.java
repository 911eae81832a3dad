package dev.keymine.engine.validation.region;

import java.util.Arrays;

/** The rows of one group as a {@link PairScreen} sees them. */
final class Signatures {
  /** A screen takes up to this many rows at a time, and may read that far beyond the last. */
  static final int MAX_BLOCK_SIZE = 32;

  final int capacity;

  /** After a scan, the first word of each row's agree set with one row. */
  final long[] words;

  /** A pair cannot pass if it differs on as many fields as the larger limit of its rows. */
  final long[] distanceLimits;

  /** The planes of a {@link WeightScreen}, and then its limits, {@link #getStride} apart. */
  final int[] planes;

  /** Pairs of row indexes, the later row first. It grows as needed. */
  long[] pairs = {};

  /** For a block of rows: the index of a later row, and the block's rows that pass with it. */
  final long[] matches;

  int size;

  Signatures(int capacity) {
    this.capacity = capacity;
    words = new long[capacity + MAX_BLOCK_SIZE];
    distanceLimits = new long[words.length];
    matches = new long[words.length];
    planes = new int[(WeightScreen.PLANE_COUNT + 1) * words.length];
  }

  int getStride() {
    return size + MAX_BLOCK_SIZE;
  }

  long[] reservePairs(int count) {
    if (pairs.length < count) {
      pairs = Arrays.copyOf(pairs, count + count / 2);
    }
    return pairs;
  }
}
