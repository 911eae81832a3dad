package dev.keymine.engine.validation.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.runtime.RenewLease;
import dev.keymine.engine.shuffle.driver.SenderRace;
import dev.keymine.engine.shuffle.driver.StragglerRace;
import dev.keymine.engine.validation.protocol.CheckFingerprints;
import dev.keymine.engine.validation.protocol.FingerprintOutcome;
import dev.keymine.engine.validation.protocol.FingerprintPlan;
import dev.keymine.engine.validation.protocol.ReleaseFingerprints;
import dev.keymine.engine.validation.protocol.SortFingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * One attempt to check some partitions of some plans: all senders sort their records, and then the
 * reducers fetch and compare them.
 */
final class FingerprintWave {
  private final ClusterSession session;
  private final long waveId;
  private final List<Part> parts;
  private final ReducerRotation reducers;
  private final Map<String, int[]> shardIndexesByWorker;
  private final Set<String> calledSenderIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasExcludedReducer = new AtomicBoolean();
  private final List<Totals> totals = new ArrayList<>();

  /** Some partitions of {@code check}. */
  record Part(FingerprintCheck check, FingerprintPlan plan) {
    double getMemoryBytes() {
      return check.memoryBytes * plan.getFraction();
    }

    Part selectPartitions(int start, int end) {
      return new Part(check, plan.selectPartitions(start, end));
    }
  }

  private record SenderReceipt(String workerId, SortFingerprints.Receipt receipt) {}

  /** What the workers have reported for one part. */
  private static final class Totals {
    final List<FingerprintOutcome> outcomes = new ArrayList<>();
    boolean overflowed;
    long distinctCount;
    long uncomparedCount;

    void addOutcome(FingerprintOutcome outcome) {
      outcomes.add(outcome);
      overflowed |= outcome.overflowed();
    }
  }

  FingerprintWave(ClusterSession session, long waveId, List<Part> parts, ReducerRotation reducers) {
    this.session = session;
    this.waveId = waveId;
    this.parts = parts;
    this.reducers = reducers;
    shardIndexesByWorker = session.table.holders.getShardIndexesByWorker();
    parts.forEach(_ -> totals.add(new Totals()));
  }

  /** Runs the wave. {@code openWaveIds} are the waves whose records the senders must keep. */
  void checkParts(long[] openWaveIds) {
    long startNanos = System.nanoTime();
    if (shardIndexesByWorker.size() == 1) {
      sortRecords(openWaveIds, /* keepsRecords= */ false);
      logWave(startNanos, System.nanoTime());
      return;
    }
    Thread renewal = session.leases.startRenewing(List.copyOf(shardIndexesByWorker.keySet()));
    try {
      List<CheckFingerprints.Sender> senders = sortRecords(openWaveIds, /* keepsRecords= */ true);
      long sortedNanos = System.nanoTime();
      compareRecords(senders);
      logWave(startNanos, sortedNanos);
    } finally {
      renewal.interrupt();
      ReleaseFingerprints release = new ReleaseFingerprints(session.tag, waveId);
      calledSenderIds.forEach(senderId -> session.client.notifyWorker(senderId, release));
    }
  }

