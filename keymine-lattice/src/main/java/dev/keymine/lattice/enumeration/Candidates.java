package dev.keymine.lattice.enumeration;

import dev.keymine.lattice.ItemBlock;

/**
 * The minimal left-hand sides of a region that the negative cover does not refute.
 *
 * @param overflowed whether enumeration stopped at its limit, so that {@code items} are only some
 * @param sizeLimited whether larger candidates than the region admits may exist
 */
public record Candidates(ItemBlock items, boolean overflowed, boolean sizeLimited) {}
