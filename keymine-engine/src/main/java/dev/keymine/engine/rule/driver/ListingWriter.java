package dev.keymine.engine.rule.driver;

import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.result.RemovalTarget;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.BigEndian;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the values of the selected rows of a listing, and writes its {@link ViolationFile}. */
final class ListingWriter {
  /** No more sorters, pages and batches than this are in memory at once. */
  static final int MEMORY_SHARE_COUNT = 6;

  /** A lower limit means that the disk is full, and not that the listing is too large. */
  private static final long MIN_LISTING_LIMIT_BYTES = 1 << 20;

  /** A sorted record is a {@link ListedRow}, its number in its file, its notes and its values. */
  private static final int VALUES_OFFSET = ListedRow.SIZE_BYTES + Long.BYTES;

  private static final int OUTPUT_BUFFER_BYTES = 128 << 10;

  private final ClusterSession session;
  private final TableSchema schema;
  private final ListingOptions listing;
  private final RuleJob.RowOutput output;
  private final List<String> noteColumns;
  private final int[] columnIndexes;
  private final long shareBytes;

  /** The stored size of a row without its values, at the mean length of a shard id. */
  private final long rowHeaderBytes;

  /** Selects the rows of a listing. */
  interface RowSource {
    /**
     * Passes on each row as a {@link ListedRow} that is followed by the encoded values of its note
     * columns, and returns the counts.
     */
    Tally selectRows(Consumer<byte[]> consumer);
  }

  /** {@code noteColumns} are text columns that precede those of the table. */
  ListingWriter(
      ClusterSession session, RuleJob.RowOutput output, long shareBytes, List<String> noteColumns) {
    this.session = session;
    this.output = output;
    this.shareBytes = shareBytes;
    this.noteColumns = noteColumns;
    schema = session.snapshot.schema();
    listing = Objects.requireNonNull(session.options.task()).listing();
    DatabaseSource database = session.snapshot.source().database();
    // The primary key locates a row in its database.
    IntStream keyIndexes =
        database == null
            ? IntStream.empty()
            : database.primaryKey().stream().mapToInt(schema.listNames()::indexOf);
    columnIndexes =
        IntStream.concat(keyIndexes, Arrays.stream(session.options.matchColumns(schema)))
            .distinct()
            .sorted()
            .filter(i -> !schema.columns().get(i).hasNestedValues())
            .toArray();
    rowHeaderBytes =
        ListedRow.SIZE_BYTES
            + Integer.BYTES
            + (long)
                session.snapshot.shards().stream()
                    .mapToInt(shard -> shard.id().length())
                    .average()
                    .orElse(0);
  }

  /**
   * Writes nothing until every row has been read, so a fault before that can be retried.
   *
   * @param countSelectedRows returns the rows that the condition selects, once {@code source} has
   *     run
   */
  RuleReport.Violations writeListing(RowSource source, LongSupplier countSelectedRows) {
    try (ExternalSorter rows = ExternalSorter.create(session, shareBytes)) {
      ViolationFile.Header header;
      try (ValueJoiner joiner = new ValueJoiner(session, columnIndexes, shareBytes)) {
        Tally tally =
            selectFirstRows(
                source,
                record -> joiner.addRecord(ListedRow.decodeRecord(record).position(), record));
        AtomicLong sizeBytes = new AtomicLong();
        joiner.joinValues((record, rowNumber, values, start, length) -> {
          int noteBytes = record.length - ListedRow.SIZE_BYTES;
          checkSize(sizeBytes.addAndGet(rowHeaderBytes + noteBytes + length), tally);
          byte[] prefix = Arrays.copyOf(record, VALUES_OFFSET + noteBytes);
          BigEndian.setLong(prefix, ListedRow.SIZE_BYTES, rowNumber);
          System.arraycopy(record, ListedRow.SIZE_BYTES, prefix, VALUES_OFFSET, noteBytes);
          rows.addRecord(prefix, values, start, length);
        });
        header = createHeader(tally, joiner.findTraits(), countSelectedRows.getAsLong());
      }
      checkRowCount(rows, header.rowCount());
      writeFile(header, rows);
      return new RuleReport.Violations(header);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the rows within the listing's limit, and returns the counts of all. */
  private Tally selectFirstRows(RowSource source, Consumer<byte[]> consumer) {
    if (listing.rowLimit() == 0) {
      return source.selectRows(consumer);
    }
    try (ExternalSorter rows = ExternalSorter.create(session, shareBytes)) {
      Tally tally = source.selectRows(rows::addRecord);
      Iterator<byte[]> sorted = rows.iterator();
      for (long i = 0; i < listing.applyLimit(rows.getRecordCount()); i++) {
        consumer.accept(sorted.next());
      }
      return tally;
    }
  }

  static void checkRowCount(ExternalSorter rows, long expectedCount) {
    if (rows.getRecordCount() != expectedCount) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The shards have %d rows to list, but the reducers counted %d"
              .formatted(rows.getRecordCount(), expectedCount));
    }
  }

