package dev.keymine.engine.shuffle.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Hashes;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gathers the codes of a table that is small for its cluster on as few workers as its size needs.
 * Every step otherwise waits for the slowest of all holders, and a shuffle has a message for each
 * pair of a holder and a reducer. Thread-safe. See journal/gathered-tables.md.
 */
final class TableGatherer {
  /** A thread searches this many bytes of an ordinary table in two to three seconds. */
  private static final double BYTES_PER_THREAD = 8 << 20;

  /** A link carries this in a third of a second. */
  private static final double MAX_WORKER_BYTES = 32 << 20;

  /** Several gatherers pay for round trips anyway, so each preferably takes this much less. */
  private static final int SPREAD_FACTOR = 3;

  /** Several gatherers must replace this many senders each. */
  private static final int MIN_SENDERS_PER_GATHERER = 3;

  /** With a slice of this size, a message costs half as much CPU time as its payload. */
  private static final double MIN_SLICE_BYTES = 64 << 10;

  /** The faults after which the table is gathered again. The gathered codes may be their cause. */
  private static final int MAX_REPEAT_COUNT = 3;

  private final ClusterSession session;
  private final int[] columnIndexes;

  @GuardedBy("this")
  private int remainingCount = 1 + MAX_REPEAT_COUNT;

  @GuardedBy("this")
  private int reducerCount = 1;

  TableGatherer(ClusterSession session, int[] columnIndexes) {
    this.session = session;
    this.columnIndexes = columnIndexes;
  }

  /**
   * Gathers the splits, whose senders have just been assigned, and returns {@code encoding}. After
   * one failure of this method, the table stays where it is stored.
   */
  synchronized Encoding gatherTable(Encoding encoding) {
    Map<String, int[]> stored = session.placement.getStoredSplits();
    int gathererCount = countGatherers(encoding, stored.size());
    int repeatCount = remainingCount - 1;
    if (repeatCount < 0 || gathererCount == 0) {
      session.placement.assignGatherers(Map.of());
      return encoding;
    }
    remainingCount = 0;
    Map<Integer, String> gathererBySplit = new HashMap<>();
    Map<String, List<GatherSplits.Source>> sourcesByGatherer = new TreeMap<>();
    Set<String> usableIds = Set.copyOf(session.workers.listReducerIds());
    for (List<GatherSplits.Source> group : groupSenders(stored, gathererCount)) {
      String gathererId =
          gathererCount == 1 && usableIds.contains(session.driverId)
              ? session.driverId
              : findLargestSender(group, usableIds).orElse(group.getFirst().workerId());
      for (GatherSplits.Source source : group) {
        Arrays.stream(source.splitIds()).forEach(id -> gathererBySplit.put(id, gathererId));
        if (!source.workerId().equals(gathererId)) {
          sourcesByGatherer.computeIfAbsent(gathererId, _ -> new ArrayList<>()).add(source);
        }
      }
    }
    List<String> gathererIds = List.copyOf(sourcesByGatherer.keySet());
    List<GatherSplits.Reply> replies =
        session.client.callAll(
            gathererIds,
            id ->
                new GatherSplits(
                    session.tag,
                    encoding.id(),
                    columnIndexes,
                    sourcesByGatherer.getOrDefault(id, List.of())));
    for (int i = 0; i < replies.size(); i++) {
      session.statistics.countReceivedBytes(gathererIds.get(i), replies.get(i).receivedBytes());
    }
    session.placement.assignGatherers(gathererBySplit);
    session.statistics.addCount("gatherers", gathererIds.size());
    remainingCount = repeatCount;
    return encoding;
  }

  /** Moves the table to more workers, if its present ones cannot feed {@code count} reducers. */
  synchronized void prepareReducers(int count) {
    reducerCount = Math.max(reducerCount, count);
    Encoding encoding = session.table.getEncoding();
    int gathererCount = countGatherers(encoding, session.placement.getStoredSplits().size());
    if (gathererCount == 0 || gathererCount >= 2 * session.placement.getSplitsByWorker().size()) {
      var _ = gatherTable(encoding);
    }
  }

  /** Returns 0 if the table is better left on its {@code senderCount} workers. */
  @GuardedBy("this")
  private int countGatherers(Encoding encoding, int senderCount) {
    double tableBytes = 0;
    for (int columnIndex : columnIndexes) {
      tableBytes += session.rowCount * (encoding.columns().get(columnIndex).codeBits() / 8.0);
    }
    double memoryBytes =
        (double)
            Math.min(
                session.workers.getMinMemoryBudget().getBytes(Use.GATHERED_SPLITS),
                session.config.maxWaveBytes() / 8);
    double workerBytes =
        Math.min(MAX_WORKER_BYTES, BYTES_PER_THREAD * session.workers.getMaxThreadCount());
    double minCount = Math.ceil((tableBytes + 1) / Math.min(memoryBytes, workerBytes));
    double preferredCount =
        minCount == 1
            ? 1
            : Math.min(
                Math.ceil(SPREAD_FACTOR * tableBytes / workerBytes),
                Math.floorDiv(senderCount, MIN_SENDERS_PER_GATHERER));
    double count =
        Math.max(
            Math.max(minCount, preferredCount),
            Math.min(reducerCount, Math.floor(tableBytes / reducerCount / MIN_SLICE_BYTES)));
    return count == 1 || count * MIN_SENDERS_PER_GATHERER <= senderCount ? (int) count : 0;
  }

  /** Cuts the senders into at most {@code groupCount} groups with about equally many rows. */
  private List<List<GatherSplits.Source>> groupSenders(Map<String, int[]> stored, int groupCount) {
    Map<Long, List<GatherSplits.Source>> groups = new TreeMap<>();
    double firstRow = 0;
    for (Map.Entry<String, int[]> sender : stored.entrySet()) {
      long rowCount = session.placement.countRows(sender.getValue());
      long groupIndex = (long) ((firstRow + rowCount / 2.0) * groupCount / (session.rowCount + 1));
      groups
          .computeIfAbsent(groupIndex, _ -> new ArrayList<>())
          .add(new GatherSplits.Source(sender.getKey(), sender.getValue()));
      firstRow += (double) rowCount;
    }
    return List.copyOf(groups.values());
  }

  /**
   * Chooses among senders of similar sizes at random, so that concurrent jobs use different ones.
   */
  private Optional<String> findLargestSender(
      List<GatherSplits.Source> group, Set<String> usableIds) {
    return group.stream()
        .filter(source -> usableIds.contains(source.workerId()))
        .max(
            Comparator.comparingDouble(source ->
                session.placement.countRows(source.splitIds()) * drawWeight(source.workerId())))
        .map(GatherSplits.Source::workerId);
  }

  /** Returns a number from 1 to 2 that depends only on the driver and on {@code workerId}. */
  private double drawWeight(String workerId) {
    long hash = Hashes.mixBits((session.driverId + workerId).hashCode());
    return 1 + (hash >>> 11) * 0x1p-53;
  }
}
