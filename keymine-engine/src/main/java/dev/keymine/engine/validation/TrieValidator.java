package dev.keymine.engine.validation;

import dev.keymine.lattice.CandidateTrie;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates groups of rows against a subtree of candidates, on one thread at a time. Large groups
 * are refined by the columns of the trie, and the pairs of small ones are examined directly. Work
 * beyond a cache-sized chunk is copied and forked.
 */
final class TrieValidator {
  /** How many witnesses a group that is too large for all its pairs gives. */
  private static final int MAX_SAMPLED_WITNESS_COUNT = 64;

  /** A task forks what it has left once it has examined about this many pairs. */
  private static final long TASK_PAIR_COUNT = 1 << 25;

  /** Visiting a row takes as long as scanning this many pairs. */
  private static final int PAIRS_PER_ROW_VISIT = 32;

  private final ValidationRound round;
  private final RowComparator comparator;
  private final ValidationLimits limits;
  private final GroupRefiner refiner = new GroupRefiner();
  private final List<Groups> groupsByDepth = new ArrayList<>();
  private final long[] agreeSet;
  private @Nullable PairScanner scanner;
  private int partition;
  private long work;
  private long survivorCount;

  TrieValidator(ValidationRound round) {
    this.round = round;
    comparator = round.comparator;
    limits = round.task.limits();
    agreeSet = new long[round.task.candidates().wordCount()];
  }

  void setPartition(int partition) {
    this.partition = partition;
    work = 0;
  }

  void validatePartition(CandidateTrie root, long[] records) {
    if (root.getDescendantCount() > 0) {
      validateChildren(root, 0, records);
    } else {
      // The route is empty, so the only candidate is at the root.
      validateOwnItem(root, records, Groups.createSingle(records, comparator.getWordCount()));
    }
  }

  /** Validates the descendants of {@code node} on {@code records}, which form one group. */
  private void validateChildren(CandidateTrie node, int depth, long[] records) {
    Groups group = Groups.createSingle(records, comparator.getWordCount());
    comparator.computeCommonSet(records, group.rows, 0, group.rows.length, agreeSet);
    GroupSelection selection = new GroupSelection(group, agreeSet.length);
    selection.add(0, agreeSet);
    CandidateTrie[] children = node.getChildren();
    for (int i = 1; i < children.length; i++) {
      CandidateTrie child = children[i];
      round.fork(
          partition, validator -> validator.validateChild(child, depth + 1, records, selection));
    }
    validateChild(children[0], depth + 1, records, selection);
  }

  /**
   * Refines some groups of the parent by the column of {@code child}, and validates its subtree.
   */
  private void validateChild(
      CandidateTrie child, int depth, long[] records, GroupSelection parent) {
    while (groupsByDepth.size() <= depth) {
      groupsByDepth.add(new Groups());
    }
    Groups groups = groupsByDepth.get(depth);
    refineGroups(child, records, parent, groups);
    if (groups.count == 0 || round.abandonIfBudgetSpent(partition)) {
      return;
    }
    validateOwnItem(child, records, groups);
    if (child.getDescendantCount() == 0) {
      return;
    }
    if (groups.count > 1 && groups.getRowCount() > 2 * limits.chunkRowCount()) {
      forkChunks(child, depth, records, groups, 0);
    } else {
      validateDescendants(child, depth, records, groups);
    }
  }

  /** Omits the groups in which every RHS of the subtree is constant: they refute nothing. */
  private void refineGroups(
      CandidateTrie child, long[] records, GroupSelection parent, Groups target) {
    target.count = 0;
    long[] rhs = child.getSubtreeRhs().words();
    int[] rows = parent.groups.rows;
    for (int i = 0; i < parent.getCount(); i++) {
      if (parent.areConstant(i, rhs)) {
        continue;
      }
      int start = parent.groups.getStart(parent.getGroupIndex(i));
      int end = parent.groups.ends[parent.getGroupIndex(i)];
      if (parent.isConstant(i, child.getColumn())) {
        target.addGroup(rows, start, end);
      } else {
        refiner.refineGroup(records, rows, start, end, comparator, child.getColumn(), target);
      }
      work += (long) (end - start) * PAIRS_PER_ROW_VISIT;
    }
  }

