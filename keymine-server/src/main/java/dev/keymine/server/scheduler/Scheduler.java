package dev.keymine.server.scheduler;

import dev.keymine.api.JobProgress;
import dev.keymine.api.JobState;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.MembershipVersion;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.scheduler.DriverPlanner.RunningJob;
import dev.keymine.server.scheduler.DriverPlanner.WaitingJob;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobExecution.WithdrawalCause;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.storage.spi.Snapshot;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings the drivers in line with the jobs and the live workers. Each round derives everything from
 * the current state, so a round that fails, or a change of leader, loses nothing. One thread runs
 * the rounds.
 */
public final class Scheduler {
  /** A driver that has not delivered a result this long after the job's timeout is abandoned. */
  private static final long TIMEOUT_GRACE_MILLIS = 120_000;

  /**
   * A driver that is held this long, doubled with each return to its host, although the leader
   * reaches the shards' workers, moves to another host: the cut may be between its host and those
   * workers.
   */
  private static final long RELOCATION_MILLIS = 15_000;

  /**
   * A held job that yielded its slot is not restarted sooner, unless the workers change, or held
   * jobs would evict in turn.
   */
  private static final long HELD_RETRY_MILLIS = 10_000;

  /** A held driver keeps its slot this long, so that a worker's restart preempts nothing. */
  private static final long HOLD_GRACE_MILLIS = 5_000;

  /** A holder that no driver hears in time may only be busy, and the last driver needs time too. */
  private static final int MAX_HANDOVER_MOVE_COUNT = 3;

  private static final System.Logger LOGGER = System.getLogger(Scheduler.class.getName());

  /**
   * The jobs that have no driver: their position from 1, or the shards that they wait for.
   *
   * @param holdCauses the {@link JobProgress#holdCauses} of each job's last driver
   */
  record QueueStatus(
      Map<String, Integer> positions,
      Map<String, List<String>> unreachableShards,
      Map<String, List<String>> holdCauses) {}

  /**
   * A driver's report that it cannot reach shards.
   *
   * @param sinceMillis since when the leader reaches those shards, but the driver does not
   */
  private record Hold(
      DriverId driver,
      String workerId,
      List<String> shardIds,
      boolean heldForFiles,
      List<String> causes,
      long firstMillis,
      long sinceMillis) {}

  private record AvailabilityKey(List<SnapshotBinding> snapshots, boolean usesCopies) {}

  private final ClusterState state;
  private final TermLog log;
  private final WorkerDirectory directory;
  private final BiConsumer<JobRecord, List<String>> expireJob;
  private final Map<String, Hold> holds = new HashMap<>();
  private final DriverFailures driverFailures = new DriverFailures();

  /**
   * By job and host, the drivers that failed, or were withdrawn while held, although the leader
   * reached the shards.
   */
  private final Map<String, Map<String, Integer>> holdCounts = new HashMap<>();

  /** By job id and leaving worker, the drivers that were moved because they could not reach it. */
  private final Map<List<String>, Integer> handoverMoveCounts = new HashMap<>();

  /** The jobs whose latest driver was on a leaving worker. */
  private final Set<String> displacedJobIds = new HashSet<>();

  private final Map<String, Long> retryTimesMillis = new HashMap<>();
  private final Map<AvailabilityKey, Availability> availabilities = new HashMap<>();
  private MembershipVersion availabilityVersion = MembershipVersion.NONE;
  private long stateVersion;
  private long segmentsVersion;
  private volatile QueueStatus queueStatus = new QueueStatus(Map.of(), Map.of(), Map.of());

  /** {@code expireJob} ends a job, with its unreachable shards, at its timeout without blocking. */
  public Scheduler(
      ClusterState state,
      TermLog log,
      WorkerDirectory directory,
      BiConsumer<JobRecord, List<String>> expireJob) {
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.expireJob = expireJob;
    // A reply to a heartbeat may precede the first round.
    directory.publishLostShards(listSearchedSnapshots(state.getActiveJobs()));
  }

