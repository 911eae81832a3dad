package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.Compute;
import dev.keymine.storage.Storage;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.parquet.ValueType;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link ReadRow}. It decodes each column of a batch once, and only if the batch has a
 * requested row.
 */
final class RowLookup {
  private static final byte[] NESTED_VALUE =
      "(a list, map or variant)".getBytes(StandardCharsets.UTF_8);

  /** The decoded values of a block stay in the CPU cache. */
  private static final int BLOCK_ROW_COUNT = 4096;

  private final ReadRow request;
  private final Storage storage;

  /** The request's columns, with each unsupported one as this file has it. */
  private final List<TableColumn> columns;

  /** By schema index; none for a column whose values in this file are nested. */
  private final Map<Integer, ValueType> storedTypes = new HashMap<>();

  private final List<byte[]> rows;

  /** By schema index. Threads only ever set an element. */
  private final boolean[] hasMalformedText;

  RowLookup(ReadRow request, Storage storage) {
    this.request = request;
    this.storage = storage;
    columns = new ArrayList<>(request.schema().columns());
    for (int columnIndex : request.columnIndexes()) {
      TableColumn column = columns.get(columnIndex).markScanned();
      columns.set(
          columnIndex,
          column.unsupportedReason() == null ? column : findStoredColumn(column.name()));
      if (!columns.get(columnIndex).hasNestedValues()) {
        storedTypes.put(columnIndex, ValueType.parseName(columns.get(columnIndex).type()));
      }
    }
    hasMalformedText = new boolean[columns.size()];
    rows = new ArrayList<>(Collections.nCopies(request.rowIndexes().length, new byte[0]));
  }

  ReadRow.Result readRows(Compute compute) {
    new ShardPass(request.file(), request.schema().withColumns(columns), request.checksum())
        .readBatches(storage, compute, request.rowIndexes()[rows.size() - 1] + 1, this::copyRows);
    List<TableColumn> requested =
        Arrays.stream(request.columnIndexes()).mapToObj(columns::get).toList();
    int[] widths =
        request.schema().format() == TableSchema.Format.PARQUET
            ? ParquetSchemas.readIntegerWidths(storage.openFile(request.file()), requested)
            : new int[requested.size()];
    return new ReadRow.Result(
        rows,
        IntStream.range(0, widths.length)
            .mapToObj(i ->
                new ViolationFile.Traits(widths[i], hasMalformedText[request.columnIndexes()[i]]))
            .toList());
  }

  /**
   * Returns a column that other shards lack or have in another type. It is NULL if this file lacks
   * it.
   */
  private TableColumn findStoredColumn(String name) {
    TableColumn stored = new TableColumn(name, "text", null);
    if (request.schema().format() == TableSchema.Format.PARQUET) {
      stored =
          ParquetSchemas.readSchema(storage.openFile(request.file())).columns().stream()
              .filter(column -> column.name().equals(name))
              .findFirst()
              .orElse(stored);
    }
    return stored.markMissing(request.file().getPath(), /* unionByName= */ true);
  }

  private void copyRows(RowBatch batch, long firstRowIndex) {
    int start = countRowsBefore(firstRowIndex);
    int rowCount = countRowsBefore(firstRowIndex + batch.getRowCount()) - start;
    if (rowCount == 0) {
      return;
    }
    List<List<byte @Nullable []>> values = new ArrayList<>(rowCount);
    for (int i = 0; i < rowCount; i++) {
      values.add(new ArrayList<>(request.columnIndexes().length));
    }
    for (int columnIndex : request.columnIndexes()) {
      if (columns.get(columnIndex).hasNestedValues()) {
        values.forEach(row -> row.add(NESTED_VALUE));
        continue;
      }
      batch.readBlocks(
          columnIndex,
          BLOCK_ROW_COUNT,
          new ColumnCopier(columnIndex, values, start, firstRowIndex));
    }
    for (int i = 0; i < rowCount; i++) {
      rows.set(start + i, ViolationFile.encodeValues(values.get(i)));
    }
  }

  private int countRowsBefore(long rowIndex) {
    int index = Arrays.binarySearch(request.rowIndexes(), rowIndex);
    return index < 0 ? ~index : index;
  }

  /** Appends one column's value to each requested row of one batch. */
  private final class ColumnCopier implements RowBatch.BlockConsumer {
    private final int columnIndex;
    private final ValueType storedType;
    private final boolean hasReturnedType;
    private final Iterator<List<byte @Nullable []>> pendingRows;
    private int requestIndex;
    private long blockRowIndex;

    ColumnCopier(
        int columnIndex,
        List<List<byte @Nullable []>> values,
        int firstRequestIndex,
        long firstRowIndex) {
      this.columnIndex = columnIndex;
      storedType = Objects.requireNonNull(storedTypes.get(columnIndex));
      hasReturnedType =
          columns
              .get(columnIndex)
              .type()
              .equals(ReadRow.getTypeName(request.schema().columns().get(columnIndex)));
      pendingRows = values.iterator();
      requestIndex = firstRequestIndex;
      blockRowIndex = firstRowIndex;
    }

    @Override
    public void acceptValues(ColumnValues values, int rowCount) {
      copyValues(values, null, rowCount);
    }

    @Override
    public void acceptIndexed(RowBatch.IndexedValues values, int rowCount) {
      copyValues(values.entries(), values.indexes(), rowCount);
    }

    private void copyValues(ColumnValues values, int @Nullable [] indexes, int rowCount) {
      while (pendingRows.hasNext()
          && request.rowIndexes()[requestIndex] < blockRowIndex + rowCount) {
        int row = (int) (request.rowIndexes()[requestIndex++] - blockRowIndex);
        byte[] value = RawValues.copyValue(values, indexes == null ? row : indexes[row]);
        pendingRows.next().add(value == null ? null : convertValue(value));
      }
      blockRowIndex += rowCount;
    }

    private byte[] convertValue(byte[] value) {
      if (storedType.kind() == ValueType.Kind.TEXT && !RawValues.isUtf8(value)) {
        hasMalformedText[columnIndex] = true;
      }
      return hasReturnedType
          ? value
          : RawValues.formatValue(storedType, value).getBytes(StandardCharsets.UTF_8);
    }
  }
}
