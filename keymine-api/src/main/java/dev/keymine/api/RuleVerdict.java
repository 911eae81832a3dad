package dev.keymine.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one rule of a check, as the job's status and the metrics give it.
 *
 * @param kind as in the report, such as {@code key}
 * @param rule the rule as a report prints it, without its name
 */
public record RuleVerdict(
    String kind,
    String rule,
    @Nullable String name,
    RuleSettings.Severity severity,
    Status status,
    long violationCount) {
  public static final String ROW_COUNT_CHANGE_KIND = "row_count_change";

  /** From best to worst. */
  public enum Status {
    PASSED,
    /** A {@code row_count_change} without a baseline, in a check of a release before 0.5.0. */
    SKIPPED,
    WARNED,
    FAILED
  }

  /** Returns the status of a whole check, in which a skipped rule is a warning. */
  public static Status findWorstStatus(List<RuleVerdict> verdicts) {
    Status worst = Status.PASSED;
    for (RuleVerdict verdict : verdicts) {
      worst = verdict.status.compareTo(worst) > 0 ? verdict.status : worst;
    }
    return worst == Status.SKIPPED ? Status.WARNED : worst;
  }
}
