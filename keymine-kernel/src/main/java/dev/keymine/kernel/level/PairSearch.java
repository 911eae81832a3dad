package dev.keymine.kernel.level;

import dev.keymine.kernel.level.CandidateTree.Branches;
import dev.keymine.kernel.level.CandidateTree.Node;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Compares pairs of rows, and looks up the candidates that they violate. For one thread. */
final class PairSearch {
  /** A node is planned from this many pairs for each of its candidates. */
  private static final int SAMPLED_PAIRS_PER_CANDIDATE = 16;

  /** A group with more violating pairs only refutes a candidate. */
  private static final int MAX_LISTED_PAIR_COUNT = 1 << 18;

  /** The partition that row offsets refer to. */
  long[] records = {};

  long workCount;

  private final RecordFields fields;
  private final CandidateTree tree;
  private final ViolationCollector violations;
  private final PairBuffer pairs;
  private final SplittableRandom random = new SplittableRandom(1);

  // The pair that is being looked up.
  private final long[] agreeSet;
  private long foldedAgreeSet;
  private int pairIndex;
  private boolean reported;

  PairSearch(RecordFields fields, CandidateTree tree, ViolationCollector violations) {
    this.fields = fields;
    this.tree = tree;
    this.violations = violations;
    agreeSet = new long[fields.comparedColumns.length];
    pairs = new PairBuffer(agreeSet.length);
  }

  /** Plans {@code node} from random pairs of its {@code groups}. No pairs may be pending. */
  Branches expandNode(Node node, RowGroups groups) {
    int[] bounds = groups.bounds();
    long count =
        Math.min(PairBuffer.CAPACITY, (long) SAMPLED_PAIRS_PER_CANDIDATE * node.candidates.length);
    for (int i = 0; i < count; i++) {
      int group = i % groups.getGroupCount();
      int second = random.nextInt(bounds[group] + 1, bounds[group + 1]);
      var _ =
          pairs.addPair(
              groups.rows()[random.nextInt(bounds[group], second)], groups.rows()[second]);
    }
    compareAllColumns();
    Branches branches = tree.expandNode(node, pairs.agreeSets, 0, pairs.size);
    workCount += node.candidates.length;
    pairs.size = 0;
    return branches;
  }

  /** Adds all pairs of {@code rows[start, end)}. Some stay pending until {@link #flushPairs}. */
  void addPairs(Node node, Branches branches, int[] rows, int start, int end) {
    for (int second = start + 1; second < end; second++) {
      for (int first = start; first < second; first++) {
        if (pairs.addPair(rows[first], rows[second])) {
          flushPairs(node, branches);
        }
      }
    }
  }

  /** Looks up the pending pairs, which agree on the path of {@code node}. */
  void flushPairs(Node node, Branches branches) {
    if (pairs.size == 0) {
      return;
    }
    workCount += pairs.size;
    pairs.resetAgreeSets(fields.comparedColumns);
    fields.comparePairs(records, pairs, branches.columns(), /* selected= */ true);
    if (branches.ownCandidates().length == 0) {
      pairs.retainIntersecting(branches.columns());
    }
    fields.comparePairs(records, pairs, branches.columns(), /* selected= */ false);
    for (int i = 0; i < pairs.size; i++) {
      selectPair(i);
      findViolations(node);
    }
    pairs.size = 0;
  }

  /**
   * Finds the pairs of {@code rows[start, end)} that violate an own candidate of {@code node}. Each
   * has a row that differs from the middle one, and a rule that nearly holds has few of those. No
   * pairs may be pending.
   */
  void listViolations(Node node, int candidate, int[] rows, int start, int end) {
    int[] ordered = Arrays.copyOfRange(rows, start, end);
    int maxCount = MAX_LISTED_PAIR_COUNT / ordered.length;
    int minorityRowCount =
        moveMinorityRowsFirst(ordered, tree.getOpenRhs(candidate).words(), maxCount);
    boolean exhaustive = minorityRowCount <= maxCount;
    for (int first = 0; first < (exhaustive ? minorityRowCount : 1); first++) {
      for (int second = first + 1; second < ordered.length; second++) {
        if (pairs.addPair(ordered[first], ordered[second])
            && !checkPairs(node, candidate, exhaustive)) {
          return;
        }
      }
      // The abandoned right-hand sides may have been the only ones that vary.
      if (!checkPairs(node, candidate, exhaustive)
          || !fields.hasDifference(
              records, ordered, first, ordered.length, tree.getOpenRhs(candidate).words())) {
        return;
      }
    }
  }