  long getTimeMillis() {
    return log.clock().getTimeMillis();
  }

  QueueStatus getQueueStatus() {
    return queueStatus;
  }

  public void runRound(long nowMillis) {
    ClusterState.ActiveJobs active = state.getActiveJobs();
    directory.publishDraining(state.listWorkers());
    directory.publishAssignments(active);
    Set<String> activeIds =
        active.jobs().stream().map(JobRecord::getId).collect(Collectors.toSet());
    holds.keySet().retainAll(activeIds);
    holdCounts.keySet().retainAll(activeIds);
    displacedJobIds.retainAll(activeIds);
    handoverMoveCounts
        .keySet()
        .removeIf(
            key -> !activeIds.contains(key.getFirst()) || !directory.isLeaving(key.getLast()));
    driverFailures.retainJobs(activeIds);
    retryTimesMillis.values().removeIf(timeMillis -> timeMillis <= nowMillis);
    MembershipVersion membershipVersion = directory.getVersion();
    if (!membershipVersion.equals(availabilityVersion)) {
      // The worker that a held job waits for may have returned.
      retryTimesMillis.clear();
    }
    long reportedVersion = directory.getSegmentsVersion();
    if (!membershipVersion.equals(availabilityVersion)
        || active.version() != stateVersion
        || reportedVersion != segmentsVersion) {
      availabilities.clear();
      segmentsVersion = reportedVersion;
      availabilityVersion = membershipVersion;
      stateVersion = active.version();
      directory.publishLostShards(listSearchedSnapshots(active));
    }

    List<Command.Withdrawal> withdrawals = new ArrayList<>();
    List<RunningJob> running = new ArrayList<>();
    List<WaitingJob> waiting = new ArrayList<>();
    Map<String, List<String>> unreachableShards = new HashMap<>();
    Map<String, List<String>> holdCauses = new HashMap<>();
    for (JobRecord job : active.jobs()) {
      long remainingMillis = job.submission().getRemainingMillis(nowMillis);
      String failedHostId = driverFailures.pollFailedHost(job, nowMillis);
      if (failedHostId != null) {
        incrementHoldCount(job.getId(), failedHostId);
      }
      if (job.state() == JobState.RUNNING) {
        driverFailures.recordHost(job.getId(), job.getPlacement().workerId());
        driverFailures.recordProgress(job.getId(), directory.findProgress(job));
        if (directory.isLeaving(job.getPlacement().workerId())) {
          displacedJobIds.add(job.getId());
        } else {
          displacedJobIds.remove(job.getId());
        }
        updateHold(job, nowMillis);
        Hold hold = holds.get(job.getId());
        Command.Withdrawal withdrawal = checkDriver(job, hold, nowMillis);
        if (withdrawal != null) {
          withdrawals.add(withdrawal);
        } else if (remainingMillis < -TIMEOUT_GRACE_MILLIS) {
          expireJob.accept(job, hold == null ? List.of() : hold.shardIds());
        } else {
          running.add(new RunningJob(job, hold != null && isLasting(hold, job, nowMillis)));
        }
        continue;
      }
      Hold hold = holds.get(job.getId());
      Availability availability = getAvailability(job);
      List<String> shardIds = availability.unreachableShards();
      if (hold != null && retryTimesMillis.containsKey(job.getId())) {
        shardIds = hold.shardIds();
        holdCauses.put(job.getId(), hold.causes());
      }
      if (!shardIds.isEmpty()) {
        unreachableShards.put(job.getId(), shardIds);
      }
      if (remainingMillis <= 0) {
        expireJob.accept(job, shardIds);
      } else if (shardIds.isEmpty()
          && !availability.shardWorkerIds().isEmpty()
          && driverFailures.isRestartDue(job.getId(), nowMillis)) {
        waiting.add(
            new WaitingJob(
                job,
                selectPreferredHosts(job, availability),
                getHoldCounts(job),
                hold != null && hold.heldForFiles()));
      }
    }
    waiting = DriverPlanner.sortFairly(waiting, running);
    Map<String, Integer> positions = new HashMap<>();
    waiting.forEach(next -> positions.put(next.job().getId(), positions.size() + 1));
    queueStatus = new QueueStatus(positions, unreachableShards, holdCauses);

    // The withdrawn jobs must compete for the slots, so nothing starts until they are queued.
    if (!withdrawals.isEmpty()) {
      submitDecisions(withdrawals, List.of(), nowMillis);
    } else if (!waiting.isEmpty()) {
      startDrivers(waiting, running, nowMillis);
    }
  }

