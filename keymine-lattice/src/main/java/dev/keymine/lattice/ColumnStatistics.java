package dev.keymine.lattice;

/**
 * Figures of one table column.
 *
 * @param nullCount exact
 * @param averageValueBytes mean length of the non-NULL values
 */
public record ColumnStatistics(String name, long nullCount, double averageValueBytes) {}
