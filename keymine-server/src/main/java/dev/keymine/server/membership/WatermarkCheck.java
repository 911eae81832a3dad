package dev.keymine.server.membership;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.FetchWatermark;
import dev.keymine.server.protocol.Watermark;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.TermHistory;
import dev.keymine.server.state.TermLog;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the state of one leadership with the workers' watermarks. A watermark that the state
 * lacks is recorded in the log, so the refusal outlasts that worker and this leader. See
 * journal/watermark.md.
 */
public final class WatermarkCheck {
  /** How long after its start a coordinator waits for a first watermark. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(10);

  /** How long a new leader waits for a first watermark while a request for one is outstanding. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  /** How long a new leader waits for the other workers after the first watermark. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(200);

  /**
   * How long a leader that knows no worker delays clients until one reports. A running worker
   * retries sooner.
   */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(1);

  private static final System.Logger LOGGER = System.getLogger(WatermarkCheck.class.getName());

  private final ClusterState state;
  private final TermLog log;
  private final ClusterIdentity cluster;
  private final Runnable changeListener;
  private final String termId = UUID.randomUUID().toString();
  private final Set<String> unreportedIds = ConcurrentHashMap.newKeySet();
  private final Set<String> fetchingIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> firstReport = new CompletableFuture<>();
  private final long fetchDeadlineNanos;
  private final long startupDeadlineNanos;

  private volatile boolean hasVerifiedWatermark;

  @GuardedBy("this")
  private @Nullable Long stragglerDeadlineNanos;