  /** Returns the snapshots of the jobs that have begun, and that can continue on codes alone. */
  private List<Snapshot> listSearchedSnapshots(ClusterState.ActiveJobs active) {
    return active.jobs().stream()
        .filter(
            job -> job.execution().startCount() > 0 && !job.submission().options().readsRowValues())
        .map(job -> job.submission().listSnapshots().getFirst())
        .distinct()
        .map(state::findSnapshot)
        .filter(Objects::nonNull)
        .toList();
  }

  /** In a rolling replacement, any old worker may leave next, and would move the driver again. */
  private Set<String> selectPreferredHosts(JobRecord job, Availability availability) {
    return displacedJobIds.contains(job.getId())
        ? directory.findNewestWorker().map(Set::of).orElse(Set.of())
        : availability.shardWorkerIds();
  }

  private List<WorkerRegistration> listHosts() {
    return state.listWorkers().stream()
        .map(WorkerRecord::registration)
        .filter(worker ->
            directory.isAlive(worker.getWorkerId()) && !directory.isDraining(worker.getWorkerId()))
        .toList();
  }

  private double getStolenCpuShare(String workerId) {
    WorkerReport report = directory.findReport(workerId);
    return report == null ? 0 : report.stolenCpuShare();
  }

  private void startDrivers(List<WaitingJob> waiting, List<RunningJob> running, long nowMillis) {
    DriverPlanner.Plan plan =
        DriverPlanner.planDrivers(
            waiting, running, listHosts(), this::getStolenCpuShare, nowMillis);
    List<Command.Withdrawal> withdrawals = new ArrayList<>();
    for (DriverId driver : plan.preemptions()) {
      withdrawals.add(
          new Command.Withdrawal(driver, WithdrawalCause.PREEMPTED, "another job needs its slot"));
      if (holds.containsKey(driver.jobId())) {
        retryTimesMillis.put(driver.jobId(), nowMillis + HELD_RETRY_MILLIS);
      }
    }
    if (!plan.starts().isEmpty()) {
      submitDecisions(withdrawals, plan.starts(), nowMillis);
    }
  }

  private void submitDecisions(
      List<Command.Withdrawal> withdrawals, List<Command.DriverStart> starts, long nowMillis) {
    starts.forEach(
        start -> driverFailures.recordHost(start.queued().jobId(), start.placement().workerId()));
    log.submitCommand(
        new Command.ScheduleDrivers(
            withdrawals.stream().map(driverFailures::addProgress).toList(), starts, nowMillis));
    for (Command.Withdrawal withdrawal : withdrawals) {
      Hold hold = holds.get(withdrawal.driver().jobId());
      if (hold != null && hold.sinceMillis() < nowMillis) {
        incrementHoldCount(withdrawal.driver().jobId(), hold.workerId());
      }
      LOGGER.log(
          Level.INFO,
          "job=%s epoch=%d: driver withdrawn because %s"
              .formatted(
                  withdrawal.driver().jobId(),
                  withdrawal.driver().epoch(),
                  withdrawal.description()));
    }
  }

