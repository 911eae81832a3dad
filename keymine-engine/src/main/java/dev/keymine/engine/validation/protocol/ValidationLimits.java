package dev.keymine.engine.validation.protocol;

/**
 * Thresholds of the validation of wide streams.
 *
 * @param chunkRowCount groups are validated together, in cache, up to this many rows
 * @param exhaustiveGroupSize all violating pairs are reported for groups up to this size
 * @param method how the pairs of a group are examined
 */
public record ValidationLimits(int chunkRowCount, int exhaustiveGroupSize, Method method) {
  public static final ValidationLimits DEFAULT =
      new ValidationLimits(
          8192, 32, Method.valueOf(System.getProperty("keymine.validationMethod", "CHEAPEST")));

  /** The hash joins store a row's index plus one in a {@code char}. */
  private static final int MAX_CHUNK_ROW_COUNT = Character.MAX_VALUE - 1;

  /** Returns the most rows that are validated without being split into chunks first. */
  public int getMaxChunkRowCount() {
    return Math.min(2 * chunkRowCount, MAX_CHUNK_ROW_COUNT);
  }

  public ValidationLimits halveChunks() {
    return new ValidationLimits(chunkRowCount / 2, exhaustiveGroupSize, method);
  }

  /**
   * How rows are checked against the candidates. {@code -Dkeymine.validationMethod=NAME} in the
   * driver's JVM forces a method. Forcing is off because it gained at most 0.1 s on eight tables,
   * and took up to ten times as long. Turn it on to test or measure a method, or if the cost
   * estimate fails on a table (journal/pair-filtering.md).
   */
  public enum Method {
    /**
     * {@link #JOIN} if a round has enough pairs to pay for planning, and otherwise {@link #TRIE}.
     */
    CHEAPEST,
    /** Pairs as a list: compute the agree set of each. */
    COMPARE,
    /** Per-column bitsets: filter the pairs by weight, 64 at a time, and compare the rest. */
    SCAN,
    /** Split each group by the column of each child in the trie. */
    REFINE,
    /** The cheapest of the three methods above, by estimate, at each node of the trie. */
    TRIE,
    /** Hash joins on subsets of the left-hand sides. */
    JOIN
  }
}
