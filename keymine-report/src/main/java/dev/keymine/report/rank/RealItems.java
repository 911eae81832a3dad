package dev.keymine.report.rank;

import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.Expansion;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies the judgments of {@link KeyRanker}, {@link DependencyJudge} and {@link ClassMembers},
 * which the summary and the exports show, to any minimal item of a result. Thread-safe.
 */
public final class RealItems {
  /** On fewer rows, chance also explains many rules that are real. */
  private static final long MIN_JUDGED_ROW_COUNT = 1000;

  private final DependencyJudge judge;
  private final ClassMembers members;
  private final int[] classIndexes;
  private final Set<int[]> realKeys = new TreeSet<>(Arrays::compare);

  private RealItems(ResultReader reader) {
    judge = new DependencyJudge(reader);
    members = new ClassMembers(reader.getHeader());
    classIndexes = reader.selectItems(ItemFilter.ALL).indexClassesByColumn();
    realKeys.addAll(judge.realKeys);
  }

  /** Returns null for a result that has no statistics, or is too small to judge. */
  public static @Nullable RealItems create(ResultReader reader) {
    ProfileResult header = reader.getHeader();
    return header.classStatistics().isEmpty() || header.rowCount() < MIN_JUDGED_ROW_COUNT
        ? null
        : new RealItems(reader);
  }

  /**
   * Returns the real part of {@code items}, which may have no item.
   *
   * @param items each array has columns of one class, or constant ones
   * @param hasKeyLhs whether the LHS is a key, which explains every dependency on it
   */
  public Expansion selectItems(Expansion items, boolean hasKeyLhs) {
    int[] lhs = new int[items.lhsClasses().size()];
    Arrays.setAll(lhs, i -> classIndexes[items.lhsClasses().get(i)[0]]);
    Arrays.sort(lhs);
    int rhsColumn = items.rhsColumns()[0];
    boolean isReal =
        lhs.length == 0
            || (rhsColumn == ResultItem.NO_RHS
                ? realKeys.contains(lhs)
                : !hasKeyLhs && judge.isReal(lhs, classIndexes[rhsColumn]));
    return isReal
        ? new Expansion(
            items.lhsClasses().stream().map(members::selectIdentifying).toList(),
            items.rhsColumns())
        : new Expansion(items.lhsClasses(), new int[0]);
  }
}
