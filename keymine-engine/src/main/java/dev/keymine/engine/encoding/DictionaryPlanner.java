package dev.keymine.engine.encoding;

import dev.keymine.engine.encoding.ColumnPlan.WavePlan;
import dev.keymine.engine.encoding.EncodingProtocol.PackedLongs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Decides the partitions, owners and waves of dictionaries, so that each wave fits in memory. */
final class DictionaryPlanner {
  /** A partition of this size stays in the CPU cache while one task fills it. */
  private static final long TARGET_PARTITION_BYTES = 1 << 20;

  /** Keeps a partition's arrays far below their size limit. */
  private static final long MAX_PARTITION_BYTES = 512 << 20;

  /** Below this, the cost per message outweighs the cost per byte. */
  private static final long MIN_MESSAGE_BYTES = 16 << 10;

  /** A column uses another owner for each multiple of this, however small its messages become. */
  private static final long MAX_OWNER_BYTES = 32 << 20;

  /** How far owners may exceed their budget when they take over lost partitions. */
  private static final double MAX_OVERCOMMIT = 1.5;

  /** The most partitions, and so network traffic, of a fast owner, relative to the mean. */
  private static final double MAX_OWNER_RATIO = 1.25;

  private static final int PREFERRED_MAX_PARTITION_COUNT = 512;
  private static final int PREFERRED_MAX_PARTITIONS_PER_OWNER = 4;

  private final int workerCount;
  private final long budgetBytes;
  private final OwnerBalancer balancer;
  private int nextOwnerIndex;

  /** The partitions of a wave that one owner has saved. */
  record SavedWave(DictionaryWave wave, int ownerIndex, int[] partitionIndexes) {}

  DictionaryPlanner(int workerCount, long workerMemoryBytes, OwnerBalancer balancer) {
    this.workerCount = workerCount;
    this.balancer = balancer;
    budgetBytes = getBudgetBytes(workerMemoryBytes);
  }

  static long getBudgetBytes(long workerMemoryBytes) {
    return Math.max(1, workerMemoryBytes / 3);
  }

  /** Returns the most memory that each owner needs for one of {@code waves}. */
  static long[] countOwnerBytes(List<WavePlan> waves, int ownerCount) {
    long[] maxBytes = new long[ownerCount];
    for (WavePlan plan : waves) {
      long[] bytes = new long[ownerCount];
      for (long ownerIndex : plan.ownerIndexes().unpack()) {
        bytes[(int) ownerIndex] += plan.wave().partitionBytes();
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

  /** Returns the waves of a new dictionary. */
  List<WavePlan> planDictionary(ColumnHeader header, ColumnSummary column) {
    // A table's byte array may be one third empty.
    long allDistinctBytes =
        1
            + column.entryBytes() * 3 / 2
            + column.entryCount() * DictionaryTable.ENTRY_OVERHEAD_BYTES;
    long distinctCount = column.estimateDistinctCount();
    long tableBytes =
        1
            + column.estimateDistinctBytes() * 3 / 2
            + distinctCount * DictionaryTable.ENTRY_OVERHEAD_BYTES;
    long messageCount = column.maxShardEntryBytes() / MIN_MESSAGE_BYTES;
    long requiredOwnerCount =
        Math.max(Math.ceilDiv(tableBytes, budgetBytes), allDistinctBytes / MAX_OWNER_BYTES);
    int ownerCount = Math.clamp(Math.max(requiredOwnerCount, messageCount), 1, workerCount);
    int waveCount =
        Math.toIntExact(Math.ceilDiv(Math.ceilDiv(tableBytes, ownerCount), budgetBytes));
    long ownerBytes = tableBytes / ownerCount / waveCount;
    long preferredPerOwner =
        Math.clamp(
            Math.min(
                allDistinctBytes / ownerCount / waveCount / TARGET_PARTITION_BYTES,
                messageCount / ownerCount / waveCount),
            1,
            Math.max(
                PREFERRED_MAX_PARTITION_COUNT / ownerCount, PREFERRED_MAX_PARTITIONS_PER_OWNER));
    long partitionsPerOwner =
        Math.max(preferredPerOwner, Math.ceilDiv(ownerBytes, MAX_PARTITION_BYTES));
    int partitionCount = Math.toIntExact(partitionsPerOwner * ownerCount);
    // Without a sketch, the bound counts a value once for each shard that has it.
    long expectedEntryCount = column.sketch().estimateLikelyBound() / waveCount / partitionCount;
    double meanValueBytes = (double) column.entryBytes() / Math.max(1, column.entryCount());
    int maxCountPerOwner =
        (int) (partitionsPerOwner * Math.min(MAX_OWNER_RATIO, (double) budgetBytes / ownerBytes));
    PackedLongs owners =
        PackedLongs.pack(
            ownerCount == workerCount && maxCountPerOwner > partitionsPerOwner
                ? balancer.assignPartitions(partitionCount, maxCountPerOwner)
                : assignEvenly(partitionCount, ownerCount));
    List<WavePlan> waves = new ArrayList<>();
    for (int waveIndex = 0; waveIndex < waveCount; waveIndex++) {
      DictionaryWave wave =
          new DictionaryWave(
              header.version().columnIndex(),
              waveIndex,
              waveCount,
              partitionCount,
              expectedEntryCount,
              (long) (expectedEntryCount * meanValueBytes),
              ownerBytes / partitionsPerOwner);
      waves.add(new WavePlan(header, wave, owners, null, new long[0]));
    }
    return waves;
  }

  /**
   * Returns the waves of a dictionary that reuses the {@code saved} partitions of the version in
   * {@code header}, or none if nothing is saved or the owners lack the memory. If a partition is
   * lost, the waves have the new version of {@code runId}.
   */
  List<WavePlan> planFromSaved(ColumnHeader header, String runId, List<SavedWave> saved) {
    if (saved.isEmpty()) {
      return List.of();
    }
    DictionaryWave layout = saved.getFirst().wave();
    int[][] ownerIndexes = new int[layout.waveCount()][layout.partitionCount()];
    BitSet[] savedPartitions = new BitSet[layout.waveCount()];
    Arrays.setAll(savedPartitions, _ -> new BitSet());
    for (SavedWave part : saved) {
      for (int partitionIndex : part.partitionIndexes()) {
        ownerIndexes[part.wave().waveIndex()][partitionIndex] = part.ownerIndex();
        savedPartitions[part.wave().waveIndex()].set(partitionIndex);
      }
    }
    boolean complete =
        Arrays.stream(savedPartitions)
            .allMatch(set -> set.cardinality() == layout.partitionCount());
    List<WavePlan> waves = new ArrayList<>();
    for (int waveIndex = 0; waveIndex < layout.waveCount(); waveIndex++) {
      assignLostPartitions(ownerIndexes[waveIndex], savedPartitions[waveIndex]);
      waves.add(
          new WavePlan(
              complete ? header : header.withRunId(runId),
              layout.withWaveIndex(waveIndex),
              PackedLongs.pack(ownerIndexes[waveIndex]),
              header.version().runId(),
              savedPartitions[waveIndex].toLongArray()));
    }
    long maxBytes = Arrays.stream(countOwnerBytes(waves, workerCount)).max().orElseThrow();
    return maxBytes <= MAX_OVERCOMMIT * budgetBytes ? waves : List.of();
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
