/**
 * The search of a region of the lattice on a reducer's rows, which lists no candidates. Start at
 * {@link dev.keymine.engine.validation.region.GroupSearch}. The driver uses {@link
 * dev.keymine.engine.validation.region.BranchPlanner}, to choose the shuffles.
 */
package dev.keymine.engine.validation.region;
