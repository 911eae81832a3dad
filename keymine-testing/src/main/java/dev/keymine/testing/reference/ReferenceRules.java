package dev.keymine.testing.reference;

import dev.keymine.api.RuleSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates keys and dependencies by grouping the rows directly.
 *
 * @param getValues returns the values of a row, with null for NULL
 */
public record ReferenceRules<R>(
    List<R> rows, Function<R, List<@Nullable String>> getValues, RuleSettings.NullMode nulls) {
  /** Returns the groups in the order of their first rows. */
  public List<List<R>> listViolatingGroups(Item item) {
    return groupByLhs(item.lhs()).stream()
        .filter(group -> selectKeptRows(group, item).size() < group.size())
        .toList();
  }

  /** Returns the fewest rows whose removal makes {@code item} hold. */
  public long countRemovals(Item item) {
    return sumRemovals(groupByLhs(item.lhs()), item);
  }

  /** Returns the most rows of {@code group} that satisfy {@code item}; on a tie, the first. */
  public List<R> selectKeptRows(List<R> group, Item item) {
    return (item.isKey() || group.size() == 1)
        ? group.subList(0, 1)
        : Collections.max(groupByRhs(group, item), Comparator.comparingInt(List::size));
  }

  /** Returns the rows of {@code group} that can stay together with {@code keptRow}. */
  public List<R> selectKeptRows(List<R> group, Item item, R keptRow) {
    return item.isKey()
        ? List.of(keptRow)
        : groupByRhs(group, item).stream()
            .filter(equalRows -> equalRows.contains(keptRow))
            .findFirst()
            .orElseThrow();
  }

  /** Returns the removal count of each minimal item whose count is at most {@code limit}. */
  public Map<Item, Long> findApproximateItems(int columnCount, int maxLhs, long limit) {
    Map<Item, Long> counts = new LinkedHashMap<>();
    // A subset has a smaller mask than its supersets.
    for (int mask = 0; mask < 1 << columnCount; mask++) {
      if (Integer.bitCount(mask) > maxLhs) {
        continue;
      }
      List<Integer> lhs = BitSet.valueOf(new long[] {mask}).stream().boxed().toList();
      Collection<List<R>> groups = groupByLhs(lhs);
      for (int rhs = Item.ROW_IDENTITY; rhs < columnCount; rhs++) {
        Item item = new Item(lhs, rhs);
        if (!lhs.contains(rhs)
            && counts.keySet().stream()
                .noneMatch(other -> other.rhs() == item.rhs() && lhs.containsAll(other.lhs()))) {
          long count = sumRemovals(groups, item);
          if (count <= limit) {
            counts.put(item, count);
          }
        }
      }
    }
    return counts;
  }

  private long sumRemovals(Collection<List<R>> groups, Item item) {
    return groups.stream()
        .mapToLong(group -> group.size() - selectKeptRows(group, item).size())
        .sum();
  }

  private Collection<List<R>> groupByLhs(List<Integer> lhs) {
    return groupRows(rows, lhs, nulls != RuleSettings.NullMode.EQUAL);
  }

  private Collection<List<R>> groupByRhs(List<R> group, Item item) {
    return groupRows(group, List.of(item.rhs()), nulls == RuleSettings.NullMode.DISTINCT);
  }

  private Collection<List<R>> groupRows(
      List<R> someRows, List<Integer> columns, boolean nullsDistinct) {
    Map<Object, List<R>> groups = new LinkedHashMap<>();
    for (R row : someRows) {
      List<@Nullable String> key = columns.stream().map(getValues.apply(row)::get).toList();
      groups
          .computeIfAbsent(
              (nullsDistinct && key.contains(null)) ? new Object() : key, _ -> new ArrayList<>())
          .add(row);
    }
    return groups.values();
  }
}
