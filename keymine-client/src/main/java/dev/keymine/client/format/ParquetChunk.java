package dev.keymine.client.format;

import java.io.IOException;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row group. It shares no state with the others, so each can have its own thread.
 */
final class ParquetChunk {
  /**
   * Zstandard costs less time than dictionaries do. Ordered by group, rows have no useful ranges.
   */
  static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withDictionaryEncoding(false)
          .withStatisticsEnabled(false)
          .withSizeStatisticsEnabled(false)
          .build();

  private static final int INITIAL_BUFFER_BYTES = 1024;

  private final ColumnChunkPageWriteStore pages;
  private final ColumnWriteStore store;
  private final ColumnWriter writer;
  private final int definitionLevel;

  ParquetChunk(Type field) {
    MessageType schema = new MessageType("row", field);
    pages =
        new ColumnChunkPageWriteStore(
            createCompressor(),
            schema,
            PROPERTIES.getAllocator(),
            PROPERTIES.getColumnIndexTruncateLength());
    store = PROPERTIES.newColumnWriteStore(schema, pages);
    ColumnDescriptor column = schema.getColumns().getFirst();
    writer = store.getColumnWriter(column);
    definitionLevel = column.getMaxDefinitionLevel();
  }

  private static BytesInputCompressor createCompressor() {
    return new CodecFactory(new PlainParquetConfiguration(), INITIAL_BUFFER_BYTES)
        .getCompressor(CompressionCodecName.ZSTD);
  }

  /** Appends a boxed number, a {@code Boolean}, a {@code Binary} or null. */
  void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> writer.writeNull(0, 0);
      case Long number -> writer.write(number.longValue(), 0, definitionLevel);
      case Integer number -> writer.write(number.intValue(), 0, definitionLevel);
      case Float number -> writer.write(number.floatValue(), 0, definitionLevel);
      case Double number -> writer.write(number.doubleValue(), 0, definitionLevel);
      case Boolean flag -> writer.write(flag, 0, definitionLevel);
      default -> writer.write((Binary) value, 0, definitionLevel);
    }
    store.endRecord();
  }

  long getBufferedBytes() {
    return store.getBufferedSize();
  }

  /** Compresses the last page. */
  void finishPages() {
    store.close();
  }

  void copyPages(ParquetFileWriter file) throws IOException {
    pages.flushToFileWriter(file);
  }
}
