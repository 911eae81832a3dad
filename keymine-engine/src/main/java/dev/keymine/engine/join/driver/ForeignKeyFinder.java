package dev.keymine.engine.join.driver;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds every inclusion of a column in another, and of a tuple of columns in a given composite key.
 * An inclusion has at least one matched row, and at most {@code maxError} orphan rows.
 */
public final class ForeignKeyFinder {
  /** The most tuples of one pass over the files, whose records share the workers' disks. */
  private static final int BATCH_CANDIDATE_COUNT = 64;

  /** The heap that an inclusion takes until its report is written as JSON. */
  private static final int INCLUSION_BYTES = 1500;

  private static final long MAX_INCLUSION_COUNT =
      MemoryBudget.ofHeap().getBytes(Use.INCLUSIONS) / INCLUSION_BYTES;

  private final ClusterSession session;
  private final ForeignKeySearch search;
  private final ErrorLimit maxError;
  private final List<String> tableNames;
  private final List<Snapshot> tables;

  private record TuplePair(List<SearchedColumn> columns, List<SearchedColumn> referencedColumns) {
    JoinKey createKey(List<SearchedColumn> side) {
      return new JoinKey(
          side.getFirst().tableIndex(),
          side.stream().map(SearchedColumn::columnIndex).toList(),
          IntStream.range(0, side.size())
              .mapToObj(i ->
                  Objects.requireNonNull(columns.get(i).findCommonDomain(referencedColumns.get(i))))
              .toList(),
          null,
          JoinKey.InvalidText.KEEP);
    }
  }

  public ForeignKeyFinder(
      ClusterSession session,
      JobSnapshots snapshots,
      ForeignKeySearch search,
      ErrorLimit maxError) {
    this.session = session;
    this.search = search;
    this.maxError = maxError;
    List<ForeignKeySearch.Table> named = search.listTables(snapshots.own().name());
    tableNames = named.stream().map(ForeignKeySearch.Table::name).toList();
    tables = named.stream().map(table -> snapshots.getSnapshot(table.snapshot())).toList();
  }

  public ForeignKeyReport findInclusions() {
    try (MemoryAccount memory = new MemoryAccount(session.context.getMemory(session.tag))) {
      return findInclusions(new ColumnOverlaps(session, tables, memory));
    }
  }

  private ForeignKeyReport findInclusions(ColumnOverlaps overlaps) {
    List<Overlap> inclusions = new ArrayList<>();
    for (SearchedColumn referenced : overlaps.streamColumns().toList()) {
      for (int table = 0; table < tables.size(); table++) {
        overlaps.listOverlaps(table, referenced).stream()
            .filter(this::isInclusion)
            .forEach(inclusions::add);
        checkInclusionCount(inclusions.size());
      }
    }
    countUnreadableText(overlaps, inclusions);
    List<ForeignKeyReport.Key> keys = new ArrayList<>();
    List<TuplePair> candidates = new ArrayList<>();
    for (ForeignKeySearch.Key key : search.keys().stream().distinct().toList()) {
      keys.add(
          new ForeignKeyReport.Key(
              key.table(), key.columns(), addCandidates(overlaps, key, candidates)));
    }
    session.statistics.countCandidates(candidates.size());
    for (List<TuplePair> batch :
        candidates.stream().gather(Gatherers.windowFixed(BATCH_CANDIDATE_COUNT)).toList()) {
      countTuples(batch).stream().filter(this::isInclusion).forEach(inclusions::add);
      checkInclusionCount(inclusions.size());
    }
    List<Map<String, String>> columnTypes = listColumnTypes(overlaps, inclusions);
    return new ForeignKeyReport(
        maxError.text(),
        IntStream.range(0, tables.size())
            .mapToObj(table -> describeTable(overlaps, table, columnTypes.get(table)))
            .toList(),
        keys,
        new InclusionRanker(tableNames, overlaps).rankInclusions(inclusions));
  }

  /**
   * Returns, by table, the types under which a check gives the counts of {@code inclusions}. It
   * takes unreadable text for an orphan, as this search does, only under the type {@code text}.
   */
  private List<Map<String, String>> listColumnTypes(
      ColumnOverlaps overlaps, List<Overlap> inclusions) {
    List<Map<String, String>> types = new ArrayList<>();
    tables.forEach(table -> types.add(new TreeMap<>(table.schema().columnTypes())));
    BiConsumer<SearchedColumn, SearchedColumn> declareText =
        (column, other) -> {
          if (!column.compared().isDeclared() && overlaps.hasUnreadableText(column, other)) {
            types.get(column.tableIndex()).put(column.name(), "text");
          }
        };
    for (Overlap inclusion : inclusions) {
      for (int i = 0; i < inclusion.columns().size(); i++) {
        declareText.accept(inclusion.columns().get(i), inclusion.referencedColumns().get(i));
        declareText.accept(inclusion.referencedColumns().get(i), inclusion.columns().get(i));
      }
    }
    return types;
  }

