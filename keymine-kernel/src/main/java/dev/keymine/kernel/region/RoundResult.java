package dev.keymine.kernel.region;

import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.PackedSets;

/**
 * What a {@link RegionRound} has found.
 *
 * @param finished by partition, whether the region is finished on its rows
 * @param workCount the rows that were split and the pairs that were compared
 */
public record RoundResult(
    PackedSets agreeSets, boolean[] finished, Witnesses witnesses, long workCount) {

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
