package dev.keymine.client.format;

import dev.keymine.api.result.ViolationBlock;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.storage.spi.ColumnValues;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The rows of a {@link ViolationFile} as Parquet, in the types of the table. */
public final class ViolationParquet {
  /** A block of rows becomes one page of each column. The blocks in memory fit a row group. */
  private static final int BLOCKS_PER_ROW_GROUP = 8 * RowSubset.MAX_THREAD_COUNT;

  private final MessageType schema;
  private final long rowGroupBytes;
  private final ParquetFileWriter writer;

  /** The pages of the current row group, by block and then by column. */
  private final List<List<ParquetPage>> blocks = new ArrayList<>();

  private long bufferedBytes;

  private ViolationParquet(List<PrimitiveType> types, long rowGroupBytes, OutputStream output)
      throws IOException {
    schema = new MessageType("row", List.<Type>copyOf(types));
    this.rowGroupBytes = rowGroupBytes;
    writer =
        new ParquetFileWriter(
            new ParquetRows.StreamFile(output),
            schema,
            ParquetFileWriter.Mode.CREATE,
            rowGroupBytes,
            /* maxPaddingSize= */ 0,
            null,
            ParquetProperties.builder().build());
    writer.start();
  }

  /** Writes {@code rows}, and leaves {@code output} open. */
  public static void writeRows(
      ViolationFile file, RowSubset rows, long rowGroupBytes, OutputStream output)
      throws IOException {
    List<ParquetColumn> columns = listColumns(file);
    Iterator<String> names = ViolationCsv.listColumns(file.getHeader().columns()).iterator();
    List<PrimitiveType> types =
        columns.stream().map(column -> column.type().named(names.next())).toList();
    ViolationParquet parquet = new ViolationParquet(types, rowGroupBytes, output);
    rows.convertBlocks(
        file,
        Math.max(RowSubset.SMALL_BLOCK_BYTES, (int) (rowGroupBytes / BLOCKS_PER_ROW_GROUP)),
        block -> {
          List<ParquetPage> pages = new ArrayList<>();
          try (PageEncoder encoder = new PageEncoder()) {
            block.forEachColumn((values, i) ->
                pages.add(
                    encoder.encodeValues(types.get(i), columns.get(i).convertValues(values))));
          }
          return pages;
        },
        parquet::addPages);
    parquet.finishFile();
  }

  /** Initializes the writer's classes in the background, which takes a tenth of a second. */
  public static void preloadClasses() {
    Thread.ofPlatform()
        .daemon()
        .name("parquet-preload")
        .start(
            new FutureTask<>(() -> {
              PrimitiveType type = Types.optional(PrimitiveTypeName.INT64).named("row");
              ViolationParquet parquet =
                  new ViolationParquet(
                      List.of(type), ParquetRows.ROW_GROUP_BYTES, OutputStream.nullOutputStream());
              ColumnValues.Bytes nulls =
                  new ColumnValues.Bytes(new byte[0], new int[1], new int[] {-1});
              try (PageEncoder encoder = new PageEncoder()) {
                parquet.addPages(List.of(encoder.encodeValues(type, nulls)));
              }
              parquet.finishFile();
              return parquet;
            }));
  }

  /** Returns the columns of {@link ViolationBlock#forEachColumn}. */
  private static List<ParquetColumn> listColumns(ViolationFile file) {
    List<ParquetColumn> columns = new ArrayList<>();
    Stream.of(
            Types.required(PrimitiveTypeName.INT64),
            Types.required(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType()),
            Types.required(PrimitiveTypeName.INT64),
            Types.required(PrimitiveTypeName.BOOLEAN))
        .forEach(type -> columns.add(new ParquetColumn(type, null)));
    for (int i = 0; i < file.getTypes().size(); i++) {
      columns.add(ParquetColumn.ofType(file.getTypes().get(i), file.getHeader().traits().get(i)));
    }
    return columns;
  }

  private void addPages(List<ParquetPage> pages) throws IOException {
    blocks.add(pages);
    bufferedBytes += pages.stream().mapToLong(page -> page.compressed().length).sum();
    if (bufferedBytes >= rowGroupBytes) {
      writeRowGroup();
    }
  }

  private void finishFile() throws IOException {
    if (!blocks.isEmpty()) {
      writeRowGroup();
    }
    writer.end(Map.of());
  }

  private void writeRowGroup() throws IOException {
    long rowCount = blocks.stream().mapToLong(pages -> pages.getFirst().rowCount()).sum();
    writer.startBlock(rowCount);
    List<ColumnDescriptor> columns = schema.getColumns();
    for (int i = 0; i < columns.size(); i++) {
      writer.startColumn(columns.get(i), rowCount, CompressionCodecName.ZSTD);
      for (List<ParquetPage> pages : blocks) {
        pages.get(i).writePage(columns.get(i).getPrimitiveType(), writer);
      }
      writer.endColumn();
    }
    writer.endBlock();
    blocks.clear();
    bufferedBytes = 0;
  }
}
