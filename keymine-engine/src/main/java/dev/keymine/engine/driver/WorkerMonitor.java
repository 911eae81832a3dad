package dev.keymine.engine.driver;

import dev.keymine.api.JobProgress;
import dev.keymine.engine.cluster.LinkTable;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.engine.runtime.ReadDiskHealth;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Watches the workers of a job of any kind for faults that fail no request soon: a degraded disk,
 * and a leaving holder that the driver cannot reach. It waits for no reply, so that one silent
 * worker hides nothing of the others. For one thread.
 */
final class WorkerMonitor {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);

  private record Ping(CompletableFuture<?> reply, long startNanos) {}

  private final ClusterSession session;
  private final WorkerRegistry workers;

  /** Not the driver's client, since a failure here must cause no retry. */
  private final Transport transport;

  private final long diskIntervalNanos;
  private final Map<String, CompletableFuture<ReadDiskHealth.Reply>> diskReplies = new HashMap<>();
  private final Set<String> degradedIds = new HashSet<>();
  private final Map<String, Ping> pings = new HashMap<>();
  private final Set<String> silentIds = new HashSet<>();
  private long diskRequestNanos = System.nanoTime();

  WorkerMonitor(ClusterSession session) {
    this.session = session;
    workers = session.workers;
    transport = session.context.transport();
    diskIntervalNanos = SegmentCopier.computeRoundIntervalNanos(session);
  }

  /** Runs until the thread is interrupted. */
  void watchWorkers() {
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(Math.min(diskIntervalNanos, MAX_POLL_INTERVAL.toNanos())));
        try {
          checkDisks();
          checkLeavingHolders();
          workers.refreshAvoidedIds();
          session.statistics.setDelayCauses(describeFaults());
        } catch (RuntimeException | OutOfMemoryError e) {
          session.log.logDetail(() -> "cannot check the workers: " + e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      diskReplies.values().forEach(reply -> reply.cancel(true));
      pings.values().forEach(ping -> ping.reply.cancel(true));
    }
  }

  private void checkDisks() {
    List<String> reachableIds = workers.listReachableIds();
    for (String workerId : List.copyOf(diskReplies.keySet())) {
      Future<ReadDiskHealth.Reply> reply = Objects.requireNonNull(diskReplies.get(workerId));
      if (reply.isDone()) {
        diskReplies.remove(workerId);
        if (reply.state() == Future.State.SUCCESS && reply.resultNow().isDegraded()) {
          degradedIds.add(workerId);
        } else {
          degradedIds.remove(workerId);
        }
      }
    }
    degradedIds.retainAll(reachableIds);
    Set<String> earlierIds = workers.getDegradedIds();
    workers.setDegradedIds(degradedIds, reachableIds.size());
    for (String workerId : workers.getDegradedIds()) {
      if (!earlierIds.contains(workerId)) {
        session.statistics.addCount("degraded_disks", 1);
        session.log.logMessage("avoids %s, whose disk is slow or fails".formatted(workerId));
      }
    }
    if (System.nanoTime() - diskRequestNanos >= diskIntervalNanos) {
      diskRequestNanos = System.nanoTime();
      Set<String> contactedIds = Set.copyOf(session.client.listContactedIds());
      for (String workerId : reachableIds) {
        if (contactedIds.contains(workerId)) {
          diskReplies.computeIfAbsent(
              workerId, _ -> transport.send(workerId, new ReadDiskHealth(session.tag)));
        }
      }
    }
  }

  /** Only a driver that reaches a holder can have its rows copied, so the leader moves this one. */
  private void checkLeavingHolders() {
    Set<String> stayingIds = new HashSet<>();
    Set<String> leavingIds = new HashSet<>();
    for (WorkerCapacity worker : session.listener.listLiveWorkers()) {
      (worker.draining() ? leavingIds : stayingIds).add(worker.workerId());
    }
    leavingIds.removeIf(
        id -> !session.table.copies.enabled || !session.placement.dependsOnWorker(id, stayingIds));
    silentIds.retainAll(leavingIds);
    leavingIds.forEach(this::pingHolder);
    session.listener.reportUnreachableHolders(List.copyOf(silentIds));
  }

  private void pingHolder(String workerId) {
    Ping ping = pings.get(workerId);
    if (ping != null) {
      if (System.nanoTime() - ping.startNanos < LinkProber.HANDOVER_TIMEOUT.toNanos()) {
        return;
      }
      if (ping.reply.state() == Future.State.SUCCESS) {
        silentIds.remove(workerId);
      } else {
        silentIds.add(workerId);
      }
      ping.reply.cancel(true);
    }
    pings.put(
        workerId,
        new Ping(transport.send(workerId, ProbeLink.Echo.createPadded()), System.nanoTime()));
  }

  private List<String> describeFaults() {
    Map<String, Integer> cutCountsByHolder = new TreeMap<>();
    for (LinkTable.Link link : workers.links.listCutLinks()) {
      cutCountsByHolder.merge(link.holderId(), 1, Integer::sum);
    }
    List<String> faults = new ArrayList<>();
    for (String workerId : new TreeSet<>(workers.getDegradedIds())) {
      faults.add("the disk of %s is slow or fails".formatted(workerId));
    }
    cutCountsByHolder.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .map(cuts -> "%d worker(s) cannot read from %s".formatted(cuts.getValue(), cuts.getKey()))
        .forEach(faults::add);
    return faults.stream().limit(JobProgress.MAX_LISTED_CAUSE_COUNT + 1).toList();
  }
}
