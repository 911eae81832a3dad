package dev.keymine.api.result;

import java.util.List;
import java.util.Map;

/**
 * The inclusions among some tables.
 *
 * @param maxError the most orphan rows of an inclusion, or their percentage of its checked rows
 * @param items with the most plausible reference first
 */
public record ForeignKeyReport(
    String maxError, List<Table> tables, List<Key> keys, List<Inclusion> items)
    implements RuleReport {
  /** {@code omittedColumns} are those whose values cannot be read or compared. */
  public record Table(
      String name,
      String snapshot,
      long rowCount,
      List<String> omittedColumns,
      List<StructField> structFields,
      Map<String, String> columnTypes) {}

  /** A column that is the field of a struct. {@code path} has the outermost name first. */
  public record StructField(String column, List<String> path) {}

  /**
   * A composite key. It is not {@code searched} if too many tuples of columns may be included in
   * it.
   */
  public record Key(String table, List<String> columns, boolean searched) {}

  /** What an inclusion seems to be. Unlike the counts, this is a heuristic. */
  public enum Verdict {
    REFERENCE,
    /** It follows from a better reference, as the inclusion of a copied attribute does. */
    REDUNDANT,
    /** Neither the names nor the values suggest more than overlapping ranges. */
    ACCIDENTAL,
    /** The referenced columns do not identify rows. */
    NOT_UNIQUE
  }

  /**
   * Columns whose values occur in others, but for {@code orphanRowCount} rows.
   *
   * @param checkedRowCount the rows without a NULL in {@code columns}
   * @param referencedDuplicateCount the referenced rows that repeat the value of another one
   */
  public record Inclusion(
      Verdict verdict,
      String table,
      List<String> columns,
      String referencedTable,
      List<String> referencedColumns,
      long checkedRowCount,
      long orphanRowCount,
      long matchedValueCount,
      long referencedValueCount,
      long referencedDuplicateCount) {}
}
