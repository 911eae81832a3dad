package dev.keymine.engine.search.fingerprint.driver;

import dev.keymine.lattice.Item;

/**
 * An item whose violations a narrow shuffle will find.
 *
 * @param costBytes the estimated network bytes, and the CPU time as bytes
 * @param repeatedRowCount the sampled rows that agree on the LHS with an earlier or adjacent row
 * @param tentative whether the item is known to be false. It is then checked because its few
 *     violations would decide several candidates, and is abandoned if they are many.
 */
public record Check(Item item, double costBytes, int repeatedRowCount, boolean tentative) {
  /** Returns whether the sample could not have refuted the item, which may then hold by chance. */
  boolean lacksEvidence() {
    return repeatedRowCount == 0 && !tentative;
  }
}
