/**
 * The search of a region of the lattice on a reducer's rows, which lists no candidates. The entry
 * point is {@link dev.keymine.kernel.region.RegionRound}, and the algorithm {@code GroupSearch}.
 * The driver uses {@link dev.keymine.kernel.region.BranchPlanner} to choose the shuffles.
 */
package dev.keymine.kernel.region;
