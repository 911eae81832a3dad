package dev.keymine.engine.encoding.run;

import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.dictionary.DictionaryTable;
import dev.keymine.engine.encoding.dictionary.HuffmanCode;
import dev.keymine.engine.encoding.protocol.ColumnPlan.LookupMode;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.values.ColumnSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;

/** Decides the partitions, owners and passes of dictionaries, so that each pass fits in memory. */
public final class DictionaryPlanner {
  /** A partition of this size stays in the CPU cache while one task fills it. */
  private static final long TARGET_PARTITION_BYTES = 1 << 20;

  /** The largest planned partition, which keeps its arrays far below the limit of 2^31 elements. */
  private static final long MAX_PARTITION_BYTES = 512 << 20;

  /**
   * The smallest planned message to an owner. In a smaller one, the fixed cost exceeds the cost of
   * its bytes.
   */
  private static final long MIN_MESSAGE_BYTES = 16 << 10;

  /** A column uses another owner for each multiple of this, however small its messages become. */
  private static final long MAX_OWNER_BYTES = 32 << 20;

  /** How far owners may exceed their budget when they take over lost partitions. */
  private static final double MAX_OVERCOMMIT = 1.5;

  /** A large dictionary that grows faster in one run is spread over its owners anew. */
  private static final int MAX_GROWTH_RATIO = 4;

  /** The most partitions, and so network traffic, of a fast owner, relative to the mean. */
  private static final double MAX_OWNER_RATIO = 1.25;

  /** With the spare third of a table, this covers values that do not compress at all. */
  private static final double MIN_PLANNED_SIZE_RATIO = 2.0 / 3;

  /**
   * A smaller budget is planned on bounds alone, since buffers fill much of the rest of its pool.
   */
  static final long MIN_ESTIMATED_BUDGET_BYTES = 256 << 20;

  /** The smallest column whose values are compressed. */
  private static final long MIN_COMPRESSED_BYTES = 64 << 10;

  private static final int PREFERRED_MAX_PARTITION_COUNT = 512;

  /**
   * Senders do not deduplicate distinct values, so large messages gain more than small partitions.
   */
  private static final int PREFERRED_MAX_DISTINCT_PARTITION_COUNT = 64;

  private static final int PREFERRED_MAX_PARTITIONS_PER_OWNER = 4;

  private final int workerCount;
  private final long budgetBytes;
  private final OwnerBalancer balancer;
  private int nextOwnerIndex;

  /** The partitions of a pass that one owner has saved. */
  record SavedPass(DictionaryPass pass, int ownerIndex, SavedDictionary dictionary) {}

  public DictionaryPlanner(int workerCount, MemoryBudget budget, OwnerBalancer balancer) {
    this.workerCount = workerCount;
    this.balancer = balancer;
    budgetBytes = getBudgetBytes(budget);
  }

  static long getBudgetBytes(MemoryBudget budget) {
    return Math.max(1, budget.getBytes(Use.DICTIONARIES));
  }

  /** Returns the most memory that each owner needs for one of {@code passes}. */
  static long[] countOwnerBytes(
      List<PassPlan> passes, int ownerCount, ToLongFunction<DictionaryPass> getPartitionBytes) {
    long[] maxBytes = new long[ownerCount];
    for (PassPlan plan : passes) {
      long[] bytes = new long[ownerCount];
      for (long ownerIndex : plan.ownerIndexes().unpack()) {
        bytes[(int) ownerIndex] += getPartitionBytes.applyAsLong(plan.pass());
      }
      Arrays.setAll(maxBytes, i -> Math.max(maxBytes[i], bytes[i]));
    }
    return maxBytes;
  }

  /** Returns the owners in turn. */
  int selectNextOwner() {
    int ownerIndex = nextOwnerIndex;
    nextOwnerIndex = (ownerIndex + 1) % workerCount;
    return ownerIndex;
  }

