package dev.keymine.api.result;

import java.math.BigInteger;
import java.util.List;

/**
 * The equi-join of two tables. A row with a NULL in a join column matches no row.
 *
 * @param resultRowCount of the inner join
 * @param heaviestValues those with the most result rows
 */
public record JoinReport(
    Side left, Side right, BigInteger resultRowCount, List<Value> heaviestValues)
    implements RuleReport {
  /**
   * One table. Its matched, orphan and NULL rows add up to {@code rowCount}.
   *
   * @param maxFanOut the most rows of the other table that one row matches
   * @param heaviestOrphans the values that the other table lacks, with the most rows first
   */
  public record Side(
      String snapshot,
      List<String> columns,
      long rowCount,
      long matchedRowCount,
      long orphanRowCount,
      long nullRowCount,
      long matchedValueCount,
      long orphanValueCount,
      long maxFanOut,
      List<Value> heaviestOrphans) {}

  /** A value of each join column, and the rows that have them. */
  public record Value(List<String> values, long leftRowCount, long rightRowCount) {}
}