  /** Counts the referenced columns again whose counts lack text that their domain cannot read. */
  private void countUnreadableText(ColumnOverlaps overlaps, List<Overlap> inclusions) {
    Map<JoinKey, List<Integer>> indexesByKey = new LinkedHashMap<>();
    for (int i = 0; i < inclusions.size(); i++) {
      Overlap overlap = inclusions.get(i);
      List<SearchedColumn> referenced = overlap.referencedColumns();
      if (overlap.referencedCounts().rowCount()
          < overlaps.getCounts(referenced.getFirst()).rowCount()) {
        JoinKey key = new TuplePair(overlap.columns(), referenced).createKey(referenced);
        indexesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(i);
      }
    }
    for (List<JoinKey> batch :
        indexesByKey.keySet().stream()
            .gather(Gatherers.windowFixed(BATCH_CANDIDATE_COUNT))
            .toList()) {
      List<CountOverlaps.KeyCounts> counts = countKeys(batch);
      for (int i = 0; i < batch.size(); i++) {
        for (int index : Objects.requireNonNull(indexesByKey.get(batch.get(i)))) {
          inclusions.set(index, inclusions.get(index).withReferencedCounts(counts.get(i)));
        }
      }
    }
  }

  private List<CountOverlaps.KeyCounts> countKeys(List<JoinKey> keys) {
    try (MemoryAccount memory = new MemoryAccount(session.context.getMemory(session.tag))) {
      return OverlapCollector.countOverlaps(session, tables, keys, memory);
    }
  }

  private static void checkInclusionCount(int count) {
    if (count > MAX_INCLUSION_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The tables have more than the %d inclusions that fit a heap of %d MiB, as columns of flags or small codes all include each other; search fewer tables together, or use a larger heap"
              .formatted(MAX_INCLUSION_COUNT, MemoryBudget.ofHeap().totalBytes() >> 20));
    }
  }

  private boolean isInclusion(Overlap overlap) {
    return overlap.countOrphanRows() <= maxError.resolveRowCount(overlap.counts().rowCount())
        && !overlap.columns().equals(overlap.referencedColumns());
  }

  /** Returns false, and adds none, if the candidates are too many. */
  private boolean addCandidates(
      ColumnOverlaps overlaps, ForeignKeySearch.Key key, List<TuplePair> candidates) {
    List<SearchedColumn> tableColumns =
        overlaps.columnsByTable.get(tableNames.indexOf(key.table()));
    List<SearchedColumn> keyColumns =
        key.columns().stream()
            .flatMap(name -> tableColumns.stream().filter(column -> column.name().equals(name)))
            .toList();
    List<List<SearchedColumn>> tuples = new ArrayList<>();
    for (int table = 0; table < tables.size(); table++) {
      Futures.throwIfInterrupted();
      int tableIndex = table;
      List<List<SearchedColumn>> found =
          TupleCandidates.listTuples(
              keyColumns.stream().map(column -> overlaps.listOverlaps(tableIndex, column)).toList(),
              tables.get(table).countRows(),
              maxError);
      if (found == null || tuples.size() + found.size() > TupleCandidates.MAX_CANDIDATE_COUNT) {
        return false;
      }
      tuples.addAll(found);
    }
    tuples.remove(keyColumns);
    tuples.forEach(tuple -> candidates.add(new TuplePair(tuple, keyColumns)));
    return true;
  }

  private List<Overlap> countTuples(List<TuplePair> pairs) {
    List<JoinKey> keys =
        pairs.stream()
            .flatMap(pair ->
                Stream.of(pair.createKey(pair.columns), pair.createKey(pair.referencedColumns)))
            .distinct()
            .toList();
    List<CountOverlaps.KeyCounts> counts = countKeys(keys);
    List<Overlap> overlaps = new ArrayList<>();
    for (TuplePair pair : pairs) {
      CountOverlaps.KeyCounts own = counts.get(keys.indexOf(pair.createKey(pair.columns)));
      int referencedKey = keys.indexOf(pair.createKey(pair.referencedColumns));
      if (own.getMatchedRowCount(referencedKey) > 0) {
        overlaps.add(
            new Overlap(
                pair.columns,
                pair.referencedColumns,
                own,
                counts.get(referencedKey),
                own.getMatchedRowCount(referencedKey),
                own.matchedValueCounts()[referencedKey]));
      }
    }
    return overlaps;
  }

  private ForeignKeyReport.Table describeTable(
      ColumnOverlaps overlaps, int tableIndex, Map<String, String> columnTypes) {
    Snapshot table = tables.get(tableIndex);
    List<String> omittedNames = new ArrayList<>(table.schema().listNames());
    overlaps.columnsByTable.get(tableIndex).forEach(column -> omittedNames.remove(column.name()));
    return new ForeignKeyReport.Table(
        tableNames.get(tableIndex),
        table.name(),
        table.countRows(),
        omittedNames,
        listStructFields(table),
        columnTypes);
  }

  private List<ForeignKeyReport.StructField> listStructFields(Snapshot table) {
    List<String> names = table.schema().listNames();
    if (table.schema().format() != TableSchema.Format.PARQUET
        || table.countRows() == 0
        || names.stream().noneMatch(name -> name.contains("."))) {
      return List.of();
    }
    List<ColumnShape> shapes = table.columnShapes();
    return IntStream.range(0, names.size())
        .mapToObj(i -> new ForeignKeyReport.StructField(names.get(i), shapes.get(i).fieldPath()))
        .filter(field -> !field.path().isEmpty())
        .toList();
  }
}
