package dev.keymine.report.rank;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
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
 * to a new one with that LHS as its key (Heath's theorem). The rows that break a step are
 * <em>exceptions</em>, which stay whole.
 *
 * @param tables in the order of extraction; joining them in reverse order restores the table
 * @param primaryKey the source's, whose columns stay in the main table
 */
public record Decomposition(
    List<Table> tables, BitSet mainColumns, Optional<List<String>> primaryKey) {

  /**
   * An extracted table. {@code columns} includes {@code keyColumns}.
   *
   * @param uniqueColumns further columns that identify its rows
   * @param rowCount -1 if it was not counted
   * @param hasExceptions whether some source rows may differ from their row of this table, or have
   *     a NULL in its key
   */
  public record Table(
      BitSet keyColumns,
      BitSet columns,
      BitSet uniqueColumns,
      long rowCount,
      boolean hasExceptions) {}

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
   * Extracts up to {@code maxTableCount} tables, so that a nation precedes the customer that refers
   * to it. The columns of the real keys stay in the main table, since no constraint spans two.
   */
  public static Decomposition create(
      ResultReader reader, TableRules rules, int maxTableCount, Choices choices) {
    BitSet keptColumns = findColumns(reader, choices.keptColumns);
    rules.listKeys().forEach(key -> keptColumns.or(findColumns(reader, key.lhs())));
    Decomposition result =
        new Decomposition(new ArrayList<>(), new BitSet(), rules.findPrimaryKey(_ -> true));
    result.mainColumns.set(0, reader.getHeader().columns().size());
    if (choices.extractedKeys.isEmpty()) {
      for (EntitySelector.Entity entity :
          EntitySelector.selectEntities(reader.getHeader(), rules, maxTableCount, keptColumns)) {
        result.addTable(reader, rules, entity.keyColumns(), entity.movedColumns());
      }
    }
    for (List<String> key : choices.extractedKeys) {
      BitSet keyColumns = findColumns(reader, key);
      BitSet movedColumns = findDetermined(reader, rules, keyColumns);
      movedColumns.or(
          EntitySelector.findDetermined(reader.getHeader(), rules, keyColumns.stream().toArray()));
      movedColumns.and(result.mainColumns);
      movedColumns.andNot(keptColumns);
      movedColumns.andNot(keyColumns);
      if (movedColumns.isEmpty() || !result.isJoinable(reader.getHeader(), keyColumns)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot extract (%s): %s"
                .formatted(
                    Names.formatNames(key),
                    movedColumns.isEmpty()
                        ? "it determines no column that can leave the main table"
                        : "a column of it has many NULLs, or an earlier table took it"));
      }
      result.addTable(reader, rules, keyColumns, movedColumns);
    }
    return result;
  }

  private void addTable(
      ResultReader reader, TableRules rules, BitSet keyColumns, BitSet movedColumns) {
    ProfileResult header = reader.getHeader();
    BitSet columns = (BitSet) movedColumns.clone();
    columns.or(keyColumns);
    BitSet brokenColumns = (BitSet) movedColumns.clone();
    brokenColumns.andNot(findDetermined(reader, rules, keyColumns));
    boolean hasNulls = keyColumns.stream().anyMatch(i -> header.columns().get(i).nullCount() > 0);
    BitSet uniqueColumns = new BitSet();
    for (RealRule rule : rules.getRules()) {
      if (rule.lhs().length == 1
          && !rule.isKey()
          && !rule.isBroken()
          && keyColumns.cardinality() == 1
          && keyColumns.get(rule.rhs())
          && movedColumns.get(rule.lhs()[0])) {
        uniqueColumns.set(rule.lhs()[0]);
      }
    }
    tables.add(
        new Table(
            keyColumns,
            columns,
            uniqueColumns,
            hasNulls ? -1 : findDistinctCount(reader, keyColumns),
            hasNulls || !brokenColumns.isEmpty()));
    mainColumns.andNot(movedColumns);
  }

  /** The rows whose key is NULL become exceptions, so they must be few. */
  private boolean isJoinable(ProfileResult header, BitSet keyColumns) {
    return !keyColumns.isEmpty()
        && keyColumns.stream()
            .allMatch(
                i -> mainColumns.get(i) && !header.columns().get(i).isOptional(header.rowCount()));
  }

  private static long findDistinctCount(ResultReader reader, BitSet columns) {
    int[] classIndexes = reader.selectItems(ItemFilter.ALL).indexClassesByColumn();
    int[] lhs = columns.stream().map(i -> classIndexes[i]).sorted().toArray();
    return reader.getHeader().lhsStatistics().stream()
        .filter(statistics -> statistics.exact() && Arrays.equals(statistics.classIndexes(), lhs))
        .mapToLong(LhsStatistics::distinctCount)
        .findFirst()
        .orElse(-1);
  }

  /** Returns the non-constant columns that the result proves {@code keyColumns} to determine. */
  private static BitSet findDetermined(ResultReader reader, TableRules rules, BitSet keyColumns) {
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
    // A partial result may lack the item of a rule that holds.
    Arrays.stream(
            rules
                .computeClosure(
                    keyColumns.stream().toArray(),
                    rule -> rule.lhs().length > 0 && !rule.isBroken() && !rule.skipsNulls())
                .toArray())
        .forEach(columns::set);
    return columns;
  }

  private static BitSet findColumns(ResultReader reader, List<String> names) {
    BitSet columns = new BitSet();
    Arrays.stream(reader.findColumns(names)).forEach(columns::set);
    return columns;
  }
}
