package dev.keymine.report.rank;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemSet;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A lossless split of a table. Each step moves columns that an LHS determines from the main table
 * to a new one with that LHS as its key (Heath's theorem).
 *
 * @param tables in the order of extraction; joining them in reverse order restores the table
 * @param primaryKey the source's, whose columns stay in the main table
 * @param uniqueKeys the further keys of the main table
 * @param accidentalKeys the left-hand sides that would have been extracted if they were real
 */
public record Decomposition(
    List<Table> tables,
    BitSet mainColumns,
    Optional<List<String>> primaryKey,
    List<BitSet> uniqueKeys,
    List<BitSet> accidentalKeys) {

  /**
   * An extracted table. {@code columns} includes {@code keyColumns}.
   *
   * @param uniqueColumns those of a source key, for which the main table has the equivalent key
   *     column
   * @param rowCount -1 if it was not counted
   */
  public record Table(BitSet keyColumns, BitSet columns, BitSet uniqueColumns, long rowCount) {}

  /**
   * The user's choices, by column name.
   *
   * @param keptColumns columns that stay in the main table
   * @param extractedKeys the only left-hand sides to extract, in this order; empty for the
   *     top-ranked ones
   */
  public record Choices(List<String> keptColumns, List<List<String>> extractedKeys) {
    public static final Choices NONE = new Choices(List.of(), List.of());

    public boolean isEmpty() {
      return keptColumns.isEmpty() && extractedKeys.isEmpty();
    }
  }

  /**
   * Extracts up to {@code maxTableCount} tables. The most redundant LHS of a level goes first, so a
   * nation is extracted before the customer that refers to it.
   *
   * @param keys of the source, which the constraints of the tables must imply
   */
  public static Decomposition create(
      ResultReader reader, int maxTableCount, Choices choices, List<List<String>> keys) {
    Optional<List<String>> primaryKey = KeyRanker.findPrimaryKey(reader, _ -> true);
    BitSet keptColumns = findColumns(reader, choices.keptColumns);
    primaryKey.ifPresent(key -> keptColumns.or(findColumns(reader, key)));
    while (true) {
      Decomposition result = extractTables(reader, maxTableCount, choices, primaryKey, keptColumns);
      BitSet requiredColumns = new BitSet();
      for (List<String> key : keys) {
        requiredColumns.or(result.addKey(reader, findColumns(reader, key)));
      }
      if (requiredColumns.isEmpty()) {
        primaryKey.ifPresent(key -> result.uniqueKeys.remove(findColumns(reader, key)));
        return result;
      }
      keptColumns.or(requiredColumns);
    }
  }

  /**
   * Adds the constraints that imply {@code key}. Returns its columns that must stay in the main
   * table instead, since no constraint spans two tables.
   */
  private BitSet addKey(ResultReader reader, BitSet key) {
    BitSet mainKey = (BitSet) key.clone();
    BitSet requiredColumns = new BitSet();
    for (int column : key.stream().filter(each -> !mainColumns.get(each)).toArray()) {
      Optional<Table> table =
          tables.stream()
              .filter(each ->
                  each.columns.get(column)
                      && each.keyColumns.cardinality() == 1
                      && each.keyColumns.intersects(mainColumns)
                      && areEquivalent(reader, column, each.keyColumns.nextSetBit(0)))
              .findFirst();
      if (table.isPresent()) {
        table.get().uniqueColumns.set(column);
        mainKey.clear(column);
        mainKey.or(table.get().keyColumns);
      } else {
        requiredColumns.set(column);
      }
    }
    if (!uniqueKeys.contains(mainKey)) {
      uniqueKeys.add(mainKey);
    }
    return requiredColumns;
  }

  private static boolean areEquivalent(ResultReader reader, int first, int second) {
    return reader.getHeader().columnClasses().stream()
        .anyMatch(members ->
            Arrays.stream(members).filter(each -> each == first || each == second).count() == 2);
  }

  private static Decomposition extractTables(
      ResultReader reader,
      int maxTableCount,
      Choices choices,
      Optional<List<String>> primaryKey,
      BitSet keptColumns) {
    Decomposition result =
        new Decomposition(
            new ArrayList<>(), new BitSet(), primaryKey, new ArrayList<>(), new ArrayList<>());
    result.mainColumns.set(0, reader.getHeader().columns().size());
    if (choices.extractedKeys.isEmpty()) {
      result.extractTopRanked(reader, maxTableCount, keptColumns);
    }
    for (List<String> key : choices.extractedKeys) {
      BitSet keyColumns = findColumns(reader, key);
      Table table =
          result.planTable(keyColumns, findDetermined(reader, keyColumns), keptColumns, -1);
      if (!result.isJoinable(reader.getHeader(), keyColumns) || table.columns.equals(keyColumns)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot extract (%s): %s"
                .formatted(
                    Names.formatNames(key),
                    table.columns.equals(keyColumns)
                        ? "it determines no column that can leave the main table"
                        : "a column of it has NULLs, or an earlier table took it"));
      }
      result.addTable(table);
    }
    return result;
  }

  private void extractTopRanked(ResultReader reader, int maxTableCount, BitSet keptColumns) {
    for (EntitySelector.Entity entity :
        EntitySelector.selectEntities(reader, maxTableCount, keptColumns)) {
      LhsStatistics statistics = entity.statistics();
      if (entity.accidental()) {
        accidentalKeys.add(entity.keyColumns());
      } else {
        addTable(
            planTable(
                entity.keyColumns(),
                entity.movedColumns(),
                keptColumns,
                statistics.exact() ? statistics.distinctCount() : -1));
      }
    }
  }

  private Table planTable(BitSet keyColumns, BitSet determined, BitSet keptColumns, long rowCount) {
    BitSet columns = (BitSet) determined.clone();
    columns.and(mainColumns);
    columns.andNot(keptColumns);
    columns.or(keyColumns);
    return new Table(keyColumns, columns, new BitSet(), rowCount);
  }

  private void addTable(Table table) {
    tables.add(table);
    mainColumns.andNot(table.columns);
    mainColumns.or(table.keyColumns);
  }

  /** A join drops the rows whose key is NULL. */
  private boolean isJoinable(ProfileResult header, BitSet keyColumns) {
    return !keyColumns.isEmpty()
        && keyColumns.stream()
            .allMatch(i -> mainColumns.get(i) && header.columns().get(i).nullCount() == 0);
  }

  /** Returns the non-constant columns that the result proves {@code keyColumns} to determine. */
  private static BitSet findDetermined(ResultReader reader, BitSet keyColumns) {
    ItemSet items = reader.selectItems(ItemFilter.limitLevel(null, keyColumns.cardinality()));
    int[] classIndexes = items.indexClassesByColumn();
    ColumnSet lhs =
        ColumnSet.empty(items.classes().size())
            .with(keyColumns.stream().map(i -> classIndexes[i]).toArray());
    ColumnSet closure =
        items
            .mapBlocks(block ->
                IntStream.range(0, block.size())
                    .mapToObj(i -> Item.read(block, i))
                    .filter(item -> lhs.containsAll(item.lhs()))
                    .map(Item::rhs)
                    .reduce(lhs, ColumnSet::union))
            .stream()
            .reduce(lhs, ColumnSet::union);
    BitSet columns = new BitSet();
    Arrays.stream(items.listColumns(closure.toArray())).forEach(columns::set);
    return columns;
  }

  private static BitSet findColumns(ResultReader reader, List<String> names) {
    BitSet columns = new BitSet();
    Arrays.stream(reader.findColumns(names)).forEach(columns::set);
    return columns;
  }
}
