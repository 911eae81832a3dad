/**
 * The dictionary partitions and digit templates that assign codes to values.
 *
 * <p>Runs on the worker that owns the partition. {@code PartitionedValues} runs on the worker that
 * sends the values.
 */
package dev.keymine.engine.encoding.dictionary;
