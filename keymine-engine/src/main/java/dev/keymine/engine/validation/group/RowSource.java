package dev.keymine.engine.validation.group;

import java.util.function.IntUnaryOperator;

/**
 * Rows to draw a sample from.
 *
 * @param offsets maps the index of a row to the start of its record
 */
public record RowSource(long[] records, int rowCount, IntUnaryOperator offsets) {}
