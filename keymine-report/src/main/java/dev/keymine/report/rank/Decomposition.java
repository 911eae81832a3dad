package dev.keymine.report.rank;

import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ResultReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A lossless split of a table. Each step moves columns that an LHS determines from the main table
 * to a new one with that LHS as its key (Heath's theorem).
 *
 * @param tables in the order of extraction; joining them in reverse order restores the table
 */
public record Decomposition(List<Table> tables, BitSet mainColumns) {

  /** An extracted table. {@code columns} includes {@code keyColumns}. */
  public record Table(BitSet keyColumns, BitSet columns, LhsStatistics statistics) {}

  /**
   * Extracts up to {@code maxTableCount} tables. The most redundant LHS of a level goes first, so a
   * nation is extracted before the customer that refers to it.
   */
  public static Decomposition create(ResultReader reader, int maxTableCount) {
    ProfileResult header = reader.getHeader();
    List<int[]> classes = KeyRanker.sortClasses(header);
    BitSet mainColumns = new BitSet();
    mainColumns.set(0, header.columns().size());
    List<Table> tables = new ArrayList<>();
    for (DependencyRanker.Group group : DependencyRanker.findGroups(reader)) {
      BitSet keyColumns = new BitSet();
      BitSet columns = new BitSet();
      for (int classIndex : group.statistics().classIndexes()) {
        keyColumns.set(classes.get(classIndex)[0]);
      }
      // In a composite LHS, a column's equivalents depend on that column and not on the whole key.
      IntStream.concat(
              Arrays.stream(group.rhsClasses()),
              Arrays.stream(group.statistics().classIndexes()).filter(_ -> group.getLevel() == 1))
          .flatMap(classIndex -> Arrays.stream(classes.get(classIndex)))
          .filter(mainColumns::get)
          .forEach(columns::set);
      columns.or(keyColumns);
      Table table = new Table(keyColumns, columns, group.statistics());
      // A join drops the rows whose key is NULL.
      boolean joinable =
          keyColumns.stream()
              .allMatch(i -> mainColumns.get(i) && header.columns().get(i).nullCount() == 0);
      if (joinable
          && tables.size() < maxTableCount
          && reducesValueCount(table, header.rowCount())) {
        tables.add(table);
        mainColumns.andNot(columns);
        mainColumns.or(keyColumns);
      }
    }
    return new Decomposition(tables, mainColumns);
  }

  private static boolean reducesValueCount(Table table, long rowCount) {
    int movedColumnCount = table.columns().cardinality() - table.keyColumns().cardinality();
    return rowCount * movedColumnCount
        > table.statistics().distinctCount() * table.columns().cardinality();
  }
}