  /** Returns the passes of a new dictionary, given the {@code byteCounts} of a sample. */
  public List<PassPlan> planDictionary(
      ColumnHeader header, ColumnSummary column, long[] byteCounts) {
    byte[] codeLengths =
        column.entryBytes() < MIN_COMPRESSED_BYTES
            ? HuffmanCode.NO_CODE_LENGTHS
            : HuffmanCode.computeCodeLengths(byteCounts);
    long allDistinctBytes = computeTableBytes(column.entryCount(), column.entryBytes());

    double sizeRatio = HuffmanCode.computeSizeRatio(codeLengths, byteCounts);
    double plannedRatio =
        budgetBytes < MIN_ESTIMATED_BUDGET_BYTES ? 1 : Math.max(MIN_PLANNED_SIZE_RATIO, sizeRatio);
    long tableBytes =
        computeTableBytes(
            column.estimateDistinctCount(), (long) (column.estimateDistinctBytes() * plannedRatio));
    long messageCount = column.maxShardEntryBytes() / MIN_MESSAGE_BYTES;
    long requiredOwnerCount =
        Math.max(Math.ceilDiv(tableBytes, budgetBytes), allDistinctBytes / MAX_OWNER_BYTES);
    int ownerCount = Math.clamp(Math.max(requiredOwnerCount, messageCount), 1, workerCount);
    int passCount =
        Math.toIntExact(Math.ceilDiv(Math.ceilDiv(tableBytes, ownerCount), budgetBytes));
    long ownerBytes = tableBytes / ownerCount / passCount;
    int maxPartitionCount =
        ownerCount > 1 && column.sketch().isMostlyDistinct()
            ? PREFERRED_MAX_DISTINCT_PARTITION_COUNT
            : PREFERRED_MAX_PARTITION_COUNT;
    long preferredPerOwner =
        Math.clamp(
            Math.min(
                allDistinctBytes / ownerCount / passCount / TARGET_PARTITION_BYTES,
                messageCount / ownerCount / passCount),
            1,
            Math.max(maxPartitionCount / ownerCount, PREFERRED_MAX_PARTITIONS_PER_OWNER));
    long partitionsPerOwner =
        Math.max(preferredPerOwner, Math.ceilDiv(ownerBytes, MAX_PARTITION_BYTES));
    int partitionCount = Math.toIntExact(partitionsPerOwner * ownerCount);
    // Without a sketch, the bound counts a value once for each shard that has it.
    long expectedEntryCount = column.sketch().estimateLikelyBound() / passCount / partitionCount;
    // Compression rounds each value up to whole bytes.
    double meanValueBytes =
        sizeRatio * column.entryBytes() / Math.max(1, column.entryCount())
            + (codeLengths.length == 0 ? 0 : 1);
    int maxCountPerOwner =
        (int) (partitionsPerOwner * Math.min(MAX_OWNER_RATIO, (double) budgetBytes / ownerBytes));
    PackedLongs owners =
        PackedLongs.pack(
            ownerCount == workerCount && maxCountPerOwner > partitionsPerOwner
                ? balancer.assignPartitions(partitionCount, maxCountPerOwner)
                : assignEvenly(partitionCount, ownerCount));
    List<PassPlan> passes = new ArrayList<>();
    for (int passIndex = 0; passIndex < passCount; passIndex++) {
      DictionaryPass pass =
          new DictionaryPass(
              header.version().columnIndex(),
              passIndex,
              passCount,
              partitionCount,
              expectedEntryCount,
              (long) (expectedEntryCount * meanValueBytes),
              ownerBytes / partitionsPerOwner,
              codeLengths);
      passes.add(new PassPlan(header, pass, owners, null, new long[0], LookupMode.RESOLVE));
    }
    return passes;
  }

  /**
   * Returns the passes of a dictionary that reuses the {@code saved} partitions of the version in
   * {@code header}, or none if nothing is saved or the owners lack the memory. If a partition is
   * lost, the passes have the new version of {@code runId}.
   */
  List<PassPlan> planFromSaved(ColumnHeader header, String runId, List<SavedPass> saved) {
    if (saved.isEmpty()) {
      return List.of();
    }
    DictionaryPass layout = saved.getFirst().pass();
    int[][] ownerIndexes = new int[layout.passCount()][layout.partitionCount()];
    BitSet[] savedPartitions = new BitSet[layout.passCount()];
    Arrays.setAll(savedPartitions, _ -> new BitSet());
    for (SavedPass part : saved) {
      for (int partitionIndex : part.dictionary().partitionIndexes()) {
        ownerIndexes[part.pass().passIndex()][partitionIndex] = part.ownerIndex();
        savedPartitions[part.pass().passIndex()].set(partitionIndex);
      }
    }
    boolean complete =
        Arrays.stream(savedPartitions)
            .allMatch(set -> set.cardinality() == layout.partitionCount());
    List<PassPlan> passes = new ArrayList<>();
    for (int passIndex = 0; passIndex < layout.passCount(); passIndex++) {
      assignLostPartitions(ownerIndexes[passIndex], savedPartitions[passIndex]);
      passes.add(
          new PassPlan(
              complete
                  ? header
                  : new ColumnHeader(
                      new ColumnVersion(layout.columnIndex(), runId),
                      header.snapshotId(),
                      header.offsetBounds()),
              layout.withPassIndex(passIndex),
              PackedLongs.pack(ownerIndexes[passIndex]),
              header.version().lineage(),
              savedPartitions[passIndex].toLongArray(),
              LookupMode.RESOLVE));
    }
    return fitsMemory(passes) ? passes : List.of();
  }

