package dev.keymine.client.format;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A data page of version 1, with plain values, and compressed with Zstandard. That costs less time
 * than dictionaries do. It has no statistics, since rows in the order of groups have no useful
 * ranges.
 */
record ParquetPage(int rowCount, int uncompressedBytes, byte[] compressed) {

  /** Appends the page to the column that {@code file} has started. */
  void writePage(PrimitiveType type, ParquetFileWriter file) throws IOException {
    file.writeDataPage(
        rowCount,
        uncompressedBytes,
        BytesInput.from(compressed),
        Statistics.noopStats(type),
        rowCount,
        Encoding.RLE,
        Encoding.RLE,
        Encoding.PLAIN);
  }
}
