package dev.keymine.storage.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.keymine.storage.spi.ColumnNames;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet shard. A split is a range of rows within a row group, so a file with one row
 * group is decoded in parallel too. Reading a split only locates its pages.
 */
public final class ParquetShardReader implements ShardReader {
  private static final int MIN_SPLIT_ROW_COUNT = 4 << 10;

  private final VerifiedFile file;
  private final Iterator<RowGroup> rowGroups;
  private final Queue<ParquetBatch> idleBatches = new ConcurrentLinkedQueue<>();
  private final int maxSplitRowCount;
  private final int maxSplitBytes;

  // By schema index; null for an unsupported column.
  private final List<@Nullable ColumnConverter> converters = new ArrayList<>();
  private final List<@Nullable PageCursor> cursors = new ArrayList<>();

  private long remainingRowCount;
  private long remainingSplitCount;
  private int nextSplitIndex;

  public ParquetShardReader(Path path, TableSchema schema, SplitSizing sizing) {
    file = new VerifiedFile(path);
    try {
      List<RowGroup> groups = file.decodePart("footer", () -> matchColumns(schema));
      rowGroups = groups.iterator();
      long rowCount = groups.stream().mapToLong(RowGroup::numRows).sum();
      maxSplitRowCount =
          Math.clamp(
              Math.ceilDiv(rowCount, sizing.threadCount()),
              MIN_SPLIT_ROW_COUNT,
              SplitSizing.PREFERRED_ROW_COUNT);
      maxSplitBytes = sizing.maxSplitBytes();
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private List<RowGroup> matchColumns(TableSchema schema) throws IOException {
    ParquetFooter footer = ParquetFooter.readFooter(file);
    int[] fieldIndexes = ColumnNames.matchColumns(footer.getNames(), schema.columns());
    for (TableColumn column : schema.columns()) {
      ParquetFooter.Leaf leaf = footer.fields().get(fieldIndexes[converters.size()]).leaf();
      if (column.unsupportedReason() != null) {
        converters.add(null);
      } else if (leaf == null) {
        throw new IOException(
            "column '%s' is nested, expected %s".formatted(column.name(), column.type()));
      } else {
        converters.add(new ColumnConverter(leaf, ValueType.parseName(column.type())));
      }
    }
    return footer.rowGroups();
  }

  @Override
  public @Nullable Split readSplit() {
    while (remainingRowCount == 0) {
      if (!rowGroups.hasNext()) {
        file.advanceChecksum(file.length());
        return null;
      }
      remainingRowCount = file.decodePart("row group", () -> startRowGroup(rowGroups.next()));
    }
    int rowCount = (int) Math.ceilDiv(remainingRowCount, remainingSplitCount--);
    remainingRowCount -= rowCount;
    List<ParquetBatch.@Nullable Column> columns = new ArrayList<>();
    for (PageCursor cursor : cursors) {
      ColumnConverter converter = converters.get(columns.size());
      columns.add(
          cursor == null || converter == null
              ? null
              : new ParquetBatch.Column(converter, cursor.takeRows(rowCount)));
    }
    return new ParquetSplit(nextSplitIndex++, columns, rowCount);
  }

  /** Positions the cursors, and returns the row count. */
  private long startRowGroup(RowGroup rowGroup) {
    long rowCount = Objects.checkIndex(rowGroup.numRows(), Long.MAX_VALUE);
    long endOffset = 0;
    long largestColumnBytes = 0;
    cursors.clear();
    for (ColumnConverter converter : converters) {
      if (converter == null) {
        cursors.add(null);
        continue;
      }
      ColumnChunk chunk = rowGroup.columns().get(converter.getColumn().columnIndex());
      cursors.add(new PageCursor(file, converter.getColumn(), chunk, rowCount));
      endOffset =
          Math.max(endOffset, chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize());
      largestColumnBytes = Math.max(largestColumnBytes, chunk.metaData().totalUncompressedSize());
    }
    // The sequential read also brings the row group into the page cache.
    file.advanceChecksum(endOffset);

    // Columns are decoded one at a time, so the largest one determines the memory of a split.
    remainingSplitCount =
        Math.min(
            rowCount,
            Math.max(
                Math.ceilDiv(rowCount, maxSplitRowCount),
                Math.ceilDiv(largestColumnBytes, maxSplitBytes)));
    return rowCount;
  }

  private final class ParquetSplit implements Split {
    private final int index;
    private final List<ParquetBatch.@Nullable Column> columns;
    private final int rowCount;

    ParquetSplit(int index, List<ParquetBatch.@Nullable Column> columns, int rowCount) {
      this.index = index;
      this.columns = columns;
      this.rowCount = rowCount;
    }

    @Override
    public int getIndex() {
      return index;
    }

    @Override
    public void parse(Consumer<RowBatch> consumer) {
      ParquetBatch batch =
          Objects.requireNonNullElseGet(
              idleBatches.poll(), () -> new ParquetBatch(file, maxSplitRowCount));
      batch.setRows(columns, rowCount);
      consumer.accept(batch);
      batch.setRows(List.of(), 0);
      idleBatches.add(batch);
    }
  }

  @Override
  public long getSizeBytes() {
    return file.length();
  }

  @Override
  public String getChecksum() {
    return file.getChecksum().formatValue();
  }

  @Override
  public void close() {
    idleBatches.clear();
    file.close();
  }
}
