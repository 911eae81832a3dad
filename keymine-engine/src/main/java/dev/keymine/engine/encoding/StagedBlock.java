package dev.keymine.engine.encoding;

/**
 * One column of a run of rows, in a lossless form that does not depend on other shards.
 *
 * @param head bit-packed indexes, or lengths in form {@code RAW}
 * @param body bit-packed numbers, or bytes in form {@code RAW}; empty in form {@code VALUES}
 */
record StagedBlock(
    ColumnSummary.Form form, int rowCount, int valueBytes, byte[] head, byte[] body) {}
