package dev.keymine.report.model;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on expanded items; an item passes if it meets all of them.
 *
 * @param kind null for both kinds
 * @param minLevel the smallest LHS size
 * @param maxLevel the largest LHS size; {@link Integer#MAX_VALUE} for no limit
 * @param columns names that must each occur on either side
 * @param lhsColumns names that must each occur in the LHS
 * @param rhsColumn the name of the RHS, or null for any item
 */
public record ItemFilter(
    @Nullable ItemKind kind,
    int minLevel,
    int maxLevel,
    List<String> columns,
    List<String> lhsColumns,
    @Nullable String rhsColumn) {
  public static final ItemFilter ALL =
      new ItemFilter(null, 0, Integer.MAX_VALUE, List.of(), List.of(), null);

  public ItemFilter {
    if (Math.min(minLevel, maxLevel) < 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A level must not be negative: " + Math.min(minLevel, maxLevel));
    }
    if (maxLevel < minLevel) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The lowest level, %d, is above the highest level, %d".formatted(minLevel, maxLevel));
    }
    columns = List.copyOf(columns);
    lhsColumns = List.copyOf(lhsColumns);
  }

  /** Accepts the items of {@code kind}, or of both kinds if it is null, up to {@code maxLevel}. */
  public static ItemFilter limitLevel(@Nullable ItemKind kind, int maxLevel) {
    return new ItemFilter(kind, 0, maxLevel, List.of(), List.of(), null);
  }

  public boolean acceptsAll() {
    return kind == null
        && minLevel == 0
        && maxLevel == Integer.MAX_VALUE
        && columns.isEmpty()
        && lhsColumns.isEmpty()
        && rhsColumn == null;
  }
}
