package dev.keymine.api;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the change of the row count since an earlier snapshot. A percentage is of the earlier
 * count.
 *
 * @param series the series whose baseline is the earlier count, unless one of the next two is given
 * @param previousRowCount also that of the baseline, once the cluster has resolved it
 */
public record RowCountChange(
    @Nullable ErrorLimit maxDecrease,
    @Nullable ErrorLimit maxIncrease,
    @Nullable String series,
    @Nullable String previousSnapshot,
    @Nullable Long previousRowCount,
    RuleSettings settings) {
  public RowCountChange {
    if (maxDecrease == null && maxIncrease == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'row_count_change' needs 'max_decrease' or 'max_increase'");
    }
  }

  /** Returns whether a check compares with {@code series}, and may advance it. */
  public boolean usesSeries() {
    return series != null && previousSnapshot == null && previousRowCount == null;
  }

  /** Returns whether the rule names nothing to compare with. */
  public boolean lacksBaseline() {
    return series == null && previousSnapshot == null && previousRowCount == null;
  }

  /** Returns the limit for the direction of the change, or null if that has none. */
  public @Nullable ErrorLimit findLimit(long previousCount, long rowCount) {
    return rowCount < previousCount ? maxDecrease : maxIncrease;
  }

  public boolean allowsChange(long previousCount, long rowCount) {
    ErrorLimit limit = findLimit(previousCount, rowCount);
    return limit == null
        || Math.abs(rowCount - previousCount) <= limit.resolveRowCount(previousCount);
  }
}
