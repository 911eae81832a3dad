package dev.keymine.lattice;

/**
 * The number of distinct values of a left-hand side.
 *
 * @param classIndexes indexes into {@link ProfileResult#columnClasses}, ascending
 * @param exact false if {@code distinctCount} is an estimate
 */
public record LhsStatistics(int[] classIndexes, long distinctCount, boolean exact) {}
