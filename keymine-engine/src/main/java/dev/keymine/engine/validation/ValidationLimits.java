package dev.keymine.engine.validation;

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

  /** Returns the most rows that are validated without being split into chunks first. */
  int getMaxChunkRowCount() {
    return Math.min(2 * chunkRowCount, HashJoiner.MAX_ROW_COUNT);
  }

  ValidationLimits halveChunks() {
    return new ValidationLimits(chunkRowCount / 2, exhaustiveGroupSize, method);
  }

  /** How a group of rows at a trie node is checked against the node's descendants. */
  public enum Method {
    /**
     * The cheapest of the others, by estimate. The others are forced only to test or measure them.
     */
    CHEAPEST,
    /** Compute the agree set of each pair. */
    COMPARE,
    /** Filter the pairs by weight, 64 at a time, and compare the rest. */
    SCAN,
    /** Split the group by the column of each child. */
    REFINE,
    /** The cheapest of the three methods above at each node of the trie. */
    TRIE,
    /** Hash joins on subsets of the left-hand sides, if a column set has one word. */
    JOIN
  }
}
