/**
 * Buffers, hash tables, bit packing and summaries for the values of a column.
 *
 * <p>Runs on every worker.
 */
package dev.keymine.engine.encoding.values;