  /** Checks the candidate whose LHS is the path, in time linear in the rows that satisfy it. */
  private void validateOwnItem(CandidateTrie node, long[] records, Groups groups) {
    if (!node.refutesOwn(round.task.equalColumns().words())) {
      return;
    }
    for (int group = 0; group < groups.count; group++) {
      int start = groups.getStart(group);
      int end = groups.ends[group];
      comparator.computeCommonSet(records, groups.rows, start, end, agreeSet);
      if (node.refutesOwn(agreeSet)) {
        if (round.abandonIfBudgetSpent(partition)) {
          return;
        }
        reportOwnViolations(node, records, groups.rows, start, end);
      }
    }
  }

  /** Reports all violating pairs of a small group, and some of a large one. */
  private void reportOwnViolations(
      CandidateTrie node, long[] records, int[] rows, int start, int end) {
    int violationCount = 0;
    for (int i = start + 1; i < end && violationCount < MAX_SAMPLED_WITNESS_COUNT; i++) {
      violationCount += checkOwnPair(node, records, rows[i - 1], rows[i]) ? 1 : 0;
    }
    if (end - start > limits.exhaustiveGroupSize()) {
      round.markUnfinished(partition);
      return;
    }
    for (int i = start + 2; i < end; i++) {
      for (int j = start; j < i - 1; j++) {
        checkOwnPair(node, records, rows[j], rows[i]);
      }
    }
  }

  private boolean checkOwnPair(CandidateTrie node, long[] records, int first, int second) {
    comparator.computeAgreeSet(records, first, second, comparator.getWordCount(), agreeSet);
    boolean refuted = node.refutesOwn(agreeSet);
    if (refuted && (round.testedSets == null || round.testedSets.add(agreeSet[0]))) {
      round.addWitness(agreeSet);
    }
    return refuted;
  }

  private void validateDescendants(CandidateTrie node, int depth, long[] records, Groups groups) {
    GroupSelection selection = examineGroups(node, depth, records, groups);
    if (selection.getCount() > 0) {
      for (CandidateTrie child : node.getChildren()) {
        validateChild(child, depth + 1, records, selection);
      }
    }
  }

  /** Examines the pairs of small groups, and returns the groups that are cheaper to refine. */
  private GroupSelection examineGroups(
      CandidateTrie node, int depth, long[] records, Groups groups) {
    NodePlan plan = NodePlan.get(node, round.task);
    GroupSelection selection = new GroupSelection(groups, agreeSet.length);
    int weighedWordCount = plan.getWeighedWordCount(comparator);
    long pairCount = 0;
    survivorCount = 0;
    for (int group = 0; group < groups.count && !round.abandonIfBudgetSpent(partition); group++) {
      if (work + pairCount > TASK_PAIR_COUNT) {
        forkChunks(node, depth, records, groups, group);
        break;
      }
      int start = groups.getStart(group);
      int size = groups.ends[group] - start;
      ValidationLimits.Method method = chooseMethod(plan, depth, size);
      if (method == ValidationLimits.Method.COMPARE) {
        compareAllPairs(node, weighedWordCount, records, groups.rows, start, start + size);
      } else if (method == ValidationLimits.Method.SCAN) {
        if (!getScanner().hasCapacity(size)) {
          scanPairs(node, plan, records);
        }
        getScanner().addGroup(groups.rows, start, start + size);
      } else if (size > limits.chunkRowCount()) {
        long[] copy = copyRecords(records, groups.rows, start, start + size);
        round.fork(partition, validator -> validator.validateChildren(node, depth, copy));
      } else {
        comparator.computeCommonSet(records, groups.rows, start, start + size, agreeSet);
        selection.add(group, agreeSet);
      }
      pairCount += method == ValidationLimits.Method.REFINE ? 0 : size * (size - 1L) / 2;
    }
    scanPairs(node, plan, records);
    plan.recordPairs(pairCount, survivorCount);
    work += pairCount + survivorCount * 8 * PAIRS_PER_ROW_VISIT;
    return selection;
  }

