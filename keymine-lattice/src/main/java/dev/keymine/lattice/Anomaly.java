package dev.keymine.lattice;

/**
 * A violation of an approximate dependency: two rows agree on one column and differ on another.
 *
 * <p>Anomalies keep the pair filter of {@link CandidateTrie} selective. The filter skips a pair of
 * rows whose equal columns weigh less than a threshold: the least weight of any pair that refutes a
 * candidate below the node.
 *
 * <p>For example, let {@code zip} weigh 12, and let all other candidates of a node need a weight of
 * 30. If {@code zip -> city} almost holds, it stays a candidate, and alone lowers the threshold to
 * 12, which 2^9 times as many pairs reach by chance. But a pair that refutes it agrees on {@code
 * zip} and differs on {@code city}. If one in 512 of the pairs with equal {@code zip} does, that
 * anomaly has a surprisal of 9 bits, and so the weight 18. The filter adds 18 to each pair that has
 * the anomaly, and to the weight that the candidate needs. The threshold is then 12 + 18 = 30
 * again, and no refuting pair is skipped.
 *
 * @param weight the surprisal of the difference given the agreement, in the unit of {@link
 *     ColumnWeights}
 */
public record Anomaly(int equalColumn, int differentColumn, int weight) {
  /** The most anomalies that one validation uses. */
  public static final int MAX_COUNT = 12;
}
