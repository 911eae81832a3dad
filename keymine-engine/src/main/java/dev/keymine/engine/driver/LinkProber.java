package dev.keymine.engine.driver;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.LinkTable;
import dev.keymine.engine.cluster.LinkTable.Link;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out which links of a {@link LinkTable} are cut, and which workers can therefore read from
 * some holders. A failed read takes seconds and shows one link, so all links to its holder are
 * probed at once. Thread-safe.
 */
public final class LinkProber {
  /** Under load, and in a handshake, the transport itself waits for 20 s. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * For the links of a leaving worker, whose grace period must outlast several probes. A stall
   * below the default silence timeout is no cut.
   */
  static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);

  /** All links of 64 workers. Each probe may need a new connection. */
  private static final int MAX_FURTHER_LINK_COUNT = 4096;

  private final Set<String> probedHolderIds = ConcurrentHashMap.newKeySet();
  private final JobContext job;
  private final WorkerRegistry workers;
  private final LinkTable links;

  /** Not the driver's client, which would take a failed probe for a failed read. */
  private final Transport transport;

  LinkProber(JobContext job, WorkerRegistry workers, Transport transport) {
    this.job = job;
    this.workers = workers;
    this.transport = transport;
    links = workers.links;
  }

  /**
   * Returns the reducers that can read from {@code holderIds} and from the driver. If there is
   * none, that is the driver's worker, since it reaches every holder that has answered.
   */
  public List<String> listReaderIds(Set<String> holderIds) {
    for (Link link : links.takeDueLinks()) {
      Thread.startVirtualThread(
          () -> links.recordProbe(link, passesProbe(link, PROBE_TIMEOUT), false));
    }
    Set<String> sourceIds = new HashSet<>(holderIds);
    sourceIds.add(job.driverId);
    List<String> ids = new ArrayList<>(workers.listReducerIds());
    ids.removeAll(links.listCutReaderIds(sourceIds));
    return ids.isEmpty() ? List.of(job.driverId) : ids;
  }

  /** Probes all links to the holders from which a read has failed since the last call. */
  void probeSuspects() {
    Set<Link> suspects = links.takeSuspects();
    if (suspects.isEmpty()) {
      return;
    }
    int concurrency = job.engineConfig.getCallConcurrency();
    // A holder that is down, as most are whose reads fail, has no cut link.
    Set<String> holderIds =
        workers
            .callResponsiveWorkers(
                suspects.stream()
                    .map(Link::holderId)
                    .filter(workers.listReachableIds()::contains)
                    .distinct()
                    .toList(),
                concurrency,
                id -> transport.call(id, ProbeLink.Echo.createPadded()))
            .keySet();
    probeHolders(addUnprobedHolders(holderIds), suspects, PROBE_TIMEOUT);
  }

  /** Finds the workers that are unresponsive, if only to requests with full packets. */
  void pingWorkers() {
    var _ =
        workers.callResponsiveWorkers(
            workers.listReachableIds(),
            job.engineConfig.getCallConcurrency(),
            id -> transport.call(id, ProbeLink.Echo.createPadded()));
  }

  /** A failure at a further holder suggests many cuts, of which each would take its own timeout. */
  private Set<String> addUnprobedHolders(Set<String> holderIds) {
    Set<String> ids = new HashSet<>(holderIds);
    if (!holderIds.isEmpty()
        && links.listCutLinks().stream().anyMatch(link -> !holderIds.contains(link.holderId()))) {
      List<String> reachableIds = workers.listReachableIds();
      reachableIds.stream()
          .filter(id -> !probedHolderIds.contains(id))
          .limit(MAX_FURTHER_LINK_COUNT / Math.max(1, reachableIds.size()))
          .forEach(ids::add);
    }
    probedHolderIds.addAll(ids);
    return ids;
  }

  /** Probes {@code link} to a leaving holder and, if it is cut, all other links to that holder. */
  void probeForHandover(Link link) {
    if (!passesProbe(link, HANDOVER_TIMEOUT) && !links.isCut(link)) {
      links.recordProbe(link, /* hasPassed= */ false, /* hasFailedRead= */ false);
      probeHolders(Set.of(link.holderId()), Set.of(), HANDOVER_TIMEOUT);
    }
  }

  private void probeHolders(Set<String> holderIds, Set<Link> suspects, Duration timeout) {
    List<String> readerIds = workers.listReachableIds();
    List<Link> unknown =
        holderIds.stream()
            .flatMap(holderId -> readerIds.stream().map(readerId -> new Link(readerId, holderId)))
            .filter(link -> !link.readerId().equals(link.holderId()) && !links.isCut(link))
            .toList();
    Futures.runForEach(
        unknown,
        job.engineConfig.getCallConcurrency(),
        link -> {
          boolean hasPassed = passesProbe(link, timeout);
          Futures.throwIfInterrupted();
          links.recordProbe(link, hasPassed, suspects.contains(link));
        });
    holderIds.forEach(this::reportCuts);
  }

  private void reportCuts(String holderId) {
    int count = links.listCutReaderIds(Set.of(holderId)).size();
    if (count > 0) {
      job.statistics.addCount("partly_reachable_holders", 1);
      job.log.logMessage("has %d workers that cannot read from %s".formatted(count, holderId));
    }
  }

  /** A link of a worker that is lost itself passes, so that it is forgotten. */
  private boolean passesProbe(Link link, Duration timeout) {
    if (!workers.listReachableIds().containsAll(List.of(link.readerId(), link.holderId()))) {
      return true;
    }
    CompletableFuture<?> reply = transport.send(link.readerId(), new ProbeLink(link.holderId()));
    try {
      if (!Futures.awaitCompletion(reply, timeout)) {
        return false;
      }
      var _ = Futures.await(reply);
      return true;
    } catch (KeymineException e) {
      if (FailureClassifier.isUnresponsive(e)) {
        workers.reportFailure(link.readerId(), e);
      }
      return e.getFailure().peerId() == null;
    } finally {
      reply.cancel(true);
    }
  }
}
