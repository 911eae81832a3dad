package dev.keymine.testing.warehouse;

import dev.keymine.client.format.ParquetRows;
import dev.keymine.common.Futures;
import dev.keymine.testing.warehouse.values.CsvBuffer;
import dev.keymine.testing.warehouse.values.Formats;
import dev.keymine.testing.warehouse.values.Formats.NumericFormat;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Writes shards as Parquet with typed columns. All threads write row groups of the same file. */
final class ParquetShards {
  private static final int ROW_GROUP_ROW_COUNT = 200_000;

  private final int threadCount;

  /**
   * Replaces the library's {@code LocalInputFile}, which copies with one system call for each byte.
   */
  private record PartFile(Path path) implements InputFile {
    @Override
    public long getLength() throws IOException {
      return Files.size(path);
    }

    @Override
    public SeekableInputStream newStream() throws IOException {
      SeekableByteChannel channel = Files.newByteChannel(path);
      return new DelegatingSeekableInputStream(Channels.newInputStream(channel)) {
        @Override
        public long getPos() throws IOException {
          return channel.position();
        }

        @Override
        public void seek(long position) throws IOException {
          channel.position(position);
        }
      };
    }
  }

  ParquetShards(int threadCount) {
    this.threadCount = threadCount;
  }

  void writeFiles(List<ShardFile> files) throws IOException {
    for (ShardFile file : files) {
      long unitCount = file.countUnits();
      long partUnitCount = file.partitioner().estimateUnitCount(ROW_GROUP_ROW_COUNT);
      List<Long> startUnits =
          LongStream.iterate(0, unit -> unit < unitCount, unit -> unit + partUnitCount)
              .boxed()
              .toList();
      joinParts(
          file,
          Futures.mapConcurrently(
              startUnits,
              threadCount,
              unit -> writePart(file, unit, Math.min(unitCount, unit + partUnitCount))));
    }
  }

  /** Returns a hidden file with the rows of the units in [startUnit, endUnit). */
  private static Path writePart(ShardFile file, long startUnit, long endUnit) {
    Path part = file.path().resolveSibling("." + file.path().getFileName() + "." + startUnit);
    Schema schema = file.table().getSchema();
    CsvBuffer buffer = new CsvBuffer();
    @Nullable Object[] fields = new Object[schema.columns().length];
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(part));
        ParquetWriter<@Nullable Object[]> writer =
            ParquetRows.openWriter(output, createMessageType(schema))) {
      file.visitRows(
          startUnit,
          endUnit,
          values -> {
            for (int fieldIndex = 0; fieldIndex < fields.length; fieldIndex++) {
              int column = schema.outputOrder()[fieldIndex];
              fields[fieldIndex] =
                  convertValue(schema.columns()[column].format(), values[column], buffer);
            }
            try {
              writer.write(fields);
            } catch (IOException e) {
              throw new UncheckedIOException("Cannot write " + part, e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + part, e);
    }
    return part;
  }

  private static @Nullable Object convertValue(
      Formats.Format format, long value, CsvBuffer buffer) {
    if (value == Definition.NULL) {
      return null;
    }
    if (format instanceof NumericFormat numeric) {
      long number = numeric.offset() + numeric.factor() * value;
      if (numeric.isDate()) {
        return Math.toIntExact(number);
      }
      return number;
    }
    buffer.clear();
    format.appendValue(buffer, value);
    return Binary.fromConstantByteArray(buffer.copyUnquotedField());
  }

  /** Copies the row groups without decoding them, and deletes the parts. */
  private static void joinParts(ShardFile file, List<Path> parts) throws IOException {
    try (ParquetFileWriter writer =
        new ParquetFileWriter(
            new LocalOutputFile(file.path()),
            createMessageType(file.table().getSchema()),
            ParquetFileWriter.Mode.OVERWRITE,
            ParquetWriter.DEFAULT_BLOCK_SIZE,
            /* maxPaddingSize= */ 0,
            /* encryptionProperties= */ null,
            ParquetProperties.builder().build())) {
      writer.start();
      for (Path part : parts) {
        writer.appendFile(new PartFile(part));
        Files.delete(part);
      }
      writer.end(Map.of());
    }
  }

  private static MessageType createMessageType(Schema schema) {
    return new MessageType(
        "row",
        Arrays.stream(schema.outputOrder())
            .mapToObj(column -> createField(schema.columns()[column]))
            .toList());
  }

  private static Type createField(Schema.Column column) {
    if (column.format() instanceof NumericFormat numeric) {
      return Types.optional(numeric.isDate() ? PrimitiveTypeName.INT32 : PrimitiveTypeName.INT64)
          .as(numeric.annotation())
          .named(column.name());
    }
    return Types.optional(PrimitiveTypeName.BINARY)
        .as(LogicalTypeAnnotation.stringType())
        .named(column.name());
  }
}