  /**
   * Returns the passes that add the values of {@code added} to the {@code saved} partitions of the
   * parent of {@code child}, or none if the dictionary has outgrown its partitions or owners.
   */
  List<PassPlan> planGrowth(ColumnHeader child, List<SavedPass> saved, ColumnSummary added) {
    long entryCount = 0;
    long valueBytes = 0;
    for (SavedPass part : saved) {
      int count = part.dictionary().partitionIndexes().length;
      entryCount = Math.max(entryCount, Math.ceilDiv(part.dictionary().entryCount(), count));
      valueBytes = Math.max(valueBytes, Math.ceilDiv(part.dictionary().valueBytes(), count));
    }
    DictionaryPass layout = saved.getFirst().pass();
    long partitionCount = (long) layout.passCount() * layout.partitionCount();
    long addedCount = added.estimateDistinctCount() / partitionCount;
    long addedBytes = added.estimateDistinctBytes() / partitionCount;
    // A shard that is lost later needs the whole partition in a table.
    long partitionBytes = computeTableBytes(entryCount + addedCount, valueBytes + addedBytes);
    if (partitionBytes > MAX_OVERCOMMIT * MAX_PARTITION_BYTES
        || partitionBytes > Math.max(MAX_OWNER_BYTES, MAX_GROWTH_RATIO * layout.partitionBytes())) {
      return List.of();
    }
    ColumnHeader parent =
        new ColumnHeader(
            saved.getFirst().dictionary().version(), child.snapshotId(), child.offsetBounds());
    List<PassPlan> passes = new ArrayList<>();
    for (PassPlan plan : planFromSaved(parent, parent.version().lineage(), saved)) {
      passes.add(
          new PassPlan(
              child,
              plan.pass().withSizes(addedCount, addedBytes, partitionBytes),
              plan.ownerIndexes(),
              plan.savedLineage(),
              plan.savedPartitions(),
              LookupMode.GROW));
    }
    return fitsMemory(passes) ? passes : List.of();
  }

  private boolean fitsMemory(List<PassPlan> passes) {
    return Arrays.stream(countOwnerBytes(passes, workerCount, DictionaryPass::partitionBytes))
            .max()
            .orElseThrow()
        <= MAX_OVERCOMMIT * budgetBytes;
  }

  /** A table's byte array may be one third empty. */
  private static long computeTableBytes(long entryCount, long valueBytes) {
    return 1 + valueBytes * 3 / 2 + entryCount * DictionaryTable.ENTRY_OVERHEAD_BYTES;
  }

  private int[] assignEvenly(int partitionCount, int ownerCount) {
    int[] ownerIndexes = new int[partitionCount];
    Arrays.setAll(
        ownerIndexes, i -> i < ownerCount ? selectNextOwner() : ownerIndexes[i - ownerCount]);
    return ownerIndexes;
  }

  /** Gives each partition that is not saved to the next owner that has the fewest. */
  private void assignLostPartitions(int[] ownerIndexes, BitSet savedPartitions) {
    int[] partitionCounts = new int[workerCount];
    savedPartitions.stream().forEach(i -> partitionCounts[ownerIndexes[i]]++);
    for (int i = savedPartitions.nextClearBit(0);
        i < ownerIndexes.length;
        i = savedPartitions.nextClearBit(i + 1)) {
      int minCount = Arrays.stream(partitionCounts).min().orElseThrow();
      do {
        ownerIndexes[i] = selectNextOwner();
      } while (partitionCounts[ownerIndexes[i]] > minCount);
      partitionCounts[ownerIndexes[i]]++;
    }
  }
}
