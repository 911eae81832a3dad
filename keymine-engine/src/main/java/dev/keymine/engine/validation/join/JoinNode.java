package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.lattice.CandidateTrie;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some candidates, and how they are validated on groups of rows that agree on the node's path.
 * Plans are made on first use, and fitted to the first groups that need them. Thread-safe.
 */
final class JoinNode {
  /** In a group with more rows than this, testing all pairs is never chosen. */
  private static final int MAX_UNKEYED_GROUP_SIZE = 256;

  /** A group is planned by itself if it is constant on further columns of this total weight. */
  private static final int MIN_SURPRISING_WEIGHT = 12;

  private static final long THOROUGH_ROWS_PER_CANDIDATE = 64;

  // Estimates of the memory that a plan retains.
  private static final int NODE_BYTES = 512;
  private static final int KEY_BYTES = 160;

  final JoinPlan plan;

  private final long path;

  /** Indexes into the plan's candidates, by increasing surprisal. */
  private final int[] candidates;

  private final long anyRhs;
  private final boolean hasOwnCandidates;
  private final @Nullable AgreementModel inheritedModel;

  private final Map<Integer, JoinKeys> keysBySizeClass = new ConcurrentHashMap<>();
  private final Map<Integer, List<JoinSplitNode>> splitsBySizeClass = new ConcurrentHashMap<>();
  private final Map<Long, JoinNode> specializations = new ConcurrentHashMap<>();
  private volatile @Nullable CandidateTrie ownTrie;

  JoinNode(JoinPlan plan, long path, int[] candidates, @Nullable AgreementModel inheritedModel) {
    this.plan = plan;
    this.path = path;
    this.candidates = candidates;
    this.inheritedModel = inheritedModel;
    long rhs = 0;
    boolean own = false;
    for (int candidate : candidates) {
      rhs |= plan.rhs[candidate];
      own |= isOwn(candidate);
    }
    anyRhs = rhs;
    hasOwnCandidates = own;
    plan.countRetainedBytes(NODE_BYTES + (long) Integer.BYTES * candidates.length);
  }

  /** Groups of one class differ in size by a factor under 4, and share their keys. */
  static int getSizeClass(int groupSize) {
    return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(groupSize)) / 2;
  }

  /** Returns whether a group whose rows agree on {@code common} can have a violation. */
  boolean canBeViolated(long common) {
    return (anyRhs & ~common) != 0;
  }

  /** Returns whether keys that ignore {@code common} would fail to split a group. */
  boolean isSurprising(long common) {
    int weight = 0;
    for (long rest = common & ~path & plan.view.lhsColumns; rest != 0; rest &= rest - 1) {
      weight += plan.view.getOwnWeight(Long.numberOfTrailingZeros(rest)) - 1;
    }
    return weight >= MIN_SURPRISING_WEIGHT;
  }

  /** Returns the node for groups whose rows agree on {@code common}. */
  JoinNode specialize(long common) {
    if ((common & ~path) == 0) {
      return this;
    }
    return specializations.computeIfAbsent(
        common | path,
        _ -> {
          return new JoinNode(
              plan, common | path, selectCandidates(i -> (plan.rhs[i] & ~common) != 0), null);
        });
  }

  /** Returns the node of the {@code selected} left-hand sides, for rows that agree on a key. */
  JoinNode createChild(long key, LongPredicate selected, @Nullable AgreementModel model) {
    return new JoinNode(
        plan,
        path | plan.view.computeClosure(key),
        selectCandidates(i -> selected.test(plan.lhs[i])),
        model);
  }

  /** Returns the candidates that the path contains, which no key serves; null if there are none. */
  @Nullable CandidateTrie getOwnTrie() {
    CandidateTrie trie = ownTrie;
    if (trie == null && hasOwnCandidates) {
      trie = plan.createTrie(selectCandidates(this::isOwn));
      ownTrie = trie;
    }
    return trie;
  }

  /** Returns the keys for {@code groups} of a class that fits a chunk. */
  JoinKeys getKeys(int sizeClass, RowSource groups) {
    return keysBySizeClass.computeIfAbsent(
        sizeClass,
        _ -> {
          AgreementModel model = inheritedModel != null ? inheritedModel : fitModel(groups);
          long[] keys = selectKeys(model, sizeClass);
          plan.countRetainedBytes((long) KEY_BYTES * keys.length);
          return new JoinKeys(this, keys, model);
        });
  }

  /**
   * Returns the children for a {@code group} that is larger than a chunk. Each has the candidates
   * of the keys that share its column.
   */
  List<JoinSplitNode> getSplits(RowSource group) {
    return splitsBySizeClass.computeIfAbsent(
        getSizeClass(group.rowCount()), sizeClass -> createSplits(sizeClass, group));
  }

  /** Forgets all plans below this node. */
  void clearPlans() {
    keysBySizeClass.clear();
    splitsBySizeClass.clear();
    specializations.clear();
  }

  private List<JoinSplitNode> createSplits(int sizeClass, RowSource group) {
    AgreementModel model = fitModel(group);
    long[] keys = selectKeys(model, Math.max(sizeClass, getSizeClass(MAX_UNKEYED_GROUP_SIZE)));
    double usefulBits = 1 + Math.log((double) group.rowCount() / plan.chunkRowCount) / Math.log(2);
    int[] columnByKey = JoinKeySelector.chooseSharedColumns(keys, model, path, usefulBits);

    int[] columnByCandidate = new int[candidates.length];
    Arrays.setAll(
        columnByCandidate,
        i -> {
          int key = JoinKeys.findContained(keys, plan.lhs[candidates[i]]);
          return key < 0 ? 0 : columnByKey[key];
        });
    List<JoinSplitNode> splits = new ArrayList<>();
    for (int column : Arrays.stream(columnByKey).distinct().toArray()) {
      int[] selected =
          IntStream.range(0, candidates.length)
              .filter(i -> columnByCandidate[i] == column)
              .map(i -> candidates[i])
              .toArray();
      long childPath = path | plan.view.computeClosure(1L << column);
      splits.add(new JoinSplitNode(new JoinNode(plan, childPath, selected, null), 1L << column));
    }
    return splits;
  }

  private AgreementModel fitModel(RowSource groups) {
    plan.countRetainedBytes(AgreementModel.SIZE_BYTES);
    AgreementModel model = new AgreementModel(plan.view, path, List.of(groups));
    model.fitColumns();
    return model;
  }

  private long[] selectKeys(AgreementModel model, int sizeClass) {
    long[] sets =
        Arrays.stream(candidates).mapToLong(i -> plan.lhs[i] & ~path).filter(s -> s != 0).toArray();
    double partnerCount = Math.scalb(2.0, 2 * sizeClass);
    JoinKeySelector selector = new JoinKeySelector(model, path, partnerCount);
    long[] keys =
        selector.selectKeys(
            sets,
            inheritedModel == null
                && plan.rowCount >= THOROUGH_ROWS_PER_CANDIDATE * plan.lhs.length);
    long[] allPairs = {0};
    return partnerCount < MAX_UNKEYED_GROUP_SIZE
            && selector.estimateCost(allPairs) < selector.estimateCost(keys)
        ? allPairs
        : keys;
  }

  private boolean isOwn(int candidate) {
    return (plan.lhs[candidate] & ~path) == 0;
  }

  private int[] selectCandidates(IntPredicate selected) {
    return Arrays.stream(candidates).filter(selected).toArray();
  }
}
