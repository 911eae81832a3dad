package dev.keymine.report.diff;

import dev.keymine.lattice.ItemCounts;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.query.Expansion;
import dev.keymine.report.query.TopK;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The number of items for each {@link Verdict}, and those with the smallest LHS. */
final class DiffTally {
  private static final Comparator<Expansion> ORDER =
      Comparator.<Expansion>comparingInt(expansion -> expansion.lhsClasses().size())
          .thenComparing(expansion -> expansion.rhsColumns()[0] != ResultItem.NO_RHS)
          .thenComparing(expansion -> expansion.getLhsColumns(0), Arrays::compare)
          .thenComparingInt(expansion -> expansion.rhsColumns()[0]);

  private final int limit;
  private final Map<Verdict, Category> categories = new EnumMap<>(Verdict.class);

  DiffTally(int limit) {
    this.limit = limit;
  }

  private final class Category {
    final TopK<Expansion> examples = new TopK<>(Math.max(1, limit), ORDER);
    ItemCounts counts = ItemCounts.ZERO;
  }

  /** Counts the items of {@code expansion}, whose list of classes the caller may reuse. */
  void addItems(Verdict verdict, Expansion expansion) {
    Category category = getCategory(verdict);
    long count = expansion.countItems();
    boolean isKey = expansion.rhsColumns()[0] == ResultItem.NO_RHS;
    category.counts = category.counts.add(new ItemCounts(isKey ? count : 0, isKey ? 0 : count));
    Expansion threshold = category.examples.getThreshold();
    if (verdict != Verdict.MINIMAL
        && (threshold == null || expansion.lhsClasses().size() <= threshold.lhsClasses().size())) {
      category.examples.offer(
          new Expansion(List.copyOf(expansion.lhsClasses()), expansion.rhsColumns()));
    }
  }

  /** Counts items of which the report has only the total. */
  void addAccidentalChanges(long itemCount) {
    Category category = getCategory(Verdict.ACCIDENTAL_CHANGE);
    category.counts = category.counts.add(new ItemCounts(0, itemCount));
  }

  synchronized void addAll(DiffTally other) {
    other.categories.forEach((verdict, source) -> {
      Category target = getCategory(verdict);
      target.counts = target.counts.add(source.counts);
      target.examples.offerAll(source.examples);
    });
  }

  ResultDiff.Change describeChange(Verdict verdict, List<String> columnNames) {
    Category category = getCategory(verdict);
    List<ResultItem> items = new ArrayList<>();
    for (Expansion example : category.examples.toSortedList()) {
      example.appendItems(columnNames, 0, items, limit);
    }
    return new ResultDiff.Change(
        category.counts.keyCount(), category.counts.dependencyCount(), items);
  }

  private Category getCategory(Verdict verdict) {
    return categories.computeIfAbsent(verdict, _ -> new Category());
  }
}
