package dev.keymine.api;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that a table must satisfy.
 *
 * @param minRowCount 0 for no minimum
 * @param notNullRules those with a limit or with settings, unlike {@code notNullColumns}
 */
public record Contract(
    long minRowCount,
    List<String> notNullColumns,
    List<Rule> rules,
    RuleSettings minRowSettings,
    List<Rule> notNullRules,
    @Nullable RowCountChange rowCountChange,
    List<Rule> foreignKeys) {
  /** A contract is stored with its job, in one entry of the replicated log. */
  private static final int MAX_NAME_COUNT = 10_000;

  private static final int MAX_WHERE_LENGTH = 100_000;

  public Contract {
    // Absent from the jobs that release 0.1.0 stored.
    minRowSettings = Objects.requireNonNullElse(minRowSettings, RuleSettings.DEFAULT);
    notNullRules = Objects.requireNonNullElse(notNullRules, List.of());
    // Absent from the jobs that release 0.2.0 stored.
    foreignKeys = Objects.requireNonNullElse(foreignKeys, List.of());
  }

  public Contract(long minRowCount, List<String> notNullColumns, List<Rule> rules) {
    this(minRowCount, notNullColumns, rules, RuleSettings.DEFAULT, List.of(), null, List.of());
  }

  /** Returns this contract with what its {@code rowCountChange} is measured from. */
  public Contract withPrevious(@Nullable String snapshotName, @Nullable Long rowCount) {
    return withBaseline(
        rowCountChange == null ? null : rowCountChange.series(), snapshotName, rowCount);
  }

  public Contract withSeries(String seriesName) {
    return withBaseline(seriesName, null, null);
  }

  private Contract withBaseline(
      @Nullable String seriesName, @Nullable String snapshotName, @Nullable Long rowCount) {
    if (rowCountChange == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A series, previous snapshot or previous row count applies only to a contract with 'row_count_change'");
    }
    return new Contract(
        minRowCount,
        notNullColumns,
        rules,
        minRowSettings,
        notNullRules,
        new RowCountChange(
            rowCountChange.maxDecrease(),
            rowCountChange.maxIncrease(),
            seriesName,
            snapshotName,
            rowCount,
            rowCountChange.settings()),
        foreignKeys);
  }

  /** Returns whether a rule is checked on the codes of the table. */
  public boolean needsEncoding() {
    return !notNullColumns.isEmpty() || !notNullRules.isEmpty() || !rules.isEmpty();
  }

  /** Returns a rule for each column, and each field of a struct, that must not be NULL. */
  public List<Rule> listNotNullRules(TableSchema schema) {
    List<Rule> expanded = new ArrayList<>();
    List<String> names = schema.listNames();
    for (Rule rule :
        Stream.concat(Stream.of(new Rule(notNullColumns, null)), notNullRules.stream()).toList()) {
      for (String name : rule.lhs()) {
        for (int column : JobOptions.findColumns(schema, List.of(name))) {
          expanded.add(
              new Rule(List.of(names.get(column)), null, rule.maxViolations(), rule.settings()));
        }
      }
    }
    return expanded;
  }

  /** Throws {@code INVALID_ARGUMENT} if the contract is empty or does not fit {@code schema}. */
  public void checkColumns(TableSchema schema) {
    List<Rule> allRules =
        Stream.of(notNullRules, rules, foreignKeys).flatMap(List::stream).toList();
    if (minRowCount == 0
        && rowCountChange == null
        && notNullColumns.isEmpty()
        && allRules.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "The contract has no rule");
    }
    checkNameCount(
        notNullColumns.size() + allRules.stream().mapToLong(rule -> rule.lhs().size() + 1).sum());
    checkSize(
        allRules.stream()
            .mapToLong(rule -> Objects.requireNonNullElse(rule.settings().where(), "").length())
            .sum(),
        MAX_WHERE_LENGTH,
        "characters of 'where'");
    JobOptions.findColumns(schema, notNullColumns);
    allRules.forEach(rule -> rule.checkColumns(schema));
    // Each field of a struct becomes a rule of its own.
    checkNameCount(
        Stream.concat(
                notNullColumns.stream(), notNullRules.stream().flatMap(rule -> rule.lhs().stream()))
            .mapToLong(name -> JobOptions.findColumns(schema, List.of(name)).length)
            .sum());
  }

  /** Throws {@code LIMIT_EXCEEDED} if a contract cannot have {@code nameCount} column names. */
  public static void checkNameCount(long nameCount) {
    checkSize(nameCount, MAX_NAME_COUNT, "column names");
  }

  private static void checkSize(long size, int limit, String unit) {
    if (size > limit) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The rules of a contract have at most %d %s together, not %d"
              .formatted(limit, unit, size));
    }
  }
}
