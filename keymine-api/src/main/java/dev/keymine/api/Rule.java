package dev.keymine.api;

import dev.keymine.api.join.TableReference;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.spi.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A key or a dependency that a user states. A rule against NULLs has the form of a key.
 *
 * @param rhs null for a key
 * @param references for a foreign key or a join, what {@code lhs} is paired with, in order
 */
public record Rule(
    List<String> lhs,
    @Nullable String rhs,
    ErrorLimit maxViolations,
    RuleSettings settings,
    @Nullable TableReference references) {
  public Rule {
    // Absent from the jobs that release 0.1.0 stored.
    settings = Objects.requireNonNullElse(settings, RuleSettings.DEFAULT);
  }

  public Rule(
      List<String> lhs, @Nullable String rhs, ErrorLimit maxViolations, RuleSettings settings) {
    this(lhs, rhs, maxViolations, settings, null);
  }

  public Rule(List<String> lhs, @Nullable String rhs) {
    this(lhs, rhs, ErrorLimit.ZERO, RuleSettings.DEFAULT);
  }

  public Rule withDefaultNulls(RuleSettings.NullMode defaultMode) {
    return new Rule(lhs, rhs, maxViolations, settings.withDefaultNulls(defaultMode), references);
  }

  public Rule withReferences(TableReference reference) {
    return new Rule(lhs, rhs, maxViolations, settings, reference);
  }

  /** Returns the column {@code rhs}, or the fields of that struct, less those in the LHS. */
  public int[] findRhsColumns(TableSchema schema) {
    int[] lhsColumns = JobOptions.findColumns(schema, lhs);
    return Arrays.stream(JobOptions.findColumns(schema, rhs == null ? List.of() : List.of(rhs)))
        .filter(column -> Arrays.binarySearch(lhsColumns, column) < 0)
        .toArray();
  }

  /** Throws {@code INVALID_ARGUMENT} if the rule is trivial or does not fit {@code schema}. */
  public void checkColumns(TableSchema schema) {
    if (lhs.size() > TableSchema.MAX_COLUMN_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A rule has at most %d columns, not %d"
              .formatted(TableSchema.MAX_COLUMN_COUNT, lhs.size()));
    }
    JobOptions.findColumns(schema, lhs);
    if (rhs != null && findRhsColumns(schema).length == 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The rhs '" + rhs + "' is also in the lhs, so the dependency is trivial");
    }
    if (settings.where() != null) {
      var _ = new RowCondition(settings.where(), schema);
    }
    if (lhs.isEmpty() && rhs == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "A key or a not_null rule needs at least one column");
    }
  }
}