  private void updateHold(JobRecord job, long nowMillis) {
    JobProgress progress = directory.findProgress(job);
    Hold previous = holds.get(job.getId());
    boolean continues = previous != null && previous.driver().equals(job.getDriverId());
    if (progress == null && continues) {
      // The host has restarted, and its driver was held until then.
      return;
    }
    if (progress == null || progress.unreachableShards().isEmpty()) {
      holds.remove(job.getId());
      return;
    }
    holds.put(
        job.getId(),
        new Hold(
            job.getDriverId(),
            job.getPlacement().workerId(),
            progress.unreachableShards(),
            progress.heldForFiles(),
            progress.holdCauses(),
            previous != null && continues ? previous.firstMillis() : nowMillis,
            // Only the time for which the leader reaches the shards counts towards a relocation.
            previous != null && continues && !getAvailability(job).shardWorkerIds().isEmpty()
                ? previous.sinceMillis()
                : nowMillis));
  }

  /**
   * Returns false just after the shards have left or returned, when the driver is about to resume.
   */
  private boolean isLasting(Hold hold, JobRecord job, long nowMillis) {
    boolean leaderReachesShards = !getAvailability(job).shardWorkerIds().isEmpty();
    return nowMillis - (leaderReachesShards ? hold.sinceMillis() : hold.firstMillis())
        >= HOLD_GRACE_MILLIS;
  }

  /** Returns why the driver of {@code job} must be replaced, or null if it may go on. */
  private Command.@Nullable Withdrawal checkDriver(
      JobRecord job, @Nullable Hold hold, long nowMillis) {
    String workerId = job.getPlacement().workerId();
    WorkerRegistration host = state.findRegistration(workerId);
    // A held driver does no work, so it cannot have caused the loss of its host. Nor can a driver
    // cause a notice.
    WithdrawalCause lossCause =
        hold == null && !directory.isLeaving(workerId)
            ? WithdrawalCause.HOST_LOST
            : WithdrawalCause.PREEMPTED;
    if (host == null || directory.getLiveness(workerId) == WorkerDirectory.Liveness.DEAD) {
      return new Command.Withdrawal(job.getDriverId(), lossCause, workerId + " stopped answering");
    }
    if (!host.incarnation().equals(job.getPlacement().incarnation())) {
      return new Command.Withdrawal(job.getDriverId(), lossCause, workerId + " restarted");
    }
    if (directory.isLeaving(workerId) && !listHosts().isEmpty()) {
      return new Command.Withdrawal(job.getDriverId(), lossCause, workerId + " is leaving");
    }
    String holderId = directory.findUnreachableLeavingHolder(job).orElse(null);
    if (holderId != null
        && listHosts().size() > 1
        && handoverMoveCounts.merge(List.of(job.getId(), holderId), 1, Integer::sum)
            <= MAX_HANDOVER_MOVE_COUNT) {
      incrementHoldCount(job.getId(), workerId);
      return new Command.Withdrawal(
          job.getDriverId(),
          WithdrawalCause.PREEMPTED,
          "%s cannot reach %s, which is leaving".formatted(workerId, holderId));
    }
    long relocationMillis =
        RELOCATION_MILLIS << Math.min(getHoldCounts(job).getOrDefault(workerId, 0), 5);
    if (hold != null
        && nowMillis - hold.sinceMillis() >= relocationMillis
        && job.submission().getRemainingMillis(nowMillis) > RELOCATION_MILLIS) {
      return new Command.Withdrawal(
          job.getDriverId(), WithdrawalCause.PREEMPTED, workerId + " cannot reach the shards");
    }
    return null;
  }

  private void incrementHoldCount(String jobId, String workerId) {
    holdCounts.computeIfAbsent(jobId, _ -> new HashMap<>()).merge(workerId, 1, Integer::sum);
  }

  private Map<String, Integer> getHoldCounts(JobRecord job) {
    return holdCounts.getOrDefault(job.getId(), Map.of());
  }

  private Availability getAvailability(JobRecord job) {
    return availabilities.computeIfAbsent(
        new AvailabilityKey(
            job.submission().listSnapshots(), !job.submission().options().readsRowValues()),
        key -> {
          // The snapshot is absent if it was deleted, after the job ended, during this round.
          JobSnapshots snapshots = state.findSnapshots(job.submission());
          return snapshots == null
              ? new Availability(List.of(), Set.of())
              : Availability.ofAll(snapshots, directory, key.usesCopies());
        });
  }
}
