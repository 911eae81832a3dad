package dev.keymine.engine.shuffle.codec;

import dev.keymine.common.Hashes;
import dev.keymine.engine.shuffle.codec.FieldGroup.Field;
import dev.keymine.engine.shuffle.codec.FieldGroup.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Divides fields into {@link FieldGroup}s, by the estimated bits of some records. It merges the two
 * groups that gain the most from one dictionary, while any do: a column and those that it
 * determines, sparse columns, or those that adjacent rows share. The parts of each dictionary are
 * then planned in the same way, on its new values.
 */
final class GroupPlanner {
  /** Four times as many records save under 1% of the bytes. */
  static final int MAX_RECORD_COUNT = 1024;

  /** A difference takes two more bits. */
  static final int MAX_FIELD_BITS = BitStream.MAX_NUMBER_BITS - 2;

  // What a value must save to repay its CPU time, in bits; see journal/page-compression.md.
  private static final float NUMBER_COST = 3;
  private static final float DICTIONARY_COST = 5;

  /** What an index takes beyond its entropy. */
  private static final float INDEX_EXCESS_BITS = 0.5f;

  /** A group with more new values joins no dictionary. */
  private static final double MAX_NEW_SHARE = 0.92;

  /** Fewer values repay no prefix code. */
  private static final int MIN_VALUE_COUNT = 32;

  private static final float[] LOGARITHMS = new float[MAX_RECORD_COUNT + 1];

  static {
    for (int i = 1; i < LOGARITHMS.length; i++) {
      LOGARITHMS[i] = (float) (Math.log(i) / Math.log(2));
    }
  }

  private final int count;
  private final List<Cluster> leaves = new ArrayList<>();

  /** By hash, the first record whose key has it. */
  private final char[] slots;

  private final long[] keys;

  // The latest result of identifyKeys.
  private final int[] ids;
  private final int[] idCounts;
  private final int[] newRecords;
  private int newCount;
  private int repeatCount;

  /** A candidate group. */
  private static final class Cluster {
    /** Indexes of {@link #leaves}. */
    int[] leafIndexes = {};

    int bits;
    Method method = Method.PLAIN;

    /** Only for a single field. */
    List<Field> fields = List.of();

    long[] values = {};

    /** By record, the first one with the same value. */
    int[] firstRecords = {};

    /** By record, its cost, and its cost if its value is known to be new. */
    float[] costs = {};

    float[] newCosts = {};
    double totalCost;
    int newCount;
    boolean merged;
  }

  private record Merge(Cluster first, Cluster second, double gain) {}

  /** Creates a planner for {@code count} records, at most {@link #MAX_RECORD_COUNT}. */
  GroupPlanner(int count) {
    this.count = count;
    slots = new char[8 * Integer.highestOneBit(count)];
    keys = new long[count];
    ids = new int[count];
    idCounts = new int[count];
    newRecords = new int[count];
  }

  /** Fields are added by ascending offset. */
  void addField(Field field, long[] values) {
    Cluster leaf = new Cluster();
    leaf.leafIndexes = new int[] {leaves.size()};
    leaf.bits = field.bits();
    leaf.fields = List.of(field);
    leaf.values = values;
    leaf.costs = new float[count];
    Arrays.fill(leaf.costs, field.bits());
    leaf.totalCost = (double) count * field.bits();
    leaves.add(leaf);

    if (count >= MIN_VALUE_COUNT) {
      long[] deltas = values.clone();
      GroupCoder.computeDeltas(deltas, count);
      tryNumbers(leaf, Method.NUMBER, values);
      tryNumbers(leaf, Method.DELTA, deltas);
    }
    leaf.newCosts = leaf.costs;
  }

  List<FieldGroup> planGroups() {
    return planGroups(Integer.MAX_VALUE);
  }

