package dev.keymine.server.service;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Signal;
import dev.keymine.common.Version;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.Leadership;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WatermarkCheck;
import dev.keymine.server.protocol.AnnounceDeparture;
import dev.keymine.server.protocol.ConfirmLeader;
import dev.keymine.server.protocol.DeliverResult;
import dev.keymine.server.protocol.DescribeCoordinator;
import dev.keymine.server.protocol.FetchLoss;
import dev.keymine.server.protocol.FetchMembership;
import dev.keymine.server.protocol.FetchSpecification;
import dev.keymine.server.protocol.FindDeletedSnapshots;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.ReadClock;
import dev.keymine.server.protocol.ReportFailure;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.scheduler.WorkerRequests;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.StateQuota;
import dev.keymine.server.state.TermHistory;
import dev.keymine.server.state.TermLog;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The thread that follows the Raft leadership and, on the leader, runs the scheduler. */
public final class LeaderLoop implements AutoCloseable {
  /** Only timeouts wait for this; every other event raises the signal. */
  private static final Duration TIMER_INTERVAL = Duration.ofMillis(200);

  private static final System.Logger LOGGER = System.getLogger(LeaderLoop.class.getName());

  private final ClusterState state;
  private final ReplicatedStore store;
  private final Transport transport;
  private final Signal changeSignal;
  private final long heapBytes;
  private final Thread thread;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable WatermarkCheck watermarkCheck;
  private volatile @Nullable LeaderTerm term;
  private volatile boolean closed;

  /** {@code changeSignal} is raised after each change of the state or of the leadership. */
  public LeaderLoop(
      ClusterState state,
      ReplicatedStore store,
      Transport transport,
      Signal changeSignal,
      long heapBytes) {
    this.heapBytes = heapBytes;
    this.state = state;
    this.store = store;
    this.transport = transport;
    this.changeSignal = changeSignal;
    thread = Thread.ofPlatform().daemon().name("scheduler").unstarted(this::runRounds);
  }

  /** Registers the handlers of workers' requests, and starts the thread. */
  public void start(RequestRouter router) {
    router.register(
        ConfirmLeader.class, _ -> new ConfirmLeader.Reply(getWatermarkCheck().getLog().term()));
    router.register(
        DescribeCoordinator.class,
        _ -> new DescribeCoordinator.Reply(Version.CURRENT, store.isJoined()));
    router.register(FetchLoss.class, _ -> new FetchLoss.Reply(findLoss() != null));
    router.register(ReadClock.class, _ -> new ReadClock.Reply(System.currentTimeMillis()));
    router.register(ProbeLink.Echo.class, ProbeLink.Echo::padding);
    router.register(Heartbeat.class, this::handleHeartbeat);
    router.register(
        FetchMembership.class, request -> getTerm().directory().getChanges(request.knownVersion()));
    router.register(FetchSpecification.class, request -> getRequests().fetchSpecification(request));
    router.register(DeliverResult.class, request -> getRequests().deliverResult(request));
    router.register(ReportFailure.class, request -> getRequests().reportFailure(request));
    router.register(
        AnnounceDeparture.class,
        request -> getTerm().uploads().createDepartures().handleAnnouncement(request));
    router.register(FindDeletedSnapshots.class, this::findDeletedSnapshots);
    thread.start();
  }

  /** Returns null unless this coordinator is the leader, has started its term, and may serve. */
  @Nullable LeaderTerm findTerm() {
    LeaderTerm current = term;
    WatermarkCheck check = findWatermarkCheck();
    return current != null
            && check != null
            && check.getLog().equals(current.log())
            && !check.isRolledBack()
        ? current
        : null;
  }

  /**
   * Returns whether the absence of a file from this leader's state may cause its deletion: a
   * worker's watermark confirms the state, none contradicts it, and no restore is adding to it.
   */
  public boolean isStateConfirmed() {
    WatermarkCheck check = findWatermarkCheck();
    return check != null && check.isConfirmed() && findTerm() != null && !state.isRestoring();
  }

  /** Returns the loss for which this coordinator, as the leader, refuses requests. */
  TermHistory.@Nullable Loss findLoss() {
    WatermarkCheck check = findWatermarkCheck();
    return check == null ? null : check.findLoss();
  }

  /** As {@link #findLoss}, after {@link WatermarkCheck#awaitFirstReport}. */
  TermHistory.@Nullable Loss awaitLoss() {
    WatermarkCheck check = findWatermarkCheck();
    if (check == null) {
      return null;
    }
    check.awaitFirstReport();
    return check.findLoss();
  }

