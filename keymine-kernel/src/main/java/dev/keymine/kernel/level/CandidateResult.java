package dev.keymine.kernel.level;

import dev.keymine.kernel.record.Witnesses;
import java.util.List;

/**
 * What a {@link CandidateRound} has found.
 *
 * @param reports agree sets or row keys, in word-major layout
 * @param abandonedIndexes the candidates of which some violating pairs may be unreported
 * @param abandonedRhs the right-hand sides of those pairs, in word-major layout. At least one pair
 *     is reported for each.
 * @param workCount the rows that were split and the pairs that were compared
 */
public record CandidateResult(
    long[][] reports,
    List<Difference> differences,
    Witnesses witnesses,
    int[] abandonedIndexes,
    long[][] abandonedRhs,
    long workCount) {
  /**
   * A sampled pair, and the first candidate that it violates.
   *
   * @param pairCount the pairs that it stands for
   * @param lhsWidths by LHS column of the item, the fewest low bits that differ, or 0
   */
  public record Difference(int candidate, double pairCount, int[] lhsWidths, boolean equalRhs) {}
}
