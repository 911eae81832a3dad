package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.Compute;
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

  /** A thread reports its values to the budget whenever it has copied this many bytes. */
  private static final int REPORT_BYTES = 64 << 10;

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

  RowLookup(ReadRow request, Storage storage) {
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
    rows = new RowBudget(request.rowIndexes().length, request.maxBytes());
  }

  ReadRow.Result readRows(Compute compute) {
    List<TableColumn> readColumns =
        columns.stream().map(column -> column.withType(column.type().withSignedZero())).toList();
    long endRowIndex = request.rowIndexes()[request.rowIndexes().length - 1] + 1;
    new ShardPass(request.file(), request.schema().withColumns(readColumns), request.checksum())
        .readBatches(storage, compute, endRowIndex, this::copyRows);
    List<byte[]> readRows = rows.listRows();
    return new ReadRow.Result(
        readRows, Arrays.copyOf(fileRowIndexes, readRows.size()), listTraits());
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
      TableSchema fileSchema = ParquetSchemas.readSchema(storage.openFile(request.file()));
      List<String> names =
          ColumnNames.respellNames(fileSchema.listNames(), request.schema().listNames());
      if (names.contains(name)) {
        stored = fileSchema.withSpellings(names).columns().get(names.indexOf(name));
      }
    }
    return stored.markMissing(request.file().getPath(), /* unionByName= */ true);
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
    List<List<byte @Nullable []>> values = new ArrayList<>(rowCount);
    for (int i = 0; i < rowCount; i++) {
      values.add(new ArrayList<>(request.columnIndexes().length));
    }
    for (int columnIndex : request.columnIndexes()) {
      if (columns.get(columnIndex).hasNestedValues()) {
        values.forEach(row -> row.add(NESTED_VALUE));
        continue;
      }
      ColumnCopier copier = new ColumnCopier(columnIndex, values, start, firstRowIndex);
      batch.readBlocks(columnIndex, BLOCK_ROW_COUNT, copier);
      copier.reportValues();
      if (values.isEmpty()) {
        return;
      }
    }
    List<byte[]> encodedRows = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      // Frees each row's values as it encodes them.
      encodedRows.add(ViolationFile.encodeValues(values.set(i, List.of())));
    }
    rows.setRows(start, encodedRows);
  }

  private int countRowsBefore(long rowIndex) {
    int index = Arrays.binarySearch(request.rowIndexes(), rowIndex);
    return index < 0 ? ~index : index;
  }

  /** Appends one column's value to each requested row of one batch. */
  private final class ColumnCopier implements RowBatch.BlockConsumer {
    private final int columnIndex;
    private final DataType storedType;
    private final boolean hasReturnedType;
    private final List<List<byte @Nullable []>> batchRows;
    private final int firstRequestIndex;

    /** The sizes of the values before {@link #requestIndex} that the budget does not know yet. */
    private final int[] unreportedSizes = new int[BLOCK_ROW_COUNT];

    private int unreportedCount;
    private long unreportedBytes;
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
              .equals(ReadRow.getType(request.schema().columns().get(columnIndex)));
      batchRows = values;
      this.firstRequestIndex = firstRequestIndex;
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
      while (requestIndex - firstRequestIndex < batchRows.size()
          && request.rowIndexes()[requestIndex] < blockRowIndex + rowCount) {
        int row = (int) (request.rowIndexes()[requestIndex] - blockRowIndex);
        byte[] stored = RawValues.copyValue(values, indexes == null ? row : indexes[row]);
        byte[] value = stored == null ? null : convertValue(stored);
        batchRows.get(requestIndex++ - firstRequestIndex).add(value);
        int sizeBytes = Integer.BYTES + (value == null ? 0 : value.length);
        unreportedSizes[unreportedCount++] = sizeBytes;
        unreportedBytes += sizeBytes;
        if (unreportedBytes >= REPORT_BYTES || unreportedCount == unreportedSizes.length) {
          reportValues();
        }
      }
      blockRowIndex += rowCount;
    }

    /** Removes the batch's rows that the budget has dropped. */
    void reportValues() {
      int endIndex =
          rows.addValues(requestIndex - unreportedCount, unreportedSizes, unreportedCount);
      unreportedCount = 0;
      unreportedBytes = 0;
      batchRows
          .subList(Math.clamp(endIndex - firstRequestIndex, 0, batchRows.size()), batchRows.size())
          .clear();
    }

    private byte[] convertValue(byte[] value) {
      if (storedType.kind() == DataType.Kind.TEXT && !RawValues.isUtf8(value)) {
        hasMalformedText[columnIndex] = true;
      }
      if (storedType.kind() == DataType.Kind.WIDE_TIMESTAMP
          || storedType.kind() == DataType.Kind.WIDE_TIMESTAMP_UTC) {
        int forms = StoredForm.classifyTimestamp(value);
        if ((forms & ~valueForms.get(columnIndex)) != 0) {
          valueForms.accumulateAndGet(columnIndex, forms, (left, right) -> left | right);
        }
      }
      return hasReturnedType
          ? value
          : RawValues.formatValue(storedType, value).getBytes(StandardCharsets.UTF_8);
    }
  }
}