  /** Adds the outcomes to the checks, after {@link #checkParts} has returned. It cannot fail. */
  void commitOutcomes() {
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      part.check.addOutcomes(
          part.plan.getPartitionCount(), totals.get(i).outcomes, totals.get(i).distinctCount);
    }
  }

  private List<CheckFingerprints.Sender> sortRecords(long[] openWaveIds, boolean keepsRecords) {
    List<FingerprintPlan> plans = new ArrayList<>();
    parts.forEach(part -> plans.add(part.plan));
    Queue<SenderReceipt> receipts = new ConcurrentLinkedQueue<>();
    SenderRace.callSenders(
        session,
        shardIndexesByWorker,
        (workerId, shardIndexes) -> {
          calledSenderIds.add(workerId);
          SortFingerprints request =
              new SortFingerprints(
                  session.tag,
                  waveId,
                  openWaveIds,
                  session.table.getEncoding().id(),
                  shardIndexes,
                  plans,
                  keepsRecords,
                  shareConflictLimit(shardIndexesByWorker.size()));
          return new SenderReceipt(workerId, session.client.getTransport().call(workerId, request));
        },
        receipts::add);
    List<CheckFingerprints.Sender> senders = new ArrayList<>();
    long rowCount = 0;
    for (SenderReceipt sender : receipts) {
      senders.add(new CheckFingerprints.Sender(sender.workerId, sender.receipt.attemptId()));
      rowCount += sender.receipt.rowCount();
      for (int i = 0; i < parts.size(); i++) {
        FingerprintOutcome outcome = sender.receipt.outcomes().get(i);
        totals.get(i).addOutcome(outcome);
        totals.get(i).distinctCount += outcome.nullRowCount() + outcome.recordCount();
        totals.get(i).uncomparedCount += outcome.recordCount();
      }
    }
    verifyCount("rowCount", rowCount, session.rowCount);
    return senders;
  }

  private void compareRecords(List<CheckFingerprints.Sender> senders) {
    Map<String, List<CheckFingerprints.Slice>> slicesByReducer = assignSlices();
    if (slicesByReducer.isEmpty()) {
      return;
    }
    List<String> relayIds = listRelayIds(Math.max(senders.size(), slicesByReducer.size()));
    int conflictLimit = shareConflictLimit(slicesByReducer.size());
    StragglerRace race = new StragglerRace(session, slicesByReducer.size());
    Queue<String> idleIds = new ConcurrentLinkedQueue<>();
    List<Map.Entry<String, List<CheckFingerprints.Slice>>> tasks =
        List.copyOf(slicesByReducer.entrySet());
    List<CheckFingerprints.Reply> replies =
        Futures.mapConcurrently(
            tasks,
            session.context.config().getCallConcurrency(),
            task -> {
              CheckFingerprints request =
                  new CheckFingerprints(
                      session.tag, waveId, senders, task.getValue(), relayIds, conflictLimit);
              Function<String, CheckFingerprints.Reply> call =
                  reducerId -> {
                    CheckFingerprints.Reply reply = callReducer(reducerId, request);
                    idleIds.add(reducerId);
                    return reply;
                  };
              return race.runTask(
                  () -> call.apply(task.getKey()), () -> call.apply(idleIds.remove()));
            });
    for (int i = 0; i < tasks.size(); i++) {
      List<CheckFingerprints.Slice> slices = tasks.get(i).getValue();
      for (int slice = 0; slice < slices.size(); slice++) {
        FingerprintOutcome outcome = replies.get(i).outcomes().get(slice);
        Totals total = totals.get(slices.get(slice).planIndex());
        total.addOutcome(outcome);
        total.distinctCount -= outcome.repeatCount();
        total.uncomparedCount -= outcome.recordCount();
      }
    }
    for (Totals total : totals) {
      verifyCount("uncomparedCount", total.overflowed ? 0 : total.uncomparedCount, 0);
    }
  }

  private Map<String, List<CheckFingerprints.Slice>> assignSlices() {
    Map<String, List<CheckFingerprints.Slice>> slicesByReducer = new TreeMap<>();
    for (int i = 0; i < parts.size(); i++) {
      FingerprintPlan plan = parts.get(i).plan;
      int partitionCount = plan.getPartitionCount();
      List<String> reducerIds =
          totals.get(i).overflowed
              ? List.of()
              : reducers.takeReducers(Math.min(partitionCount, parts.get(i).check.reducerCount));
      for (int reducer = 0; reducer < reducerIds.size(); reducer++) {
        FingerprintPlan slice =
            plan.selectPartitions(
                plan.startPartition() + reducer * partitionCount / reducerIds.size(),
                plan.startPartition() + (reducer + 1) * partitionCount / reducerIds.size());
        slicesByReducer
            .computeIfAbsent(reducerIds.get(reducer), _ -> new ArrayList<>())
            .add(new CheckFingerprints.Slice(i, slice));
      }
    }
    return slicesByReducer;
  }

  private CheckFingerprints.Reply callReducer(String reducerId, CheckFingerprints request) {
    CheckFingerprints.Reply reply = session.client.getTransport().call(reducerId, request);
    String senderId = reply.failedSenderId();
    if (senderId != null) {
      // This call fails if the sender is down. Otherwise only its link to the reducer is.
      var _ = session.client.getTransport().call(senderId, new RenewLease(session.tag));
      throw hasExcludedReducer.compareAndSet(false, true)
          ? session.workers.excludeReducer(reducerId)
          : new KeymineException(
              ErrorCode.UNAVAILABLE, "Sender " + senderId + " did not answer " + reducerId);
    }
    session.statistics.countReceivedBytes(reducerId, reply.transferredBytes());
    return reply;
  }

  private List<String> listRelayIds(int peerCount) {
    if (!session
        .context
        .config()
        .routing()
        .usesRelays(peerCount, session.workers.getMinMemoryBytes())) {
      return List.of();
    }
    session.statistics.addCount("relayed_waves", 1);
    return session.workers.listReducerIds().stream().sorted().toList();
  }

  /** Returns the conflicts that each of {@code workerCount} workers may report. */
  private int shareConflictLimit(int workerCount) {
    int limit = session.config.maxConflictCount();
    return Math.min(limit, 64 + 4 * limit / workerCount);
  }

  private void verifyCount(String name, long count, long expected) {
    if (count != expected) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Fingerprint wave %d has %s=%d, expected %d".formatted(waveId, name, count, expected));
    }
  }

  private void logWave(long startNanos, long sortedNanos) {
    session.log.logDetail(() ->
        "fingerprint_wave parts=%d words=%s fraction=%.2f distinct=%d sort_ms=%d compare_ms=%d"
            .formatted(
                parts.size(),
                parts.stream().map(part -> part.plan.layout().getWordCount()).toList(),
                parts.getFirst().plan.getFraction(),
                totals.stream().mapToLong(total -> total.distinctCount).sum(),
                (sortedNanos - startNanos) / 1_000_000,
                (System.nanoTime() - sortedNanos) / 1_000_000));
  }
}
