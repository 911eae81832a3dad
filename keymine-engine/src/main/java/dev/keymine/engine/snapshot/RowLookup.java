package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.Storage;
import dev.keymine.storage.file.ColumnNames;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.parquet.StoredForm;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
  private final Map<Integer, DataType> storedTypes = new HashMap<>();

  private final RowBudget rows;
  private final long[] fileRowIndexes;

  /** By schema index. Threads only ever set an element. */
  private final boolean[] hasMalformedText;

  /** By schema index, the {@link StoredForm}s of the values. */
  private final AtomicIntegerArray valueForms;

  RowLookup(ReadRow request, Storage storage, RowSpool spool) {
    this.request = request;
    this.storage = storage;
    columns = new ArrayList<>(request.schema().columns());
    for (int columnIndex : request.columnIndexes()) {
      TableColumn column = columns.get(columnIndex).markScanned();
      columns.set(columnIndex, column.isReadable() ? column : findStoredColumn(column));
      if (!columns.get(columnIndex).hasNestedValues()) {
        storedTypes.put(columnIndex, columns.get(columnIndex).type());
      }
    }
    hasMalformedText = new boolean[columns.size()];
    fileRowIndexes = new long[request.rowIndexes().length];
    valueForms = new AtomicIntegerArray(columns.size());
    rows = new RowBudget(request, spool);
  }

  ReadRow.Result readRows(Compute compute, Runnable admitLargeRows) {
    List<TableColumn> readColumns =
        columns.stream().map(column -> column.withType(column.type().withSignedZero())).toList();
    long endRowIndex = request.rowIndexes()[request.rowIndexes().length - 1] + 1;
    new ShardPass(request.file(), request.schema().withColumns(readColumns), request.checksum())
        .readBatches(storage, compute, endRowIndex, admitLargeRows, this::copyRows);
    return new ReadRow.Result(
        rows.listBlocks(),
        Arrays.copyOf(fileRowIndexes, rows.getRowCount()),
        listTraits(),
        rows.publishSpool());
  }

  private List<ViolationFile.Traits> listTraits() {
    int[] indexes = request.columnIndexes();
    List<TableColumn> requested = Arrays.stream(indexes).mapToObj(columns::get).toList();
    boolean isParquet = request.schema().format() == TableSchema.Format.PARQUET;
    int[] widths =
        isParquet
            ? ParquetSchemas.readIntegerWidths(storage.openFile(request.file()), requested)
            : new int[indexes.length];
    int[] forms =
        isParquet
            ? ParquetSchemas.readStoredForms(storage.openFile(request.file()), requested)
            : new int[indexes.length];
    return IntStream.range(0, indexes.length)
        .mapToObj(i ->
            new ViolationFile.Traits(
                widths[i], hasMalformedText[indexes[i]], forms[i] | valueForms.get(indexes[i])))
        .toList();
  }

  /**
   * Returns a column that other shards lack or have in another type. It is NULL if this file lacks
   * it.
   */
  private TableColumn findStoredColumn(TableColumn unsupported) {
    String name = unsupported.name();
    if (unsupported.origin() == TableColumn.Origin.DIRECTORY) {
      // Its value is a part of the shard's checksum.
      return new TableColumn(name, unsupported.type(), null, unsupported.origin());
    }
    TableColumn stored = new TableColumn(name, DataType.TEXT, null);
    if (request.schema().format() == TableSchema.Format.PARQUET) {
      TableSchema fileSchema = readFileSchema();
      List<String> names =
          ColumnNames.respellNames(fileSchema.listNames(), request.schema().listNames());
      if (names.contains(name)) {
        stored = fileSchema.withSpellings(names).columns().get(names.indexOf(name));
      }
    }
    return stored.markMissing(request.file().getPath(), /* unionByName= */ true);
  }

  private TableSchema readFileSchema() {
    try {
      return ParquetSchemas.readSchema(storage.openFile(request.file()));
    } catch (RuntimeException e) {
      throw new ShardPass(request.file(), request.schema(), request.checksum())
          .translateFailure(storage, e);
    }
  }

  private void copyRows(RowBatch batch, long firstRowIndex, long skippedRowCount) {
    int start = countRowsBefore(firstRowIndex);
    int rowCount =
        Math.min(countRowsBefore(firstRowIndex + batch.getRowCount()), rows.getRowCount()) - start;
    if (rowCount <= 0) {
      return;
    }
    for (int i = start; i < start + rowCount; i++) {
      int batchRowIndex = (int) (request.rowIndexes()[i] - firstRowIndex);
      long fileRowIndex = batch.findFileRowIndex(batchRowIndex);
      fileRowIndexes[i] =
          fileRowIndex >= 0
              ? fileRowIndex
              : request.rowIndexes()[i]
                  + skippedRowCount
                  + batch.countSkippedRowsBefore(batchRowIndex);
    }
    List<ColumnSegments> copies = new ArrayList<>();
    int end = start + rowCount;
    for (int columnIndex : request.columnIndexes()) {
      ColumnSegments copy = new ColumnSegments(rows, start, end);
      if (columns.get(columnIndex).hasNestedValues()) {
        while (copy.getNextIndex() < copy.getEndIndex()) {
          copy.addValue(NESTED_VALUE);
        }
      } else {
        batch.readBlocks(
            columnIndex, BLOCK_ROW_COUNT, new ColumnCopier(columnIndex, copy, firstRowIndex));
      }
      copy.finishColumn();
      copies.add(copy);
      if (copy.getEndIndex() <= start) {
        return;
      } else if (copy.getEndIndex() < end) {
        end = copy.getEndIndex();
        copies.forEach(column -> column.dropRows(copy.getEndIndex()));
      }
    }
    ColumnSegments.storeRows(copies.toArray(ColumnSegments[]::new), start, end, rows);
  }

  private int countRowsBefore(long rowIndex) {
    int index = Arrays.binarySearch(request.rowIndexes(), rowIndex);
    return index < 0 ? ~index : index;
  }

  /** Copies one column of the requested rows of one batch. */
  private final class ColumnCopier implements RowBatch.BlockConsumer {
    private final int columnIndex;
    private final DataType storedType;
    private final boolean hasReturnedType;
    private final ColumnSegments copy;
    private long blockRowIndex;

    ColumnCopier(int columnIndex, ColumnSegments copy, long firstRowIndex) {
      this.columnIndex = columnIndex;
      storedType = Objects.requireNonNull(storedTypes.get(columnIndex));
      hasReturnedType =
          columns
              .get(columnIndex)
              .type()
              .equals(ReadRow.getType(request.schema().columns().get(columnIndex)));
      this.copy = copy;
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
      int firstIndex = copy.getNextIndex();
      int endIndex = Math.min(copy.getEndIndex(), countRowsBefore(blockRowIndex + rowCount));
      int[] selected = new int[Math.max(0, endIndex - firstIndex)];
      for (int i = 0; i < selected.length; i++) {
        int row = (int) (request.rowIndexes()[firstIndex + i] - blockRowIndex);
        selected[i] = indexes == null ? row : indexes[row];
      }
      blockRowIndex += rowCount;
      if (hasReturnedType) {
        if (values instanceof ColumnValues.Bytes bytes) {
          classifyValues(bytes, selected);
        }
        copy.addValues(values, selected);
        return;
      }
      for (int i = 0; i < selected.length && copy.getNextIndex() < copy.getEndIndex(); i++) {
        byte[] value = RawValues.copyValue(values, selected[i]);
        copy.addValue(value == null ? null : formatValue(value));
      }
    }

    private void classifyValues(ColumnValues.Bytes values, int[] indexes) {
      boolean isText = storedType.kind() == DataType.Kind.TEXT;
      for (int index : indexes) {
        int length = values.lengths()[index];
        if (length >= 0
            && (isText
                ? !Words.isAscii(values.data(), values.starts()[index], length)
                : isWideTimestamp())) {
          classifyValue(Objects.requireNonNull(RawValues.copyValue(values, index)));
        }
      }
    }

    private boolean isWideTimestamp() {
      return storedType.kind() == DataType.Kind.WIDE_TIMESTAMP
          || storedType.kind() == DataType.Kind.WIDE_TIMESTAMP_UTC;
    }

    private byte[] formatValue(byte[] value) {
      classifyValue(value);
      return RawValues.formatValue(storedType, value).getBytes(StandardCharsets.UTF_8);
    }

    /** Records the traits of a value. */
    private void classifyValue(byte[] value) {
      if (storedType.kind() == DataType.Kind.TEXT && !RawValues.isUtf8(value)) {
        hasMalformedText[columnIndex] = true;
      }
      if (isWideTimestamp()) {
        int forms = StoredForm.classifyTimestamp(value);
        if ((forms & ~valueForms.get(columnIndex)) != 0) {
          valueForms.accumulateAndGet(columnIndex, forms, (left, right) -> left | right);
        }
      }
    }
  }
}