  private long countListableRows(Tally tally) {
    return listing.minorityOnly() ? tally.removalRowCount() : tally.violatingRowCount();
  }

  /** Throws if the rows of {@code tally} cannot fit the listing, whatever their values. */
  void checkMinSize(Tally tally) {
    long minRowBytes = rowHeaderBytes + (long) Integer.BYTES * columnIndexes.length;
    checkSize(listing.applyLimit(countListableRows(tally)) * minRowBytes, tally);
  }

  private void checkSize(long sizeBytes, Tally tally) {
    long maxBytes = output.sizeLimit().applyAsLong(sizeBytes);
    if (sizeBytes > maxBytes) {
      throw new KeymineException(
          maxBytes < MIN_LISTING_LIMIT_BYTES ? ErrorCode.DISK_FULL : ErrorCode.LIMIT_EXCEEDED,
          "The %d rows would exceed the limit of %d MiB for a stored listing, which follows the worker's free disk space; list fewer rows or columns with --minority-only, --limit or --columns"
              .formatted(listing.applyLimit(countListableRows(tally)), maxBytes >> 20));
    }
  }

  private ViolationFile.Header createHeader(
      Tally tally, List<ViolationFile.Traits> traits, long selectedRowCount) {
    long rowCount = listing.applyLimit(countListableRows(tally));
    List<TableColumn> columns =
        Arrays.stream(columnIndexes).mapToObj(schema.columns()::get).toList();
    return new ViolationFile.Header(
        tally.violatingGroupCount(),
        tally.removalRowCount(),
        rowCount,
        countListableRows(tally) - rowCount,
        selectedRowCount,
        prependNotes(noteColumns, renameColumns(columns.stream().map(TableColumn::name).toList())),
        prependNotes(
            Collections.nCopies(noteColumns.size(), DataType.TEXT.toString()),
            columns.stream().map(column -> ReadRow.getType(column).toString()).toList()),
        prependNotes(Collections.nCopies(noteColumns.size(), ViolationFile.Traits.NONE), traits),
        Arrays.stream(session.options.matchColumns(schema))
            .mapToObj(schema.columns()::get)
            .filter(TableColumn::hasNestedValues)
            .map(TableColumn::name)
            .toList(),
        schema.findAmbiguousStructs());
  }

  private @Nullable RemovalTarget findRemovalTarget() {
    DatabaseSource database = session.snapshot.source().database();
    Rule rule = Objects.requireNonNull(session.options.task()).listedRule();
    boolean listsTwins =
        rule != null
            && rule.rhs() == null
            && rule.references() == null
            && !listing.listsNulls()
            && !listing.minorityOnly();
    return database != null
            && !database.primaryKey().isEmpty()
            && listsTwins
            && columnIndexes.length == schema.columns().size()
        ? RemovalTarget.ofSource(session.snapshot.source(), database)
        : null;
  }

  private void writeFile(ViolationFile.Header header, ExternalSorter rows) throws IOException {
    RowOrder order = new RowOrder(session.snapshot);
    List<byte[]> fileNames =
        session.snapshot.shards().stream()
            .map(shard -> RowReader.getFileName(shard).getBytes(StandardCharsets.UTF_8))
            .toList();
    RecordWriter file = new RecordWriter(output.stream(), OUTPUT_BUFFER_BYTES);
    ViolationFile.writeHeader(header, findRemovalTarget(), new DataOutputStream(file));
    long groupNumber = 0;
    long groupPosition = -1;
    for (byte[] record : rows) {
      ListedRow row = ListedRow.decodeRecord(record);
      groupNumber += row.groupPosition() == groupPosition ? 0 : 1;
      groupPosition = row.groupPosition();
      byte[] fileName = fileNames.get(order.findRow(row.position()).shardIndex());
      file.writeLong(groupNumber);
      file.writeInt(fileName.length);
      file.write(fileName);
      file.writeLong(BigEndian.getLong(record, ListedRow.SIZE_BYTES));
      file.write(row.keep() ? 1 : 0);
      file.write(record, VALUES_OFFSET, record.length - VALUES_OFFSET);
    }
    file.flush();
  }

  /** A table column with the name of a note gets leading underscores, as one named _row does. */
  private List<String> renameColumns(List<String> names) {
    List<String> renamed = new ArrayList<>();
    for (String name : names) {
      String newName = name;
      if (noteColumns.stream().anyMatch(name::equalsIgnoreCase)) {
        while (Stream.concat(names.stream(), renamed.stream())
            .anyMatch(newName::equalsIgnoreCase)) {
          newName = "_" + newName;
        }
      }
      renamed.add(newName);
    }
    return renamed;
  }

  private static <T> List<T> prependNotes(List<T> notes, List<T> columns) {
    return Stream.concat(notes.stream(), columns.stream()).toList();
  }
}
