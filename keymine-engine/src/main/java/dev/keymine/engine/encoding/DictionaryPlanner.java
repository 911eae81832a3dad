package dev.keymine.engine.encoding;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides the partitions, owners and waves of the dictionaries, and groups the waves into rounds
 * that fit every owner's memory.
 */
final class DictionaryPlanner {
  /** A partition of this size stays in the CPU cache while one task fills it. */
  private static final long TARGET_PARTITION_BYTES = 1 << 20;

  /** Keeps a partition's arrays far below their size limit. */
  private static final long MAX_PARTITION_BYTES = 512 << 20;

  /** Below this, the cost per message outweighs the cost per byte. */
  private static final long MIN_MESSAGE_BYTES = 16 << 10;

  /** A column uses another owner for each multiple of this, however small its messages become. */
  private static final long MAX_OWNER_BYTES = 32 << 20;

  /** With no network to overlap, large columns run one after another and reuse the same memory. */
  private static final long MAX_SINGLE_WORKER_ROUND_BYTES = 256 << 20;

  private static final int PREFERRED_MAX_PARTITION_COUNT = 512;
  private static final int PREFERRED_MAX_PARTITIONS_PER_OWNER = 8;

  private final int workerCount;
  private final long budgetBytes;
  private final long maxRoundBytes;
  private final List<List<DictionaryWave>> rounds = new ArrayList<>();
  private final List<long[]> roundBytesByWorker = new ArrayList<>();
  private int nextOwnerIndex;

  DictionaryPlanner(int workerCount, long workerMemoryBytes) {
    this.workerCount = workerCount;
    budgetBytes = getBudgetBytes(workerMemoryBytes);
    maxRoundBytes =
        workerCount == 1 ? Math.min(budgetBytes, MAX_SINGLE_WORKER_ROUND_BYTES) : budgetBytes;
  }

  static long getBudgetBytes(long workerMemoryBytes) {
    return Math.max(1, workerMemoryBytes / 3);
  }

  void addColumn(int columnIndex, ColumnSummary column) {
    // A table's byte array may be half empty.
    long allDistinctBytes =
        1 + 2 * column.entryBytes() + column.entryCount() * ValueTable.ENTRY_OVERHEAD_BYTES;
    long distinctCount = column.estimateDistinctCount();
    long tableBytes =
        1 + 2 * column.estimateDistinctBytes() + distinctCount * ValueTable.ENTRY_OVERHEAD_BYTES;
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
    long partitionSize = distinctCount / waveCount / partitionCount;
    int roundIndex = -1;
    for (int waveIndex = 0; waveIndex < waveCount; waveIndex++) {
      DictionaryWave wave =
          new DictionaryWave(
              columnIndex,
              waveIndex,
              waveCount,
              partitionCount,
              partitionSize,
              nextOwnerIndex,
              ownerCount);
      do {
        roundIndex++;
      } while (!tryAddToRound(roundIndex, wave, ownerBytes));
    }
    nextOwnerIndex = (nextOwnerIndex + ownerCount) % workerCount;
  }

  /** Returns the rounds. A column's waves are in different rounds, in order. */
  List<List<DictionaryWave>> getRounds() {
    return rounds;
  }

  private boolean tryAddToRound(int roundIndex, DictionaryWave wave, long ownerBytes) {
    if (roundIndex == rounds.size()) {
      rounds.add(new ArrayList<>());
      roundBytesByWorker.add(new long[workerCount]);
    }
    long[] bytesByWorker = roundBytesByWorker.get(roundIndex);
    for (int i = 0; i < wave.ownerCount(); i++) {
      long usedBytes = bytesByWorker[wave.getOwnerIndex(i, workerCount)];
      if (usedBytes > 0 && usedBytes + ownerBytes > maxRoundBytes) {
        return false;
      }
    }
    for (int i = 0; i < wave.ownerCount(); i++) {
      bytesByWorker[wave.getOwnerIndex(i, workerCount)] += ownerBytes;
    }
    rounds.get(roundIndex).add(wave);
    return true;
  }
}
