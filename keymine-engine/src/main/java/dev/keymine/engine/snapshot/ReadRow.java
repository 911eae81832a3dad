package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads some rows of a shard file. Fails with {@code SHARD_UNAVAILABLE} if the file does not have
 * {@code checksum}.
 *
 * @param columnIndexes of columns without nested values
 * @param rowIndexes from 0 in file order; ascending
 * @param maxBytes the result has only the first rows whose values fit it, and at least one
 * @param maxSpoolBytes for further rows of a CSV file, which stay on the worker's disk. If
 *     positive, no row exceeds {@code maxBytes} in the reply, which has none if the disk is full
 * @param maxTextLength if positive, the result has each row as {@link RowText} of about this length
 */
public record ReadRow(
    JobTag tag,
    ShardFile file,
    TableSchema schema,
    String checksum,
    int[] columnIndexes,
    long[] rowIndexes,
    long maxBytes,
    long maxSpoolBytes,
    int maxTextLength)
    implements Request<ReadRow.Result> {
  public ReadRow {
    if (maxSpoolBytes > 0 && schema.format() != TableSchema.Format.CSV) {
      throw new IllegalArgumentException("maxSpoolBytes requires a CSV file");
    }
  }

  /** Reads all of {@code rowIndexes}. */
  public ReadRow(
      JobTag tag,
      ShardFile file,
      TableSchema schema,
      String checksum,
      int[] columnIndexes,
      long[] rowIndexes) {
    this(tag, file, schema, checksum, columnIndexes, rowIndexes, Long.MAX_VALUE, 0, 0);
  }

  /**
   * The values.
   *
   * @param blocks the rows in order; those beyond {@code fileRowIndexes} were dropped
   * @param fileRowIndexes the position of each row in its Parquet file, or in its range of a CSV
   *     file, skipped layout rows included
   * @param traits by requested column
   * @param spool the rows that follow {@code blocks}
   */
  public record Result(
      List<Block> blocks,
      long[] fileRowIndexes,
      List<ViolationFile.Traits> traits,
      @Nullable Spool spool) {
    public int getRowCount() {
      return fileRowIndexes.length;
    }

    /** Passes on the rows of {@link #blocks}. */
    public void forEachRow(RowConsumer consumer) {
      int rowIndex = 0;
      for (Block block : blocks) {
        for (int i = 0, start = 0; i < block.rowBytes.length && rowIndex < getRowCount(); i++) {
          consumer.acceptRow(rowIndex++, block.data, start, block.rowBytes[i]);
          start += block.rowBytes[i];
        }
      }
    }
  }

  /** Consecutive rows, each as {@link ViolationFile#encodeValues} returns it. */
  public record Block(int[] rowBytes, byte[] data) {}

  /** Consecutive rows on a worker's disk, which {@link ReadSpooledRows} returns. */
  public record Spool(String workerId, long id, int[] rowBytes) {}

  /** Receives the index of a row in the result, and its encoded values. */
  public interface RowConsumer {
    void acceptRow(int rowIndex, byte[] data, int start, int length);
  }

  /**
   * Returns the type of the returned values. An unsupported column has no type that all shards
   * share.
   */
  public static DataType getType(TableColumn column) {
    return column.markScanned().unsupportedReason() == null ? column.type() : DataType.TEXT;
  }
}
