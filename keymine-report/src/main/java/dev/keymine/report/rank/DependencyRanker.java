package dev.keymine.report.rank;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemSet;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.SubsetIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Groups dependencies by LHS, for the left-hand sides that have {@link LhsStatistics}. */
final class DependencyRanker {
  /** Larger left-hand sides rank below all others, since most of them are accidental. */
  private static final int MAX_SMALL_LEVEL = 2;

  private static final Comparator<Group> BY_REDUNDANCY =
      Comparator.comparingLong(group -> group.statistics().distinctCount());
  private static final Comparator<Group> BY_LEVEL = Comparator.comparingInt(Group::getLevel);

  private DependencyRanker() {}

  /**
   * The minimal dependencies of one LHS that are real, or those that are accidental.
   *
   * @param directClasses those of {@code rhsClasses} for which this LHS is the best determinant:
   *     the smallest real one, and among those the most redundant
   */
  record Group(
      LhsStatistics statistics, int[] rhsClasses, int[] directClasses, boolean isAccidental) {
    int getLevel() {
      return statistics.classIndexes().length;
    }
  }

  /**
   * Returns the groups of non-key left-hand sides: the real ones first, by level and then by
   * descending redundancy.
   */
  static List<Group> findGroups(ResultReader reader, TableRules rules) {
    ProfileResult header = reader.getHeader();
    if (header.keysOnly()) {
      return List.of();
    }
    List<LhsStatistics> statistics = header.lhsStatistics();
    int maxLevel = statistics.stream().mapToInt(lhs -> lhs.classIndexes().length).max().orElse(0);
    ItemBlock items =
        findItems(reader.selectItems(ItemFilter.limitLevel(null, maxLevel)), statistics);
    long[] exactCounts = new long[header.columnClasses().size()];
    for (LhsStatistics lhs : statistics) {
      if (lhs.exact() && lhs.classIndexes().length == 1) {
        exactCounts[lhs.classIndexes()[0]] = lhs.distinctCount();
      }
    }
    List<int[]> classes = rules.listClasses();
    List<Group> candidates = new ArrayList<>();
    for (int i = 0; i < statistics.size(); i++) {
      if (!Blocks.isKey(items, i) && statistics.get(i).classIndexes().length > 0) {
        int[] rhsClasses = Blocks.listBits(items.rhs(), i);
        candidates.addAll(
            judgeGroups(
                rules,
                classes,
                boundEstimate(statistics.get(i), rhsClasses, exactCounts),
                rhsClasses));
      }
    }
    candidates.sort(
        Comparator.comparing(Group::isAccidental)
            .thenComparing(BY_LEVEL)
            .thenComparing(BY_REDUNDANCY)
            .thenComparing(group -> group.statistics().classIndexes(), Arrays::compare));
    BitSet determinedClasses = new BitSet();
    List<Group> groups = new ArrayList<>();
    for (Group candidate : candidates) {
      int[] direct =
          Arrays.stream(candidate.rhsClasses()).filter(i -> !determinedClasses.get(i)).toArray();
      Arrays.stream(direct).forEach(determinedClasses::set);
      groups.add(
          new Group(
              candidate.statistics(), candidate.rhsClasses(), direct, candidate.isAccidental()));
    }
    return groups;
  }

  private static List<Group> judgeGroups(
      TableRules rules, List<int[]> classes, LhsStatistics statistics, int[] rhsClasses) {
    int[] lhs = Arrays.stream(statistics.classIndexes()).map(i -> classes.get(i)[0]).toArray();
    return Arrays.stream(rhsClasses)
        .boxed()
        .collect(Collectors.groupingBy(rhs -> !rules.isRealItem(lhs, classes.get(rhs)[0])))
        .entrySet()
        .stream()
        .map(entry ->
            new Group(
                statistics,
                entry.getValue().stream().mapToInt(i -> i).toArray(),
                new int[0],
                entry.getKey()))
        .toList();
  }

  /**
   * Returns up to {@code count} groups, the real ones first: the small and then the large left-hand
   * sides by descending redundancy. Best determinants are chosen first, since an entity's columns
   * combine into thousands of accidental left-hand sides that are as redundant as its identifier.
   */
  static List<Group> selectTopGroups(List<Group> groups, int count) {
    return groups.stream()
        .sorted(
            Comparator.comparing((Group group) -> group.directClasses().length == 0)
                .thenComparing(Group::isAccidental))
        .limit(count)
        .sorted(
            Comparator.comparing(Group::isAccidental)
                .thenComparing(group -> group.getLevel() > MAX_SMALL_LEVEL)
                .thenComparing(BY_REDUNDANCY)
                .thenComparing(BY_LEVEL))
        .toList();
  }

  /** An LHS has at least as many distinct values as each column that it contains or determines. */
  private static LhsStatistics boundEstimate(
      LhsStatistics lhs, int[] rhsClasses, long[] exactCounts) {
    long distinctCount =
        IntStream.concat(Arrays.stream(lhs.classIndexes()), Arrays.stream(rhsClasses))
            .mapToLong(classIndex -> exactCounts[classIndex])
            .reduce(lhs.distinctCount(), Math::max);
    return lhs.exact() ? lhs : new LhsStatistics(lhs.classIndexes(), distinctCount, false);
  }

  /** Returns the item of each LHS in {@code statistics}, with an empty RHS where there is none. */
  private static ItemBlock findItems(ItemSet items, List<LhsStatistics> statistics) {
    ItemBlock found = ItemBlock.allocate(items.getWordCount(), statistics.size());
    for (int i = 0; i < statistics.size(); i++) {
      for (int classIndex : statistics.get(i).classIndexes()) {
        found.lhs()[classIndex / Long.SIZE][i] |= 1L << classIndex;
      }
    }
    SubsetIndex index = new SubsetIndex(found);
    for (ItemBlock block :
        items.mapBlocks(
            all -> all.selectItems(i -> findIndex(index, all, i) != SubsetIndex.ABSENT))) {
      for (int i = 0; i < block.size(); i++) {
        block.copyItems(i, found, findIndex(index, block, i), 1);
      }
    }
    return found;
  }

  private static int findIndex(SubsetIndex index, ItemBlock block, int itemIndex) {
    long[] lhs = new long[block.wordCount()];
    for (int word = 0; word < lhs.length; word++) {
      lhs[word] = block.lhs()[word][itemIndex];
    }
    return index.findItem(lhs);
  }
}