  /** No dictionary gets more than {@code maxFieldCount} fields. */
  private List<FieldGroup> planGroups(int maxFieldCount) {
    List<Cluster> clusters = new ArrayList<>();
    PriorityQueue<Merge> merges =
        new PriorityQueue<>((first, second) -> Double.compare(second.gain, first.gain));
    for (Cluster leaf : leaves) {
      addCluster(maxFieldCount == 0 ? leaf : tryDictionary(leaf), maxFieldCount, clusters, merges);
    }

    for (Merge merge = merges.poll(); merge != null; merge = merges.poll()) {
      if (!merge.first.merged && !merge.second.merged) {
        merge.first.merged = true;
        merge.second.merged = true;
        clusters.removeIf(cluster -> cluster.merged);
        addCluster(mergeClusters(merge.first, merge.second), maxFieldCount, clusters, merges);
      }
    }

    List<FieldGroup> groups = new ArrayList<>();
    List<Field> plainFields = new ArrayList<>();
    for (Cluster cluster : clusters) {
      switch (cluster.method) {
        case PLAIN -> plainFields.addAll(cluster.fields);
        case NUMBER, DELTA -> groups.add(new FieldGroup(cluster.method, cluster.fields, List.of()));
        case DICTIONARY -> groups.add(planDictionary(cluster));
      }
    }
    addPlainGroups(FieldGroup.sortFields(plainFields), groups);
    return groups;
  }

  private void addCluster(
      Cluster added, int maxFieldCount, List<Cluster> clusters, PriorityQueue<Merge> merges) {
    for (Cluster other : clusters) {
      if (added.bits + other.bits <= Long.SIZE
          && Math.max(added.newCount, other.newCount) <= MAX_NEW_SHARE * count
          && added.leafIndexes.length + other.leafIndexes.length <= maxFieldCount) {
        identifyPairs(added.firstRecords, other.firstRecords);
        double gain = added.totalCost + other.totalCost - estimateDictionary(added, other);
        if (gain > 0) {
          merges.add(new Merge(added, other, gain));
        }
      }
    }
    clusters.add(added);
  }

  private FieldGroup planDictionary(Cluster cluster) {
    int[] records = IntStream.range(0, count).filter(i -> cluster.firstRecords[i] == i).toArray();
    GroupPlanner planner = new GroupPlanner(records.length);
    for (int index : cluster.leafIndexes) {
      Cluster leaf = leaves.get(index);
      planner.addField(
          leaf.fields.getFirst(), Arrays.stream(records).mapToLong(i -> leaf.values[i]).toArray());
    }
    return FieldGroup.createDictionary(
        planner.planGroups(records.length < MIN_VALUE_COUNT ? 0 : cluster.leafIndexes.length - 1));
  }

  private static void addPlainGroups(List<Field> fields, List<FieldGroup> groups) {
    for (int start = 0, end = 0; start < fields.size(); start = end) {
      for (int bits = 0;
          end < fields.size() && bits + fields.get(end).bits() <= BitStream.MAX_VALUE_BITS;
          end++) {
        bits += fields.get(end).bits();
      }
      groups.add(new FieldGroup(Method.PLAIN, fields.subList(start, end), List.of()));
    }
  }

  private void tryNumbers(Cluster leaf, Method method, long[] numbers) {
    int[] lengthCounts = new int[Long.SIZE];
    for (long number : numbers) {
      lengthCounts[BitStream.countBits(number)]++;
    }

    float[] costs = new float[count];
    double totalCost = 0;
    for (int i = 0; i < count; i++) {
      int length = BitStream.countBits(numbers[i]);
      costs[i] = NUMBER_COST + estimatePrefixBits(lengthCounts[length]) + Math.max(0, length - 1);
      totalCost += costs[i];
    }
    if (totalCost < leaf.totalCost) {
      leaf.method = method;
      leaf.costs = costs;
      leaf.totalCost = totalCost;
    }
  }

  /** Returns {@code leaf}, or its dictionary if that costs less. */
  private Cluster tryDictionary(Cluster leaf) {
    identifyKeys(leaf.values);
    leaf.firstRecords = ids.clone();
    leaf.newCount = newCount;

    Cluster empty = new Cluster();
    empty.firstRecords = new int[count];
    empty.costs = new float[count];
    empty.newCosts = empty.costs;
    Cluster dictionary = mergeClusters(leaf, empty);
    return dictionary.totalCost < leaf.totalCost ? dictionary : leaf;
  }

