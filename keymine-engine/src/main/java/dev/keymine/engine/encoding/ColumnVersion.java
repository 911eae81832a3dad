package dev.keymine.engine.encoding;

/**
 * One assignment of codes to the values of a column. All shards that have a version have the same
 * code for the same value, whichever run wrote them.
 *
 * @param runId the run that assigned the codes
 */
public record ColumnVersion(int columnIndex, String runId) {}
