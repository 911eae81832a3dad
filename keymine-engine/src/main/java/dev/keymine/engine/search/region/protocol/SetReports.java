package dev.keymine.engine.search.region.protocol;

import dev.keymine.lattice.PackedSets;
import java.util.List;

/**
 * All agree sets that a reducer has found for a feed, and that the driver has not acknowledged. A
 * round prunes by the sets of earlier rounds, so its reply must repeat those of a lost reply.
 *
 * @param sessionId changes if the reducer has lost its state of the feed
 * @param firstIndex the index of the first of {@code reports} in that session
 */
public record SetReports(long sessionId, int firstIndex, List<PackedSets> reports) {}
