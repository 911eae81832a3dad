package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link ViolationFile} as Parquet, in the types of the table. */
public final class ViolationParquet {
  /** Rows of this heap size are collected, and then written with one task for each column. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private static final int VALUE_OVERHEAD_BYTES = 32;

  private final List<Field> fields;
  private final long rowGroupBytes;
  private final ParquetFileWriter writer;
  private final List<ViolationFile.Row> batch = new ArrayList<>();
  private long batchBytes;
  private List<ParquetChunk> chunks = List.of();
  private long groupRowCount;

  private record Field(Type type, Function<ViolationFile.Row, @Nullable Object> getValue) {}

  private ViolationParquet(List<Field> fields, long rowGroupBytes, OutputStream output)
      throws IOException {
    this.fields = fields;
    this.rowGroupBytes = rowGroupBytes;
    writer =
        new ParquetFileWriter(
            new ParquetRows.StreamFile(output),
            new MessageType("row", fields.stream().map(Field::type).toList()),
            ParquetFileWriter.Mode.CREATE,
            rowGroupBytes,
            /* maxPaddingSize= */ 0,
            null,
            ParquetChunk.PROPERTIES);
    writer.start();
  }

  /** Writes {@code rows}, and leaves {@code output} open. */
  public static void writeRows(
      ViolationFile file, RowSubset rows, long rowGroupBytes, OutputStream output)
      throws IOException {
    ViolationParquet parquet = new ViolationParquet(listFields(file), rowGroupBytes, output);
    rows.copyRows(file, parquet::addRow);
    parquet.finishFile();
  }

  /** Initializes the writer's classes in the background, which takes a tenth of a second. */
  public static void preloadClasses() {
    Thread.ofPlatform()
        .daemon()
        .name("parquet-preload")
        .start(
            new FutureTask<>(() -> {
              Field field =
                  new Field(
                      Types.optional(PrimitiveTypeName.INT64).named("row"), ViolationFile.Row::row);
              ViolationParquet parquet =
                  new ViolationParquet(
                      List.of(field), MAX_BATCH_BYTES, OutputStream.nullOutputStream());
              parquet.addRow(new ViolationFile.Row(1, "", 1, true, List.of()));
              parquet.finishFile();
              return parquet;
            }));
  }

  private void finishFile() throws IOException {
    writeBatch();
    writeRowGroup();
    writer.end(Map.of());
  }

  private static List<Field> listFields(ViolationFile file) {
    Iterator<String> names = ViolationCsv.listColumns(file.getHeader().columns()).iterator();
    List<Field> fields = new ArrayList<>();
    fields.add(
        new Field(
            Types.required(PrimitiveTypeName.INT64).named(names.next()), ViolationFile.Row::group));
    fields.add(
        new Field(
            Types.required(PrimitiveTypeName.BINARY)
                .as(LogicalTypeAnnotation.stringType())
                .named(names.next()),
            row -> Binary.fromString(row.shard())));
    fields.add(
        new Field(
            Types.required(PrimitiveTypeName.INT64).named(names.next()), ViolationFile.Row::row));
    fields.add(
        new Field(
            Types.required(PrimitiveTypeName.BOOLEAN).named(names.next()),
            ViolationFile.Row::keep));
    for (int i = 0; names.hasNext(); i++) {
      int index = i;
      ParquetColumn column =
          ParquetColumn.ofType(file.getTypes().get(i), file.getHeader().traits().get(i));
      fields.add(
          new Field(
              column.type().named(names.next()),
              row -> {
                byte[] value = row.values().get(index);
                return value == null ? null : column.converter().apply(value);
              }));
    }
    return fields;
  }

  private void addRow(ViolationFile.Row row) throws IOException {
    batch.add(row);
    batchBytes += VALUE_OVERHEAD_BYTES + row.shard().length();
    for (byte[] value : row.values()) {
      batchBytes += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length);
    }
    if (batchBytes >= Math.min(MAX_BATCH_BYTES, rowGroupBytes)) {
      writeBatch();
      if (chunks.stream().mapToLong(ParquetChunk::getBufferedBytes).sum() >= rowGroupBytes) {
        writeRowGroup();
      }
    }
  }

  private void writeBatch() {
    if (groupRowCount == 0) {
      chunks = fields.stream().map(field -> new ParquetChunk(field.type)).toList();
    }
    IntStream.range(0, fields.size())
        .parallel()
        .forEach(i -> {
          for (ViolationFile.Row row : batch) {
            chunks.get(i).writeValue(fields.get(i).getValue.apply(row));
          }
        });
    groupRowCount += batch.size();
    batch.clear();
    batchBytes = 0;
  }

  private void writeRowGroup() throws IOException {
    if (groupRowCount > 0) {
      chunks.parallelStream().forEach(ParquetChunk::finishPages);
      writer.startBlock(groupRowCount);
      for (ParquetChunk chunk : chunks) {
        chunk.copyPages(writer);
      }
      writer.endBlock();
      groupRowCount = 0;
    }
  }
}
