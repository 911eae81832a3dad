package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.GroupRefiner;
import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.CandidateTrie;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Validates groups of rows against a subtree of candidates, on one thread at a time. Large groups
 * are refined by the columns of the trie, and the pairs of small ones are examined directly. The
 * rows are at most one chunk.
 */
public final class TrieValidator {
  /** The clock is read after work that takes as long as scanning this many pairs. */
  private static final int PAIRS_PER_CLOCK_READING = 1 << 14;

  private static final int PAIRS_PER_SURVIVOR = 256;
  private static final int FORKED_SET_COUNT = 256;

  /** Visiting a row takes as long as scanning this many pairs. */
  private static final int PAIRS_PER_ROW_VISIT = 32;

  private final ValidationRound round;
  private final RowComparator comparator;
  private final ValidationLimits limits;
  private final GroupRefiner refiner;
  private final List<Groups> groupsByDepth = new ArrayList<>();
  private final long[] agreeSet;
  private @Nullable PairScanner scanner;
  private final boolean cachesSets;
  private int partition;
  private long deadlineNanos;
  private boolean overdue;

  /** In scanned pairs, since the clock was last read. */
  private long work;

  /** The agree sets that an overdue task has yet to test against the current node. */
  private final long[] deferredSets;

  private int deferredLength;
  private long survivorCount;

  TrieValidator(ValidationRound round, GroupRefiner refiner) {
    this.refiner = refiner;
    this.round = round;
    cachesSets = AgreeSetCache.supportsTask(round.task);
    comparator = round.comparator;
    limits = round.limits;
    agreeSet = new long[round.task.candidates().wordCount()];
    deferredSets = new long[FORKED_SET_COUNT * agreeSet.length];
  }

  void startTask(int partition) {
    this.partition = partition;
    work = 0;
    overdue = false;
    deadlineNanos = System.nanoTime() + ValidationRound.TIME_SLICE_NANOS;
  }

  /**
   * Validates the subtree of {@code node} on the first {@code rowCount} records, which agree on the
   * path of its parent.
   */
  void validateChunk(CandidateTrie node, int depth, long[] records, int rowCount) {
    if (rowCount < 2) {
      return;
    }
    Groups group = Groups.createSingle(rowCount, comparator.getWordCount());
    if (depth == 0) {
      validateNode(node, 0, records, group);
    } else {
      comparator.computeCommonSet(records, group.rows, 0, rowCount, agreeSet);
      GroupSelection selection = new GroupSelection(group, agreeSet.length);
      selection.add(0, agreeSet);
      validateChild(node, depth, records, selection);
    }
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
    if (groups.count > 0 && !round.abandonIfBudgetSpent(partition)) {
      validateNode(child, depth, records, groups);
    }
  }

  /** Validates the subtree of {@code node} on {@code groups}, which agree on its path. */
  public void validateNode(CandidateTrie node, int depth, long[] records, Groups groups) {
    validateOwnItem(node, records, groups);
    if (node.getDescendantCount() > 0) {
      validateDescendants(node, depth, records, groups);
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
    Predicate<long[]> refutes = node::refutesOwn;
    if (end - start > limits.exhaustiveGroupSize()) {
      round.sampleViolations(refutes, records, rows, start, end);
      round.markUnfinished(partition);
      return;
    }
    for (int i = start + 1; i < end; i++) {
      for (int j = start; j < i; j++) {
        round.reportIfRefuting(refutes, records, rows[j], rows[i], agreeSet);
      }
    }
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
      if (isOverdue() && tryForkGroups(node, depth, records, groups, group)) {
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
      } else {
        comparator.computeCommonSet(records, groups.rows, start, start + size, agreeSet);
        selection.add(group, agreeSet);
      }
      long groupPairCount = method == ValidationLimits.Method.REFINE ? 0 : size * (size - 1L) / 2;
      pairCount += groupPairCount;
      work += groupPairCount;
    }
    scanPairs(node, plan, records);
    flushDeferredSets(node);
    plan.recordPairs(pairCount, survivorCount);
    return selection;
  }

  private ValidationLimits.Method chooseMethod(NodePlan plan, int depth, int groupSize) {
    // Unsent columns are known to be equal only between rows that agree on the whole route.
    if (depth < round.routeSize || groupSize > PairScanner.MAX_GROUP_SIZE) {
      return ValidationLimits.Method.REFINE;
    }
    return switch (limits.method()) {
      case COMPARE, SCAN, REFINE -> limits.method();
      case CHEAPEST, TRIE, JOIN -> plan.chooseMethod(groupSize);
    };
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
      work += PAIRS_PER_SURVIVOR;
      if (weighedWordCount < comparator.getWordCount()) {
        comparator.computeAgreeSet(records, first, second, comparator.getWordCount(), agreeSet);
      }
      if (cachesSets) {
        round.checkAgreeSet(agreeSet[0], records, first, second);
      } else if (isOverdue()) {
        System.arraycopy(agreeSet, 0, deferredSets, deferredLength, agreeSet.length);
        deferredLength += agreeSet.length;
        if (deferredLength == deferredSets.length) {
          flushDeferredSets(node);
        }
      } else if (round.checkDescendants(node, agreeSet)) {
        round.recordWitnessRows(agreeSet, records, first, second);
      }
    }
  }

  private boolean isOverdue() {
    if (work >= PAIRS_PER_CLOCK_READING) {
      work = 0;
      overdue = System.nanoTime() - deadlineNanos > 0;
    }
    return overdue;
  }

  /** Lets other threads search the trie for the pairs of one group, which can take minutes. */
  private void flushDeferredSets(CandidateTrie node) {
    if (deferredLength == 0) {
      return;
    }
    long[] sets = Arrays.copyOf(deferredSets, deferredLength);
    deferredLength = 0;
    long bytes = (long) sets.length * Long.BYTES;
    if (sets.length == deferredSets.length && round.tryReserveForkBytes(bytes)) {
      round.fork(
          partition,
          _ -> {
            checkSets(node, sets);
            round.releaseForkBytes(bytes);
          });
    } else {
      checkSets(node, sets);
    }
  }

  private void checkSets(CandidateTrie node, long[] sets) {
    long[] set = new long[agreeSet.length];
    for (int start = 0; start < sets.length; start += set.length) {
      System.arraycopy(sets, start, set, 0, set.length);
      round.checkDescendants(node, set);
    }
  }

  /** Forks a copy of the groups from {@code firstGroup} on, if the round has memory for it. */
  private boolean tryForkGroups(
      CandidateTrie node, int depth, long[] records, Groups groups, int firstGroup) {
    int start = groups.getStart(firstGroup);
    int rowCount = groups.getRowCount() - start;
    int wordCount = comparator.getWordCount();
    long bytes = (wordCount + 1L) * Long.BYTES * rowCount;
    if (!round.tryReserveForkBytes(bytes)) {
      return false;
    }
    long[] copy = new long[rowCount * wordCount + 1];
    Workspace.copyRecords(records, groups.rows, start, start + rowCount, wordCount, copy);
    Groups forked = Groups.createSingle(rowCount, wordCount);
    forked.count = groups.count - firstGroup;
    forked.ends = Arrays.copyOfRange(groups.ends, firstGroup, groups.count);
    for (int i = 0; i < forked.count; i++) {
      forked.ends[i] -= start;
    }
    round.fork(
        partition,
        workspace -> {
          workspace.trieValidator.validateDescendants(node, depth, copy, forked);
          round.releaseForkBytes(bytes);
        });
    return true;
  }

  private PairScanner getScanner() {
    if (scanner == null) {
      scanner = new PairScanner();
    }
    return scanner;
  }
}