  /**
   * Returns the number of rows that differ on {@code rhs} from the middle one, but stops above
   * {@code maxCount}.
   */
  private int moveMinorityRowsFirst(int[] rows, long[] rhs, int maxCount) {
    int[] pair = {rows[rows.length / 2], 0};
    int count = 0;
    for (int i = 0; i < rows.length && count <= maxCount; i++) {
      pair[1] = rows[i];
      if (fields.hasDifference(records, pair, 0, 2, rhs)) {
        rows[i] = rows[count];
        rows[count++] = pair[1];
      }
    }
    return count;
  }

  /** Checks one candidate on the pending pairs, and returns whether it still has an open RHS. */
  private boolean checkPairs(Node node, int candidate, boolean exhaustive) {
    compareAllColumns();
    for (int i = 0; i < pairs.size; i++) {
      selectPair(i);
      if (tree.lacksOpenRhs(candidate, agreeSet)) {
        addViolation(node, candidate, exhaustive);
      }
    }
    pairs.size = 0;
    return !tree.getOpenRhs(candidate).isEmpty();
  }

  private void compareAllColumns() {
    workCount += pairs.size;
    pairs.resetAgreeSets(fields.comparedColumns);
    fields.comparePairs(records, pairs, fields.comparedColumns, /* selected= */ true);
  }

  private void selectPair(int index) {
    pairIndex = index;
    reported = false;
    foldedAgreeSet = agreeSet[0] = pairs.agreeSets[0][index];
    for (int w = 1; w < agreeSet.length; w++) {
      agreeSet[w] = pairs.agreeSets[w][index];
      foldedAgreeSet |= agreeSet[w];
    }
    fields.removeNulls(records, (int) pairs.rows[index], agreeSet);
  }

  /** Abandons the violated RHS at a limit, or if other pairs are skipped. */
  private void addViolation(Node node, int candidate, boolean exhaustive) {
    if (!reported) {
      long rows = pairs.rows[pairIndex];
      violations.reportPair(candidate, records, (int) (rows >>> 32), (int) rows, agreeSet);
      reported = true;
    }
    if (!exhaustive || violations.countViolation(candidate)) {
      tree.abandonRhs(node, candidate, agreeSet);
    }
  }

  /** Finds the candidates of {@code node} that the selected pair violates. */
  private void findViolations(Node node) {
    long missing = node.rhs[0] & ~agreeSet[0];
    for (int w = 1; w < agreeSet.length; w++) {
      missing |= node.rhs[w] & ~agreeSet[w];
    }
    if (missing == 0 || (reported && violations.countsPairsOnce())) {
      return;
    }
    workCount++;
    Branches branches = node.branches;
    if (branches == null) {
      branches = tree.expandNode(node, pairs.agreeSets, pairIndex, pairIndex + 1);
    }
    for (int candidate : branches.ownCandidates()) {
      if (tree.lacksOpenRhs(candidate, agreeSet) && !(reported && violations.countsPairsOnce())) {
        addViolation(node, candidate, /* exhaustive= */ true);
      }
    }
    int firstChild = 0;
    for (int w = 0; w < agreeSet.length; w++) {
      long columns = branches.columns()[w];
      for (long rest = columns & agreeSet[w]; rest != 0; rest &= rest - 1) {
        Node child = branches.children()[firstChild + Long.bitCount(columns & (rest - 1) & ~rest)];
        if ((child.foldedColumns & foldedAgreeSet) != 0) {
          findViolations(child);
        }
      }
      firstChild += Long.bitCount(columns);
    }
  }
}
