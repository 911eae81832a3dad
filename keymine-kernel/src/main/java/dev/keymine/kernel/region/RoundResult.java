package dev.keymine.kernel.region;

import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.PackedSets;

/**
 * What a {@link RegionRound} has found.
 *
 * @param finished by partition, whether the region is finished on its rows
 * @param workCount the rows that were split and the pairs that were compared
 * @param openRows the rows of the {@link OpenPairs} of partial records, two for each pair. A row is
 *     the index of its partition, followed by 32 bits of the index that it had in that.
 */
public record RoundResult(
    PackedSets agreeSets,
    boolean[] finished,
    Witnesses witnesses,
    long workCount,
    long[] openRows) {

  public boolean isFinished() {
    return areAllFinished(finished);
  }

  public static boolean areAllFinished(boolean[] finished) {
    for (boolean partitionFinished : finished) {
      if (!partitionFinished) {
        return false;
      }
    }
    return true;
  }
}
