package dev.keymine.kernel.region;

/** The rows of one group as a {@link PairScreen} sees them. */
final class Signatures {
  /** Rows are screened this many at a time. */
  static final int BLOCK_SIZE = SearchKernel.BLOCK_WORD_COUNT;

  final long[] words;

  /** A pair cannot pass if it differs on as many fields as the larger limit of its rows. */
  final long[] distanceLimits;

  final int capacity;
  int size;

  Signatures(int capacity) {
    this.capacity = capacity;
    words = new long[capacity + BLOCK_SIZE];
    distanceLimits = new long[words.length];
  }
}