  private ValidationLimits.Method chooseMethod(NodePlan plan, int depth, int groupSize) {
    // Unsent columns are known to be equal only between rows that agree on the whole route.
    if (depth < round.routeSize || groupSize > PairScanner.MAX_GROUP_SIZE) {
      return ValidationLimits.Method.REFINE;
    }
    return limits.method() == ValidationLimits.Method.CHEAPEST
        ? plan.chooseMethod(groupSize)
        : limits.method();
  }

  private void compareAllPairs(
      CandidateTrie node, int weighedWordCount, long[] records, int[] rows, int start, int end) {
    for (int i = start + 1; i < end && !round.abandonIfBudgetSpent(partition); i++) {
      for (int j = start; j < i; j++) {
        checkPair(node, weighedWordCount, records, rows[j], rows[i]);
      }
    }
  }

  private void scanPairs(CandidateTrie node, NodePlan plan, long[] records) {
    if (scanner != null) {
      scanner.scanPairs(
          records,
          comparator,
          plan.getScanInputs(),
          node.getThreshold(),
          (first, second) -> {
            if (!round.abandonIfBudgetSpent(partition)) {
              checkPair(node, comparator.getWordCount(), records, first, second);
            }
          });
    }
  }

  /**
   * Applies the weight test, which needs only the first words of the records, and then the trie.
   */
  private void checkPair(
      CandidateTrie node, int weighedWordCount, long[] records, int first, int second) {
    comparator.computeAgreeSet(records, first, second, weighedWordCount, agreeSet);
    int anomalyWeight = node.getAnomalyMask() == 0 ? 0 : round.anomalyTable.weighPair(agreeSet);
    if (node.reachesThreshold(agreeSet, anomalyWeight)) {
      survivorCount++;
      if (weighedWordCount < comparator.getWordCount()) {
        comparator.computeAgreeSet(records, first, second, comparator.getWordCount(), agreeSet);
        anomalyWeight = round.anomalyTable.weighPair(agreeSet);
      }
      if (round.testedSets == null) {
        if (node.refutesDescendant(agreeSet, anomalyWeight)) {
          round.addWitness(agreeSet);
        }
      } else if (round.testedSets.add(agreeSet[0])) {
        checkAllCandidates();
      }
    }
  }

  /** Tests {@code agreeSet} from the root, because the cache suppresses it at every other node. */
  private void checkAllCandidates() {
    if (round.root.refutesDescendant(agreeSet, round.anomalyTable.weighPair(agreeSet))) {
      round.addWitness(agreeSet);
    }
  }

  /** Forks the groups from {@code firstGroup} on, in chunks of whole groups. */
  private void forkChunks(
      CandidateTrie node, int depth, long[] records, Groups groups, int firstGroup) {
    for (int first = firstGroup; first < groups.count; ) {
      int start = groups.getStart(first);
      int last = first;
      while (last + 1 < groups.count && groups.ends[last + 1] - start <= limits.chunkRowCount()) {
        last++;
      }
      long[] copy = copyRecords(records, groups.rows, start, groups.ends[last]);
      Groups chunk = Groups.createSingle(copy, comparator.getWordCount());
      chunk.count = last - first + 1;
      chunk.ends = Arrays.copyOfRange(groups.ends, first, last + 1);
      for (int i = 0; i < chunk.count; i++) {
        chunk.ends[i] -= start;
      }
      round.fork(partition, validator -> validator.validateDescendants(node, depth, copy, chunk));
      first = last + 1;
    }
  }

  private long[] copyRecords(long[] records, int[] rows, int start, int end) {
    int wordCount = comparator.getWordCount();
    long[] copy = new long[(end - start) * wordCount + 1];
    for (int i = start; i < end; i++) {
      System.arraycopy(records, rows[i], copy, (i - start) * wordCount, wordCount);
    }
    return copy;
  }

  private PairScanner getScanner() {
    if (scanner == null) {
      scanner = new PairScanner();
    }
    return scanner;
  }
}
