package dev.keymine.engine.join.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.spi.Collation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The common values of every pair of columns of some tables, from one shuffle of all columns. */
final class ColumnOverlaps {
  /** By table, the columns whose values can be compared. */
  final List<List<SearchedColumn>> columnsByTable = new ArrayList<>();

  private final List<CountOverlaps.KeyCounts> counts;

  ColumnOverlaps(ClusterSession session, List<Snapshot> tables, MemoryAccount memory) {
    for (Snapshot table : tables) {
      List<SearchedColumn> columns = new ArrayList<>();
      for (int index = 0; index < table.schema().columns().size(); index++) {
        TableColumn column = table.schema().columns().get(index).markScanned();
        Collation collation = table.schema().findCollation(column.name());
        if (column.unsupportedReason() == null
            && (collation == null || collation.hasFoldedKeys())) {
          columns.add(
              new SearchedColumn(
                  columnsByTable.size(),
                  index,
                  column.name(),
                  ComparedColumn.ofJoinColumn(table.schema(), index),
                  new EnumMap<>(ValueDomain.class)));
        }
      }
      columnsByTable.add(columns);
    }
    List<SearchedColumn> allColumns = streamColumns().toList();
    List<JoinKey> keys = new ArrayList<>();
    for (SearchedColumn column : allColumns) {
      for (SearchedColumn other : allColumns) {
        ValueDomain domain = column.findCommonDomain(other);
        if (domain != null && column.keyIndexes().putIfAbsent(domain, keys.size()) == null) {
          keys.add(
              new JoinKey(
                  column.tableIndex(),
                  List.of(column.columnIndex()),
                  List.of(domain),
                  null,
                  JoinKey.InvalidText.OMIT));
        }
      }
    }
    counts = OverlapCollector.countOverlaps(session, tables, keys, memory);
  }

  Stream<SearchedColumn> streamColumns() {
    return columnsByTable.stream().flatMap(List::stream);
  }

  CountOverlaps.KeyCounts getCounts(SearchedColumn column) {
    return counts.get(column.getOwnKeyIndex());
  }

  /**
   * Returns whether {@code column} has text that is no value in its comparison with {@code other}.
   */
  boolean hasUnreadableText(SearchedColumn column, SearchedColumn other) {
    int keyIndex = column.getKeyIndex(Objects.requireNonNull(column.findCommonDomain(other)));
    return counts.get(keyIndex).rowCount() < getCounts(column).rowCount();
  }

  /**
   * Returns the overlaps with {@code referenced} of the columns of a table that share a value with
   * it. Its counts are those of the domain of the match, without the text that this cannot read.
   */
  List<Overlap> listOverlaps(int tableIndex, SearchedColumn referenced) {
    List<Overlap> overlaps = new ArrayList<>();
    for (SearchedColumn column : columnsByTable.get(tableIndex)) {
      ValueDomain domain = column.findCommonDomain(referenced);
      if (domain == null) {
        continue;
      }
      CountOverlaps.KeyCounts converted = counts.get(column.getKeyIndex(domain));
      int referencedKey = referenced.getKeyIndex(domain);
      boolean isItself = column.getKeyIndex(domain) == referencedKey;
      long matchedCount =
          isItself ? converted.rowCount() : converted.getMatchedRowCount(referencedKey);
      if (matchedCount > 0) {
        overlaps.add(
            new Overlap(
                List.of(column),
                List.of(referenced),
                getCounts(column),
                counts.get(referencedKey),
                matchedCount,
                isItself ? converted.valueCount() : converted.matchedValueCounts()[referencedKey]));
      }
    }
    return overlaps;
  }
}