  /** Returns whether {@code leaderId} has recorded a loss, which this replica may not have yet. */
  boolean hasLeaderLoss(String leaderId) {
    return new CoordinatorProbe(transport).hasLoss(leaderId);
  }

  private @Nullable WatermarkCheck findWatermarkCheck() {
    WatermarkCheck check = watermarkCheck;
    Leadership leadership = store.getLeadership();
    return check != null
            && leadership.isLeader()
            && leadership.term() == check.getLog().term()
            && check.isOfCurrentEpoch()
        ? check
        : null;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private LeaderTerm getTerm() {
    LeaderTerm current = findTerm();
    if (current == null) {
      TermHistory.Loss loss = findLoss();
      throw loss != null
          ? new KeymineException(ErrorCode.UNAVAILABLE, loss.formatReason())
          : createNotLeaderFailure();
    }
    return current;
  }

  private WorkerRequests getRequests() {
    return getTerm().workerRequests();
  }

  private WatermarkCheck getWatermarkCheck() {
    WatermarkCheck check = findWatermarkCheck();
    if (check == null) {
      throw createNotLeaderFailure();
    }
    return check;
  }

  private static KeymineException createNotLeaderFailure() {
    return new KeymineException(ErrorCode.UNAVAILABLE, "This coordinator is not the leader");
  }

  /** A watermark is verified even while this leader does not serve. */
  private Heartbeat.Reply handleHeartbeat(Heartbeat heartbeat) {
    WatermarkCheck check = getWatermarkCheck();
    check.verifyWatermark(heartbeat.registration().getWorkerId(), heartbeat.watermark());
    return getRequests()
        .handleHeartbeat(heartbeat)
        .withWatermark(check.createWatermark(heartbeat.watermark()));
  }

  /** Pending uploads are excluded first, because an upload is stored before it stops pending. */
  private FindDeletedSnapshots.Reply findDeletedSnapshots(FindDeletedSnapshots request) {
    // The request may overtake the heartbeat with which its worker would reveal a loss.
    getWatermarkCheck().verifyWatermark(request.workerId(), request.watermark());
    LeaderTerm current = getTerm();
    // The worker asks again only after a minute.
    current.clockPoller().pollIfUnread();
    if (!isStateConfirmed()) {
      return new FindDeletedSnapshots.Reply(List.of());
    }
    List<StoredUpload> uploads =
        request.uploads().stream()
            .filter(upload -> !current.uploads().isPending(upload.id()))
            .filter(upload -> !current.snapshots().isSpoolPending(upload.id()))
            .toList();
    return current.workerRequests().findDeletedSnapshots(request.snapshotIds(), uploads);
  }

  private void runRounds() {
    long nextCheckNanos = System.nanoTime();
    while (!closed) {
      try {
        changeSignal.await(TIMER_INTERVAL);
        LeaderTerm current = followLeadership();
        if (current != null) {
          // On the timer, so that a burst of registrations reaches each worker as one delta.
          if (System.nanoTime() - nextCheckNanos >= 0) {
            nextCheckNanos = System.nanoTime() + TIMER_INTERVAL.toNanos() / 2;
            current.directory().checkWorkers();
          }
          current.scheduler().runRound(current.log().clock().getTimeMillis());
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        KeymineException failure = KeymineException.from(e);
        if (!closed) {
          LOGGER.log(
              Level.WARNING,
              "Scheduling round failed: " + failure.getMessage(),
              failure.getCode() == ErrorCode.UNAVAILABLE ? null : failure);
        }
      }
    }
    endTerm();
  }

  private @Nullable LeaderTerm followLeadership() {
    if (findTerm() != null) {
      return term;
    }
    endTerm();
    WatermarkCheck check = findWatermarkCheck();
    Leadership leadership = store.getLeadership();
    if (check == null && leadership.isLeader()) {
      TermLog log = new TermLog(store, leadership.term(), new StateQuota(state, heapBytes));
      check = new WatermarkCheck(state, log, startNanos, changeSignal::notifyWaiter);
      watermarkCheck = check;
      check.fetchWatermarks(transport);
    }
    if (check != null && !check.isWaiting() && !check.isRolledBack()) {
      term = LeaderTerm.start(state, check.getLog(), transport, changeSignal::notifyWaiter);
      LOGGER.log(Level.INFO, "Scheduling as the leader of term " + leadership.term());
    }
    return term;
  }

  private void endTerm() {
    LeaderTerm ended = term;
    term = null;
    if (ended != null) {
      ended.clockPoller().close();
      ended.snapshots().cancelCreations();
      ended.uploads().stopMaintenance();
    }
  }
}
