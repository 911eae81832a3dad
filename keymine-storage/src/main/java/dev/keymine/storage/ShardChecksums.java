package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.stream.ChecksumInputStream;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;

/** Computes checksums without parsing any rows. */
public final class ShardChecksums {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int READ_AHEAD_BYTES = 8 << 20;

  private ShardChecksums() {}

  /** Returns what {@link ShardReader#getChecksum} would after a scan of {@code shard}. */
  public static String computeChecksum(Storage storage, ShardFile shard, TableSchema schema) {
    if (schema.format() == TableSchema.Format.PARQUET) {
      try (ShardReader reader =
          ShardReaders.openShard(storage, shard, schema, SplitSizing.DEFAULT)) {
        return finishChecksum(reader);
      }
    }
    String checksum = computeFileChecksum(storage.openFile(shard));
    for (TableColumn column : schema.columns()) {
      if (column.origin() == TableColumn.Origin.DIRECTORY) {
        checksum =
            Checksum.appendValue(
                checksum, PartitionDirectories.findValue(shard.getPath(), column.name()));
      }
    }
    return checksum;
  }

  /**
   * Call it when a reader refuses a shard of a snapshot, which usually means that the file has
   * changed. Throws {@code INVALID_INPUT} if it has not, and is refused again: the snapshot is then
   * from a release that accepted the file, and no other copy would help.
   */
  public static void checkNotOutdated(
      Storage storage, ShardFile shard, TableSchema schema, String storedChecksum) {
    boolean isUnchanged = false;
    try {
      // Each request for an object names its ETag.
      isUnchanged =
          FileReference.isS3Path(shard.getPath())
              || storedChecksum.startsWith(computeContentChecksum(storage, shard, schema.format()));
      if (isUnchanged) {
        try (ShardReader reader =
            ShardReaders.openShard(storage, shard, schema, SplitSizing.DEFAULT)) {
          // Parquet is refused by its footer, and a damaged page is no such refusal.
          while (schema.format() == TableSchema.Format.CSV && parseSplit(reader)) {
            yieldCarrier();
          }
        }
      }
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      if (isUnchanged && e.getCode() == ErrorCode.INVALID_INPUT) {
        throw new KeymineException(
            ErrorCode.INVALID_INPUT,
            "Create the snapshot again; its files are unchanged, but this release refuses one: "
                + e.getMessage(),
            e);
      }
    }
  }

  private static boolean parseSplit(ShardReader reader) {
    ShardReader.Split split = reader.readSplit();
    if (split != null) {
      split.parse(_ -> {});
    }
    return split != null;
  }

  /** Returns the start of a local shard's checksum, which omits partition values and deletes. */
  private static String computeContentChecksum(
      Storage storage, ShardFile shard, TableSchema.Format format) {
    DataFile file = storage.openFile(shard);
    return format == TableSchema.Format.CSV
        ? computeFileChecksum(file)
        : computeChecksum(
            storage,
            ShardFile.ofWholeFile(shard.file(), null)
                .withRange(shard.startOffset(), shard.endOffset()),
            ParquetSchemas.readSchema(file));
  }

  /** Reads the rest of the file of {@code reader} without decoding it, and returns its checksum. */
  public static String finishChecksum(ShardReader reader) {
    while (reader.skipBytes()) {
      yieldCarrier();
    }
    return reader.getChecksum();
  }

  /** Returns the checksum of all bytes of {@code file}. */
  public static String computeFileChecksum(DataFile file) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (ChecksumInputStream input = new ChecksumInputStream(file, READ_AHEAD_BYTES)) {
      while (input.read(buffer, 0, buffer.length) >= 0) {
        yieldCarrier();
      }
      return input.getChecksum().formatValue();
    }
  }

  /** File reads do not unmount a virtual thread, and heartbeats share its carriers. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void yieldCarrier() {
    if (Thread.currentThread().isInterrupted()) {
      throw new KeymineException(ErrorCode.CANCELLED, "The checksum computation was interrupted");
    }
    Thread.yield();
  }
}
