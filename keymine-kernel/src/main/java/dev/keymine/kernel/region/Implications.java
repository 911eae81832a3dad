package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.List;

/**
 * What lets a plan omit branches, beside the agree sets and the closures.
 *
 * @param decidedItems the driver's cover refutes every violated dependency whose LHS contains that
 *     of one of these and whose RHS is among its own, so a plan may take them to hold
 * @param proxies by bit, the columns of its closure that are nearly as selective. A branch of such
 *     a column has all pairs of this one, and not many more.
 */
public record Implications(List<Item> decidedItems, List<ColumnSet> proxies) {}
