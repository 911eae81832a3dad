package dev.keymine.storage.spi;

import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowBatch}. Two values of a column are equal exactly if their
 * representations are. The representation depends on the schema alone, so it is the same in every
 * shard.
 */
public sealed interface ColumnValues {
  /** Readable bytes that follow every value, so that consumers can load whole words. */
  int PADDING_BYTES = 32;

  /** Value {@code i} is {@code lengths[i]} bytes at {@code starts[i]}; a length of -1 is NULL. */
  record Bytes(byte[] data, int[] starts, int[] lengths) implements ColumnValues {}

  /** Fixed-width values. {@code nulls} is null if no value is NULL. */
  record Longs(long[] values, boolean @Nullable [] nulls) implements ColumnValues {}
}
