package dev.keymine.engine.rule.driver;

import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.api.result.RemovalTarget;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.driver.TableJoiner;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.scope.RowScope;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.storage.expression.RowOrdering;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows that violate one rule. It finds the violating groups, then the positions of their
 * rows, chooses the rows to keep, and only then reads the values of the listed rows. Every step
 * sorts through disk, so the driver's memory limits no listing.
 */
final class ViolationLister {
  /** A lower limit means that the disk is full, and not that the listing is too large. */
  private static final long MIN_LISTING_LIMIT_BYTES = 1 << 20;

  /** No more sorters, pages and batches than this are in memory at once. */
  private static final int MEMORY_SHARE_COUNT = 6;

  /** A first count returns this many groups, which is often all of them. */
  private static final int FIRST_GROUP_LIMIT = 1024;

  private static final int GROUP_OVERHEAD_BYTES = 112;

  private final ClusterSession session;
  private final TableSchema schema;
  private final Rule rule;
  private final ListingOptions listing;
  private final RulePlan plan;
  private final ForeignKeyChecker foreignKeys;
  private final RuleJob.RowOutput output;
  private final int[] columnIndexes;
  private final long shareBytes;

  /** The stored size of a row without its values, at the mean length of a shard id. */
  private final long rowHeaderBytes;

  /** The rows that the rule's condition selects, once {@link #selectRows} has run. */
  private long selectedRowCount;

  ViolationLister(
      ClusterSession session,
      RuleSettings.NullMode defaultNulls,
      long memoryBytes,
      RuleJob.RowOutput output,
      ForeignKeyChecker foreignKeys) {
    this.foreignKeys = foreignKeys;
    this.session = session;
    this.output = output;
    schema = session.snapshot.schema();
    RuleTask task = Objects.requireNonNull(session.options.task());
    rule = Objects.requireNonNull(task.listedRule()).withDefaultNulls(defaultNulls);
    listing = task.listing();
    plan =
        listing.listsNulls()
            ? new RulePlan(session, List.of(), List.of(rule))
            : new RulePlan(
                session, rule.references() == null ? List.of(rule) : List.of(), List.of());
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
    shareBytes = memoryBytes / MEMORY_SHARE_COUNT;
    rowHeaderBytes =
        ListedRow.SIZE_BYTES
            + Integer.BYTES
            + (long)
                session.snapshot.shards().stream()
                    .mapToInt(shard -> shard.id().length())
                    .average()
                    .orElse(0);
  }

