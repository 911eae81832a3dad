package dev.keymine.lattice;

/**
 * A violation of an approximate dependency: two rows agree on one column and differ on another.
 *
 * <p>A candidate that contains such a dependency needs few other columns, so by their weight alone
 * it would lower the threshold of its whole subtree. But every pair that refutes it has the
 * anomaly, and adding the anomaly's weight on both sides restores the threshold.
 *
 * @param weight the surprisal of the difference given the agreement, in the unit of {@link
 *     ColumnWeights}
 */
public record Anomaly(int equalColumn, int differentColumn, int weight) {
  /** The most anomalies that one validation uses. */
  public static final int MAX_COUNT = 12;
}
