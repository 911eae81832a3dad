package dev.keymine.testing.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The reference result of a table with too many rows for {@link ReferenceProfiler}. It shares no
 * code with the product.
 *
 * <p>It computes the minimal hitting sets of the known difference sets, checks each on all rows,
 * adds the difference sets of the row pairs that violate one, and repeats until all hold.
 */
public final class RefiningProfiler {
  private static final int INITIAL_PAIR_COUNT = 2_000;

  private final int[][] columns;
  private final int rowCount;
  private final Set<BitSet> pendingDifferenceSets = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<BitSet>> hittingSetsByTarget = new ConcurrentHashMap<>();
  private final Set<Item> verifiedItems = ConcurrentHashMap.newKeySet();

  /** Groups of two or more rows: group i is {@code rows[offsets[i]..offsets[i + 1])}. */
  private record Partition(int[] rows, int[] offsets) {}

  /** The unchecked items whose left-hand sides share a prefix. */
  private record TrieNode(List<Item> items, Map<Integer, TrieNode> children) {
    TrieNode() {
      this(new ArrayList<>(), new TreeMap<>());
    }
  }

  private RefiningProfiler(int[][] columns) {
    this.columns = columns;
    rowCount = columns[0].length;
  }

  /** Returns the items in canonical order. {@code columns[column][row]} is non-negative. */
  public static List<Item> profileTable(int[][] columns) {
    return new RefiningProfiler(columns).findItems();
  }

  private List<Item> findItems() {
    for (int row = 1; row < Math.min(rowCount, INITIAL_PAIR_COUNT); row++) {
      addDifferenceSet(row - 1, row);
    }
    // The columns with the most distinct values go first, since they leave the fewest rows.
    long[] valueCounts =
        Stream.of(columns)
            .mapToLong(column -> IntStream.of(column).limit(100_000).distinct().count())
            .toArray();
    Comparator<Integer> columnOrder = Comparator.comparingLong(column -> -valueCounts[column]);
    Partition allRows =
        new Partition(
            IntStream.range(0, rowCount).toArray(),
            rowCount < 2 ? new int[] {0} : new int[] {0, rowCount});
    while (true) {
      List<Item> candidates = updateCandidates();
      if (verifiedItems.containsAll(candidates)) {
        return candidates.stream().sorted(Comparator.comparing(Item::toString)).toList();
      }
      TrieNode root = new TrieNode();
      for (Item item : candidates) {
        if (!verifiedItems.contains(item)) {
          TrieNode node = root;
          for (int column : item.lhs().stream().sorted(columnOrder).toList()) {
            node = node.children().computeIfAbsent(column, _ -> new TrieNode());
          }
          node.items().add(item);
        }
      }
      checkSubtree(root, allRows);
    }
  }

  private List<Item> updateCandidates() {
    List<BitSet> sortedSets =
        pendingDifferenceSets.stream()
            .sorted(Comparator.comparingInt(BitSet::cardinality))
            .toList();
    pendingDifferenceSets.clear();
    return IntStream.range(Item.ROW_IDENTITY, columns.length)
        .parallel()
        .boxed()
        .flatMap(target -> {
          List<BitSet> hittingSets =
              ReferenceProfiler.extendHittingSets(
                  hittingSetsByTarget.getOrDefault(target, List.of(new BitSet())),
                  sortedSets,
                  target);
          hittingSetsByTarget.put(target, hittingSets);
          return hittingSets.stream().map(lhs -> new Item(lhs.stream().boxed().toList(), target));
        })
        .toList();
  }

  private void checkSubtree(TrieNode node, Partition partition) {
    node.items().stream().filter(item -> checkItem(item, partition)).forEach(verifiedItems::add);
    List.copyOf(node.children().entrySet()).parallelStream()
        .forEach(child ->
            checkSubtree(child.getValue(), refinePartition(partition, columns[child.getKey()])));
  }

  /** Returns whether {@code item} holds, and otherwise adds a violating pair's difference set. */
  private boolean checkItem(Item item, Partition partition) {
    int[] rows = partition.rows();
    int[] offsets = partition.offsets();
    for (int group = 0; group + 1 < offsets.length; group++) {
      int firstRow = rows[offsets[group]];
      for (int i = offsets[group] + 1; i < offsets[group + 1]; i++) {
        if (item.isKey() || columns[item.rhs()][firstRow] != columns[item.rhs()][rows[i]]) {
          addDifferenceSet(firstRow, rows[i]);
          return false;
        }
      }
    }
    return true;
  }

  private static Partition refinePartition(Partition partition, int[] column) {
    int[] offsets = partition.offsets();
    long[] entries = new long[offsets[offsets.length - 1]];
    Arrays.setAll(entries, i -> (long) column[partition.rows()[i]] << 32 | partition.rows()[i]);
    int[] refinedRows = new int[entries.length];
    IntStream.Builder refinedOffsets = IntStream.builder().add(0);
    int refinedCount = 0;
    for (int group = 0; group + 1 < offsets.length; group++) {
      Arrays.sort(entries, offsets[group], offsets[group + 1]);
      int start = offsets[group];
      for (int end = start + 1; end <= offsets[group + 1]; end++) {
        if (end == offsets[group + 1] || entries[end] >>> 32 != entries[start] >>> 32) {
          if (end - start > 1) {
            for (int i = start; i < end; i++) {
              refinedRows[refinedCount++] = (int) entries[i];
            }
            refinedOffsets.add(refinedCount);
          }
          start = end;
        }
      }
    }
    return new Partition(refinedRows, refinedOffsets.build().toArray());
  }

  private void addDifferenceSet(int firstRow, int secondRow) {
    pendingDifferenceSets.add(ReferenceProfiler.compareRows(readRow(firstRow), readRow(secondRow)));
  }

  private int[] readRow(int row) {
    return Stream.of(columns).mapToInt(column -> column[row]).toArray();
  }
}
