package dev.keymine.api.result;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of a {@link RuleTask}. All counts are exact. */
public sealed interface RuleReport
    permits RuleReport.Check,
        RuleReport.Violations,
        RuleReport.Approximate,
        JoinReport,
        ForeignKeyReport {
  /**
   * The check of a contract, in the contract's order. Only rules over their limit have a witness.
   */
  record Check(
      String snapshotName,
      long rowCount,
      Contract contract,
      List<RuleCheck> notNull,
      List<RuleCheck> rules,
      Map<String, String> columnTypes)
      implements RuleReport {
    public Check(
        String snapshotName,
        long rowCount,
        Contract contract,
        List<RuleCheck> notNull,
        List<RuleCheck> rules) {
      this(snapshotName, rowCount, contract, notNull, rules, Map.of());
    }

    /** Adds the job's declarations, which the listing of a broken rule repeats. */
    public Check withColumnTypes(Map<String, String> types) {
      return new Check(snapshotName, rowCount, contract, notNull, rules, types);
    }
  }

  /**
   * The check of one rule, whose {@code nulls} are set unless it is a rule against NULLs.
   *
   * @param maxViolationCount the rule's limit on this table
   * @param explanation its row count is that of the rows that the rule's {@code where} selects
   */
  record RuleCheck(Rule rule, long maxViolationCount, Explanation explanation) {
    public boolean hasPassed() {
      return explanation.removalRowCount() <= maxViolationCount;
    }
  }

  /** The rows themselves are in a {@link ViolationFile}. */
  record Violations(ViolationFile.Header header) implements RuleReport {}

  /**
   * The minimal items that hold after the removal of at most {@code maxViolationCount} rows.
   *
   * @param columnCount the selected columns, and so the highest level
   * @param checkedLevel levels 0 to this one are fully checked; -1 for none
   * @param items by level, and then in table order
   * @param realRules the real rules within the limit, without items; null if the job ended before
   *     them
   */
  record Approximate(
      long rowCount,
      boolean nullsDistinct,
      long maxViolationCount,
      int columnCount,
      int maxLhs,
      int checkedLevel,
      List<ApproximateItem> items,
      @Nullable ProfileResult realRules)
      implements RuleReport {
    /** Returns the report of a search with {@code options} that has checked no level. */
    public static Approximate createEmpty(Snapshot snapshot, JobOptions options) {
      long rowCount = snapshot.countRows();
      ErrorLimit maxError =
          Objects.requireNonNull(Objects.requireNonNull(options.task()).maxError());
      int columnCount = options.selectColumns(snapshot.schema()).length;
      return new Approximate(
          rowCount,
          options.nullsDistinct(),
          Math.min(maxError.resolveRowCount(rowCount), rowCount),
          columnCount,
          Math.min(columnCount, options.maxLhs() < 0 ? RuleTask.DEFAULT_MAX_LHS : options.maxLhs()),
          -1,
          List.of(),
          null);
    }
  }

  /**
   * A key, if {@code rhs} is null, or a dependency.
   *
   * @param violationCount the fewest rows whose removal makes it hold
   */
  record ApproximateItem(List<String> lhs, @Nullable String rhs, long violationCount) {}
}
