package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.stream.ChecksumInputStream;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.DataFile;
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
