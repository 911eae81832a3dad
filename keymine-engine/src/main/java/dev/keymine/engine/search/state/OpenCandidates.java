package dev.keymine.engine.search.state;

import dev.keymine.lattice.Item;
import java.util.List;

/**
 * What is left of a bounded pass: a candidate of up to {@code level} columns holds unless it
 * extends one of {@code items}.
 *
 * @param finishedRouteCount of all drivers of the pass
 */
public record OpenCandidates(int level, List<Item> items, long finishedRouteCount) {
  public static final OpenCandidates NONE = new OpenCandidates(0, List.of(), 0);
}
