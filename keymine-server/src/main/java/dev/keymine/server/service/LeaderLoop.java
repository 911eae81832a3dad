package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Signal;
import dev.keymine.common.Version;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.Leadership;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.ConfirmDrivers;
import dev.keymine.server.protocol.ConfirmLeader;
import dev.keymine.server.protocol.DeliverResult;
import dev.keymine.server.protocol.DescribeCoordinator;
import dev.keymine.server.protocol.FetchMembership;
import dev.keymine.server.protocol.FetchSpecification;
import dev.keymine.server.protocol.FindDeletedSnapshots;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.ReportFailure;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.scheduler.WorkerRequests;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.StateQuota;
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
    router.register(ConfirmLeader.class, _ -> new ConfirmLeader.Reply(getTerm().log().term()));
    router.register(
        DescribeCoordinator.class,
        _ -> new DescribeCoordinator.Reply(Version.CURRENT, store.isJoined()));
    router.register(Heartbeat.class, request -> getRequests().handleHeartbeat(request));
    router.register(
        FetchMembership.class, request -> getTerm().directory().getChanges(request.knownVersion()));
    router.register(FetchSpecification.class, request -> getRequests().fetchSpecification(request));
    router.register(DeliverResult.class, request -> getRequests().deliverResult(request));
    router.register(ReportFailure.class, request -> getRequests().reportFailure(request));
    router.register(ConfirmDrivers.class, this::confirmDrivers);
    router.register(FindDeletedSnapshots.class, this::findDeletedSnapshots);
    thread.start();
  }

  /** Returns null unless this coordinator is the leader and has started its term. */
  @Nullable LeaderTerm findTerm() {
    LeaderTerm current = term;
    Leadership leadership = store.getLeadership();
    return current != null && leadership.isLeader() && leadership.term() == current.log().term()
        ? current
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
      throw new KeymineException(ErrorCode.UNAVAILABLE, "This coordinator is not the leader");
    }
    return current;
  }

  private WorkerRequests getRequests() {
    return getTerm().workerRequests();
  }

  private ConfirmDrivers.Reply confirmDrivers(ConfirmDrivers request) {
    getTerm().log().awaitReadBarrier();
    return new ConfirmDrivers.Reply(
        state.getActiveJobs().jobs().stream()
            .filter(job -> job.state() == JobState.RUNNING)
            .filter(job -> job.getPlacement().incarnation().equals(request.incarnation()))
            .map(JobRecord::getDriverId)
            .toList());
  }

  /** Pending uploads are excluded first, because an upload is stored before it stops pending. */
  private FindDeletedSnapshots.Reply findDeletedSnapshots(FindDeletedSnapshots request) {
    LeaderTerm current = getTerm();
    List<StoredUpload> uploads =
        request.uploads().stream()
            .filter(upload -> !current.uploads().isPending(upload.id()))
            .toList();
    return current
        .workerRequests()
        .findDeletedSnapshots(new FindDeletedSnapshots(request.snapshotIds(), uploads));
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
          current.scheduler().runRound(System.currentTimeMillis());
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
    if (findTerm() == null) {
      endTerm();
      Leadership leadership = store.getLeadership();
      if (leadership.isLeader()) {
        TermLog log = new TermLog(store, leadership.term(), new StateQuota(state, heapBytes));
        term = LeaderTerm.start(state, log, transport, changeSignal::notifyWaiter);
        LOGGER.log(Level.INFO, "Scheduling as the leader of term " + leadership.term());
      }
    }
    return term;
  }

  private void endTerm() {
    LeaderTerm ended = term;
    term = null;
    if (ended != null) {
      ended.snapshots().cancelCreations();
      ended.uploads().stopMaintenance();
    }
  }
}