  private Cluster mergeClusters(Cluster first, Cluster second) {
    identifyPairs(first.firstRecords, second.firstRecords);
    Cluster cluster = new Cluster();
    cluster.leafIndexes =
        IntStream.concat(Arrays.stream(first.leafIndexes), Arrays.stream(second.leafIndexes))
            .sorted()
            .toArray();
    cluster.bits = first.bits + second.bits;
    cluster.method = Method.DICTIONARY;
    cluster.firstRecords = ids.clone();
    cluster.newCount = newCount;
    cluster.costs = new float[count];
    cluster.newCosts = new float[count];
    float[] firstCosts = choosePartCosts(first);
    float[] secondCosts = choosePartCosts(second);
    for (int i = 0; i < count; i++) {
      cluster.newCosts[i] = firstCosts[i] + secondCosts[i];
      cluster.costs[i] =
          ids[i] == i
              ? estimatePrefixBits(newCount) + cluster.newCosts[i]
              : ids[i] == ids[i - 1] ? estimatePrefixBits(repeatCount) : estimateIndexBits(ids[i]);
      cluster.costs[i] += DICTIONARY_COST;
    }
    cluster.totalCost = estimateDictionary(first, second);
    return cluster;
  }

  /** Returns the cost of a dictionary of the identified pairs. */
  private double estimateDictionary(Cluster first, Cluster second) {
    float indexCost = 0;
    for (int i = 0; i < count; i++) {
      indexCost += Math.max(0, idCounts[i] - 1) * estimateIndexBits(i);
    }
    return (double) count * DICTIONARY_COST
        + newCount * estimatePrefixBits(newCount)
        + repeatCount * estimatePrefixBits(repeatCount)
        + indexCost
        + Math.min(sumNewCosts(first.costs), sumNewCosts(first.newCosts))
        + Math.min(sumNewCosts(second.costs), sumNewCosts(second.newCosts));
  }

  /** A part whose value is new in nearly all of the new pairs needs no dictionary of its own. */
  private float[] choosePartCosts(Cluster part) {
    return sumNewCosts(part.newCosts) < sumNewCosts(part.costs) ? part.newCosts : part.costs;
  }

  private float sumNewCosts(float[] costs) {
    float sum = 0;
    for (int i = 0; i < newCount; i++) {
      sum += costs[newRecords[i]];
    }
    return sum;
  }

  private float estimateIndexBits(int id) {
    return INDEX_EXCESS_BITS + LOGARITHMS[count] - LOGARITHMS[idCounts[id]];
  }

  private float estimatePrefixBits(int symbolCount) {
    return symbolCount == count ? 0 : Math.max(1, LOGARITHMS[count] - LOGARITHMS[symbolCount]);
  }

  private void identifyPairs(int[] firstIds, int[] secondIds) {
    for (int i = 0; i < count; i++) {
      keys[i] = (long) firstIds[i] * count + secondIds[i];
    }
    identifyKeys(keys);
  }

  /**
   * Sets {@link #ids} to the first record with the same key, and {@link #idCounts} of that to its
   * occurrences that do not repeat the previous record. As in a {@link GroupCoder}, a key whose
   * slot is taken is new each time.
   */
  private void identifyKeys(long[] source) {
    int shift = Long.numberOfLeadingZeros(slots.length - 1);
    for (int i = count - 1; i >= 0; i--) {
      ids[i] = (int) (Hashes.addWord(0, source[i]) >>> shift);
      slots[ids[i]] = (char) i;
    }

    Arrays.fill(idCounts, 0);
    int added = 0;
    int changeCount = 0;
    for (int i = 0, previous = -1; i < count; i++) {
      int first = slots[ids[i]];
      int id = first + ((i - first) & GroupCoder.createNonZeroMask(source[first] ^ source[i]));
      int changed = -GroupCoder.createNonZeroMask(id ^ previous);
      ids[i] = id;
      idCounts[id] += changed;
      changeCount += changed;
      newRecords[added] = i;
      added += (i - id - 1) >>> 31;
      previous = id;
    }
    newCount = added;
    repeatCount = count - changeCount;
  }
}