  /**
   * Commits the start of the term.
   *
   * @param processStartNanos when this coordinator started; only a restart can change its disk
   */
  public WatermarkCheck(
      ClusterState state, TermLog log, long processStartNanos, Runnable changeListener) {
    this.state = state;
    this.log = log;
    this.changeListener = changeListener;
    cluster = log.store().getClusterIdentity();
    // No worker can have a watermark of an epoch that begins now.
    boolean hasEarlierTerm = state.getTermHistory().listEpochs().contains(cluster.id());
    startupDeadlineNanos = processStartNanos + (hasEarlierTerm ? STARTUP_TIMEOUT.toNanos() : 0);
    log.submitCommand(new Command.StartTerm(cluster.id(), termId));
    fetchDeadlineNanos = System.nanoTime() + FETCH_TIMEOUT.toNanos();
    state.listWorkers().forEach(worker -> unreportedIds.add(worker.registration().getWorkerId()));
    fetchingIds.addAll(unreportedIds);
    if (unreportedIds.isEmpty()) {
      var _ =
          firstReport.completeOnTimeout(
              false, FIRST_REPORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } else {
      firstReport.complete(false);
    }
  }

  public TermLog getLog() {
    return log;
  }

  /** Returns false once a forced rejoin has started another epoch. */
  public boolean isOfCurrentEpoch() {
    return cluster.equals(log.store().getClusterIdentity());
  }

  /** Asks every registered worker for its watermark, in the background. */
  public void fetchWatermarks(Transport transport) {
    for (String workerId : List.copyOf(fetchingIds)) {
      Thread.startVirtualThread(() -> {
        try {
          verifyWatermark(workerId, transport.call(workerId, new FetchWatermark()).watermark());
        } catch (KeymineException e) {
          LOGGER.log(Level.DEBUG, "worker=" + workerId + " gave no watermark: " + e.getMessage());
        } finally {
          fetchingIds.remove(workerId);
          changeListener.run();
        }
      });
    }
  }

  /** Returns whether the leader still waits for watermarks before it serves. */
  public synchronized boolean isWaiting() {
    long nowNanos = System.nanoTime();
    if (unreportedIds.isEmpty()) {
      return false;
    }
    if (stragglerDeadlineNanos != null) {
      return nowNanos - stragglerDeadlineNanos < 0;
    }
    return nowNanos - startupDeadlineNanos < 0
        || (!fetchingIds.isEmpty() && nowNanos - fetchDeadlineNanos < 0);
  }

  /**
   * Blocks a client of a state without workers until one has reported. Such a state may have been
   * emptied, and has nobody to ask. The term runs meanwhile, so that no heartbeat is refused.
   */
  public void awaitFirstReport() {
    if (!firstReport.isDone()) {
      var _ = Futures.await(firstReport.copy());
    }
  }

  /** Records a loss if the state lacks {@code watermark}. A deposed leader throws instead. */
  public void verifyWatermark(String workerId, @Nullable Watermark watermark) {
    if (watermark != null && !isRolledBack()) {
      boolean isOtherEpoch = !watermark.epoch().equals(cluster.id());
      if (isOtherEpoch) {
        // A deposed leader of an earlier epoch must not take over the worker.
        log.awaitReadBarrier();
      }
      if (isOtherEpoch
          ? watermark.earlierEpochs().contains(cluster.id())
          : !state.getTermHistory().includesWatermark(watermark)) {
        recordLoss(new TermHistory.Loss(cluster.id(), workerId, /* isOtherCluster= */ false));
      } else if (isOtherEpoch
          && !cluster.hasPredecessor()
          && !state.isRestored()
          && findLoss() == null) {
        // Only a restore or a forced rejoin takes over the workers of another epoch.
        recordLoss(new TermHistory.Loss(cluster.id(), workerId, /* isOtherCluster= */ true));
      }
    }
    recordReport(workerId, watermark != null);
  }

  /** Returns whether a worker has reported a watermark, and none has revealed a loss. */
  public boolean isConfirmed() {
    return hasVerifiedWatermark && findLoss() == null;
  }

  /** An empty state is not: its term runs despite the loss, since a restore needs it. */
  public boolean isRolledBack() {
    TermHistory.Loss loss = findLoss();
    return loss != null && !loss.allowsRestore(state);
  }

  /** Returns the loss that keeps this leader from serving, if any. */
  public TermHistory.@Nullable Loss findLoss() {
    return findLoss(state, cluster);
  }

  /** Returns the recorded loss, unless a forced rejoin or a restore has accepted it since. */
  public static TermHistory.@Nullable Loss findLoss(ClusterState state, ClusterIdentity cluster) {
    TermHistory.Loss loss = state.getTermHistory().loss();
    return loss != null
            && loss.epoch().equals(cluster.id())
            && !(loss.isOtherCluster() && state.isRestored())
        ? loss
        : null;
  }

  /** Returns the successor of a worker's verified watermark, or null if it must keep that one. */
  public @Nullable Watermark createWatermark(@Nullable Watermark previous) {
    TermHistory history = state.getTermHistory();
    if (!history.terms().getLast().id().equals(termId)) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "Term " + log.term() + " has ended");
    }
    TermHistory.Change change = history.lastChange();
    if (change == null || findLoss() != null) {
      return null;
    }
    Set<String> epochs = new TreeSet<>(history.listEpochs());
    if (previous != null) {
      epochs.addAll(previous.earlierEpochs());
      epochs.add(previous.epoch());
    }
    epochs.remove(cluster.id());
    return new Watermark(
        cluster.id(), change.term().id(), change.commandCount(), List.copyOf(epochs));
  }

  /** Only the current leader can commit this, and its state has every commit of its history. */
  private void recordLoss(TermHistory.Loss loss) {
    log.submitCommand(new Command.RecordLoss(loss));
    LOGGER.log(Level.ERROR, loss.formatReason());
  }

  private synchronized void recordReport(String workerId, boolean hasWatermark) {
    firstReport.complete(true);
    if (hasWatermark && stragglerDeadlineNanos == null) {
      hasVerifiedWatermark = true;
      stragglerDeadlineNanos = System.nanoTime() + STRAGGLER_TIMEOUT.toNanos();
    }
    if (unreportedIds.remove(workerId) && unreportedIds.isEmpty()) {
      changeListener.run();
    }
  }
}