  /** Writes nothing until every row has been read, so a fault before that can be retried. */
  RuleReport.Violations writeViolations() {
    try (ExternalSorter rows = createSorter()) {
      ViolationFile.Header header;
      try (ValueJoiner joiner = new ValueJoiner(session, columnIndexes, shareBytes)) {
        Tally tally = selectFirstRows(row -> joiner.addRecord(row.position(), row.encodeRecord()));
        AtomicLong sizeBytes = new AtomicLong();
        joiner.joinValues((record, rowNumber, values) -> {
          checkSize(sizeBytes.addAndGet(rowHeaderBytes + values.length), tally);
          rows.addRecord(
              ListedRow.decodeRecord(record)
                  .encodeRecord(
                      ByteBuffer.allocate(Long.BYTES + values.length)
                          .putLong(rowNumber)
                          .put(values)
                          .array()));
        });
        header = createHeader(tally, joiner.findTraits());
      }

      checkRowCount(rows, header.rowCount());
      writeFile(header, rows);
      return new RuleReport.Violations(header);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the rows within the listing's limit, and returns the counts of all. */
  private Tally selectFirstRows(Consumer<ListedRow> consumer) {
    if (listing.rowLimit() == 0) {
      return selectRows(consumer);
    }
    try (ExternalSorter rows = createSorter()) {
      Tally tally = selectRows(row -> rows.addRecord(row.encodeRecord()));
      Iterator<byte[]> sorted = rows.iterator();
      for (long i = 0; i < listing.applyLimit(rows.getRecordCount()); i++) {
        consumer.accept(ListedRow.decodeRecord(sorted.next()));
      }
      return tally;
    }
  }

  private Tally selectRows(Consumer<ListedRow> consumer) {
    if (rule.references() != null) {
      TableJoiner.OrphanCounts counts =
          foreignKeys.selectOrphans(rule, listing, shareBytes, this::checkMinSize, consumer);
      selectedRowCount = counts.selectedRowCount();
      return ForeignKeyChecker.createTally(counts.orphanRowCount());
    }
    selectedRowCount = plan.countSelectedRows(rule);
    if (listing.listsNulls()) {
      // The rows with a NULL are one group, of which none is kept.
      Tally tally =
          Tally.ofGroup(
              new CountViolations.Group(
                  new long[] {RowScope.INCLUDED_CODE},
                  plan.countNullRows(rule),
                  0,
                  new long[0],
                  new long[0]));
      return selectGroupRows(
          new Candidate(plan.findNullScopeColumn(rule), new int[] {Candidate.KEY}),
          tally,
          1,
          _ -> tally.groups(),
          consumer);
    }
    if (session.rowCount <= 1) {
      return Tally.EMPTY;
    }
    Candidate item = plan.resolveRule(rule);
    RuleCounter counter =
        new RuleCounter(session, item.listColumns(), shareBytes * MEMORY_SHARE_COUNT);
    long groupCapacity =
        Math.max(
            1, shareBytes / (GROUP_OVERHEAD_BYTES + 2L * Long.BYTES * item.listColumns().length));
    // A violating group has at least two rows.
    int groupLimit =
        session.rowCount / 2 <= groupCapacity
            ? Integer.MAX_VALUE
            : (int) Math.min(groupCapacity, FIRST_GROUP_LIMIT);
    Tally tally = counter.countViolations(List.of(item), groupLimit).getFirst().getFirst();
    if (tally.groups().size() == tally.violatingGroupCount()) {
      return selectGroupRows(item, tally, 1, _ -> tally.groups(), consumer);
    }
    int partCount = Math.toIntExact(Math.ceilDiv(tally.violatingGroupCount(), groupCapacity));
    session.statistics.addCount("later_group_parts", partCount - 1);
    return selectGroupRows(
        item, tally, partCount, part -> counter.listGroups(item, part, partCount), consumer);
  }

  /**
   * Selects the rows of the groups of all parts, and returns {@code tally} with the count of those
   * that are not kept.
   */
  private Tally selectGroupRows(
      Candidate item,
      Tally tally,
      int partCount,
      IntFunction<List<CountViolations.Group>> listGroups,
      Consumer<ListedRow> consumer) {
    checkMinSize(tally);
    GroupRowCollector collector = new GroupRowCollector(session, item, listing, shareBytes);
    try (ExternalSorter groupRows = createSorter()) {
      sortGroupRows(
          sink -> {
            for (int part = 0; part < partCount; part++) {
              List<CountViolations.Group> groups = listGroups.apply(part);
              if (listing.refusesNullKeys()) {
                groups.forEach(group -> refuseNullKey(item, group));
              }
              collector.collectRows(groups, sink);
            }
          },
          groupRows);
      if (listing.keepBy() != null) {
        checkRowCount(groupRows, tally.violatingRowCount());
      }
      long removalCount = new KeepSelector(item, listing, groupRows).selectRows(consumer);
      // Only an ordering can keep a less frequent RHS, and only with one is every row collected.
      return new Tally(
          tally.violatingGroupCount(),
          listing.keepBy() == null ? tally.removalRowCount() : removalCount,
          tally.violatingRowCount(),
          0,
          List.of());
    }
  }

  /**
   * Adds the rows of {@code source} to {@code sorter}, each with its sort key if there is an
   * ordering.
   */
  private void sortGroupRows(Consumer<Consumer<GroupRow>> source, ExternalSorter sorter) {
    if (listing.keepBy() == null) {
      source.accept(row -> sorter.addRecord(row.encodeRecord()));
      return;
    }
    RowOrdering ordering = new RowOrdering(listing.keepBy(), schema);
    int[] orderingColumns = ordering.listColumnIndexes();
    try (ValueJoiner joiner = new ValueJoiner(session, orderingColumns, shareBytes)) {
      source.accept(row -> joiner.addRecord(row.position(), row.encodeRecord()));
      joiner.joinValues((record, _, values) -> {
        byte[] sortKey =
            ordering.createSortKey(ViolationFile.decodeValues(values, orderingColumns.length));
        sorter.addRecord(GroupRow.decodeRecord(record).withSortKey(sortKey).encodeRecord());
      });
    }
  }

  /**
   * Rows that only lack a value are often different entities, which must not be marked for removal
   * by default.
   */
  private void refuseNullKey(Candidate item, CountViolations.Group group) {
    for (int i = 0; i < item.lhs().length; i++) {
      if (group.lhsCodes()[i] == CodeSource.NULL_CODE) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "%d rows with a NULL in '%s' are a violating group only if NULL equals NULL; pass --nulls skip or distinct to leave such rows out, or --nulls equal to list them"
                .formatted(group.rowCount(), schema.listNames().get(item.lhs()[i])));
      }
    }
  }

  private static void checkRowCount(ExternalSorter rows, long expectedCount) {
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

  private void checkMinSize(Tally tally) {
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

  private ViolationFile.Header createHeader(Tally tally, List<ViolationFile.Traits> traits) {
    long rowCount = listing.applyLimit(countListableRows(tally));
    List<TableColumn> columns =
        Arrays.stream(columnIndexes).mapToObj(schema.columns()::get).toList();
    return new ViolationFile.Header(
        tally.violatingGroupCount(),
        tally.removalRowCount(),
        rowCount,
        countListableRows(tally) - rowCount,
        selectedRowCount,
        columns.stream().map(TableColumn::name).toList(),
        columns.stream().map(column -> ReadRow.getType(column).toString()).toList(),
        traits,
        Arrays.stream(session.options.matchColumns(schema))
            .mapToObj(schema.columns()::get)
            .filter(TableColumn::hasNestedValues)
            .map(TableColumn::name)
            .toList(),
        schema.findAmbiguousStructs());
  }

  private @Nullable RemovalTarget findRemovalTarget() {
    DatabaseSource database = session.snapshot.source().database();
    boolean listsTwins =
        rule.rhs() == null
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
    DataOutputStream file =
        new DataOutputStream(new BufferedOutputStream(output.stream(), 1 << 16));
    ViolationFile.writeHeader(header, findRemovalTarget(), file);
    long groupNumber = 0;
    for (byte[] record : rows) {
      ListedRow row = ListedRow.decodeRecord(record);
      groupNumber += row.position() == row.groupPosition() ? 1 : 0;
      FindRows.RowId id = order.findRow(row.position());
      ViolationFile.startRow(
          groupNumber,
          RowReader.getFileName(session.snapshot.shards().get(id.shardIndex())),
          ByteBuffer.wrap(record).getLong(ListedRow.SIZE_BYTES),
          row.keep(),
          file);
      int valuesOffset = ListedRow.SIZE_BYTES + Long.BYTES;
      file.write(record, valuesOffset, record.length - valuesOffset);
    }
    file.flush();
  }

  private ExternalSorter createSorter() {
    return new ExternalSorter(session.context.disk(), shareBytes);
  }
}
