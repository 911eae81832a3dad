package dev.keymine.server.scheduler;

import dev.keymine.api.JobOptions;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.DriverPlacement;
import dev.keymine.server.state.JobRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/**
 * The scheduling policy: from the waiting jobs, the running drivers and the free hosts, decides
 * which drivers start and which are preempted. It has no side effects. See docs/scheduling.md.
 */
final class DriverPlanner {
  /** A worker's driver memory is divided into this many equal slots. */
  static final int SLOTS_PER_HOST = 4;

  /** A large share leaves one slot, so that one job cannot fill a cluster of one worker. */
  static final int LARGE_SLOT_COUNT = 3;

  static final int MAX_SMALL_COLUMN_COUNT = 32;

  /** So that one endless search does not block its own user's other jobs. */
  private static final int MIN_DRIVERS_PER_USER = 2;

  /** A driver runs this long before another user's job preempts it to even the users' shares. */
  static final long MIN_RUN_MILLIS = 5_000;

  /** After this, doubled with each start, a driver yields to a user who has no driver at all. */
  static final long TIME_SLICE_MILLIS = 60_000;

  /** All workers wait for a driver's steps, so it avoids a machine that loses more to its host. */
  private static final double MAX_STOLEN_CPU_SHARE = 0.2;

  /**
   * A job that could run now.
   *
   * @param preferredHostIds normally the workers that have its shards
   * @param holdCounts by host, how many of the job's drivers failed or could not reach the shards
   *     there
   * @param heldForFiles whether its last driver reached all workers, and lacked only readable files
   */
  record WaitingJob(
      JobRecord job,
      Set<String> preferredHostIds,
      Map<String, Integer> holdCounts,
      boolean heldForFiles) {}

  /** A job that has a driver. */
  record RunningJob(JobRecord job, boolean held) {}

  /** The decisions. The preemptions make the room that the starts need. */
  record Plan(List<DriverId> preemptions, List<Command.DriverStart> starts) {}

  private static final class Host {
    final WorkerRegistration worker;
    final boolean slow;
    final List<RunningJob> drivers = new ArrayList<>();

    /** Kept free for a job that is ahead in the queue and needs a large share. */
    boolean reserved;

    Host(WorkerRegistration worker, boolean slow) {
      this.worker = worker;
      this.slow = slow;
    }

    int countFreeSlots() {
      int freeCount = SLOTS_PER_HOST;
      for (RunningJob driver : drivers) {
        freeCount -= countSlots(driver.job().getPlacement().large());
      }
      return freeCount;
    }

    boolean hasLargeDriver() {
      return drivers.stream().anyMatch(driver -> driver.job().getPlacement().large());
    }
  }

  private final long nowMillis;
  private final Map<String, Host> hosts = new TreeMap<>();
  private final Map<String, Integer> driverCountByUser = new HashMap<>();
  private final Map<String, Integer> slotCountByUser = new HashMap<>();
  private final long maxDriverMemoryBytes;
  private final Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());

  private DriverPlanner(
      List<RunningJob> running,
      List<WorkerRegistration> workers,
      ToDoubleFunction<String> getStolenCpuShare,
      long nowMillis) {
    this.nowMillis = nowMillis;
    for (WorkerRegistration worker : workers) {
      String id = worker.getWorkerId();
      hosts.put(id, new Host(worker, getStolenCpuShare.applyAsDouble(id) > MAX_STOLEN_CPU_SHARE));
    }
    maxDriverMemoryBytes =
        workers.stream().mapToLong(WorkerRegistration::driverMemoryBytes).max().orElse(0);
    running.forEach(this::addDriver);
  }

  /**
   * Plans one round.
   *
   * @param waiting in the order of {@link #sortFairly}
   * @param workers those that are alive and not draining
   * @param getStolenCpuShare by worker id
   */
  static Plan planDrivers(
      List<WaitingJob> waiting,
      List<RunningJob> running,
      List<WorkerRegistration> workers,
      ToDoubleFunction<String> getStolenCpuShare,
      long nowMillis) {
    DriverPlanner planner = new DriverPlanner(running, workers, getStolenCpuShare, nowMillis);
    // A job that finds no room shows that its user's later jobs of the same class find none.
    Set<List<Object>> blockedClasses = new HashSet<>();
    for (WaitingJob next : waiting) {
      JobRecord job = next.job();
      List<Object> jobClass =
          List.of(getOwner(job), hasHighPriority(job), job.execution().needsLargeShare());
      if (!blockedClasses.contains(jobClass) && !planner.assignDriver(next)) {
        blockedClasses.add(jobClass);
      }
    }
    return planner.plan;
  }

  /**
   * Returns the queue order: high priority first, then round robin over the users, who start with
   * the drivers that they already have. One user's jobs go by priority, then by submit time.
   */
  static List<WaitingJob> sortFairly(List<WaitingJob> inSubmitOrder, List<RunningJob> running) {
    Map<String, Integer> countByUser = new HashMap<>();
    for (RunningJob driver : running) {
      countByUser.merge(getOwner(driver.job()), driver.held() ? 0 : 1, Integer::sum);
    }
    List<WaitingJob> sorted = new ArrayList<>(inSubmitOrder);
    sorted.sort(
        Comparator.comparing((WaitingJob next) -> next.job().submission().options().priority())
            .reversed());
    Map<String, Integer> turnByJobId = new HashMap<>();
    for (WaitingJob next : sorted) {
      turnByJobId.put(next.job().getId(), countByUser.merge(getOwner(next.job()), 1, Integer::sum));
    }
    sorted.sort(
        Comparator.comparing((WaitingJob next) -> !hasHighPriority(next.job()))
            .thenComparingInt(next -> turnByJobId.getOrDefault(next.job().getId(), 0)));
    return sorted;
  }

  private boolean assignDriver(WaitingJob waiting) {
    JobRecord job = waiting.job();
    // Half of the slots stay free for other users, whose jobs then start without a preemption.
    if (!hasHighPriority(job)
        && countDrivers(job) >= MIN_DRIVERS_PER_USER
        && slotCountByUser.getOrDefault(getOwner(job), 0) >= hosts.size() * SLOTS_PER_HOST / 2) {
      return false;
    }
    List<List<Host>> tiers = groupHostsByHoldCount(waiting);
    // A file is unreadable from every host, so a free slot on any of them precedes a preemption.
    if ((waiting.heldForFiles() && startInTiers(waiting, tiers, /* preempts= */ false))
        || startInTiers(waiting, tiers, /* preempts= */ true)) {
      return true;
    }
    if (requiresLargeShare(job)) {
      tiers.stream()
          .flatMap(tier -> listCandidateHosts(waiting, tier, true).stream())
          .filter(host -> !host.hasLargeDriver())
          .findFirst()
          .ifPresent(host -> host.reserved = true);
    }
    return false;
  }

  private boolean startInTiers(WaitingJob waiting, List<List<Host>> tiers, boolean preempts) {
    JobRecord job = waiting.job();
    boolean prefersLarge =
        requiresLargeShare(job) || job.submission().selectedColumnCount() > MAX_SMALL_COLUMN_COUNT;
    for (List<Host> tier : tiers) {
      // On a small host the job takes one slot, so that it restarts on a large one if that is too
      // little.
      boolean large =
          job.execution().needsLargeShare()
              || (requiresLargeShare(job) && tier.stream().anyMatch(this::allowsLargeShare));
      if ((prefersLarge && startInFreeSlots(waiting, tier, true))
          || (!large && startInFreeSlots(waiting, tier, false))
          || (preempts && startByPreemption(waiting, tier, large))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns growing lists of hosts: those where the job was held least often, and then also those
   * with each higher count. Any host may be the only one that reaches all shards.
   */
  private List<List<Host>> groupHostsByHoldCount(WaitingJob waiting) {
    ToIntFunction<Host> holdCount =
        host -> waiting.holdCounts().getOrDefault(host.worker.getWorkerId(), 0);
    return hosts.values().stream()
        .mapToInt(holdCount)
        .distinct()
        .sorted()
        .mapToObj(max ->
            hosts.values().stream().filter(host -> holdCount.applyAsInt(host) <= max).toList())
        .toList();
  }

  private boolean startInFreeSlots(WaitingJob waiting, List<Host> tier, boolean large) {
    for (Host host : listCandidateHosts(waiting, tier, large)) {
      if (host.countFreeSlots() >= countSlots(large)) {
        startDriver(waiting.job(), host, large);
        return true;
      }
    }
    return false;
  }

  private boolean startByPreemption(WaitingJob waiting, List<Host> tier, boolean large) {
    Host bestHost = null;
    List<RunningJob> bestVictims = List.of();
    long bestCostMillis = Long.MAX_VALUE;
    for (Host host : listCandidateHosts(waiting, tier, large)) {
      List<RunningJob> victims = selectVictims(waiting.job(), host, large);
      long costMillis = victims.stream().mapToLong(this::computePreemptionCost).sum();
      if (!victims.isEmpty() && costMillis < bestCostMillis) {
        bestHost = host;
        bestVictims = victims;
        bestCostMillis = costMillis;
      }
    }
    if (bestHost == null) {
      return false;
    }
    for (RunningJob victim : bestVictims) {
      bestHost.drivers.remove(victim);
      updateUserCounts(victim, -1);
      plan.preemptions().add(victim.job().getDriverId());
    }
    startDriver(waiting.job(), bestHost, large);
    return true;
  }

  /** Returns the cheapest drivers whose slots make room for {@code job}, or none if none do. */
  private List<RunningJob> selectVictims(JobRecord job, Host host, boolean large) {
    int missingCount = countSlots(large) - host.countFreeSlots();
    List<RunningJob> candidates =
        host.drivers.stream()
            .filter(driver -> allowsPreemption(job, driver))
            .sorted(Comparator.comparingLong(this::computePreemptionCost))
            .toList();
    for (int i = 0; i < candidates.size(); i++) {
      missingCount -= countSlots(candidates.get(i).job().getPlacement().large());
      if (missingCount <= 0) {
        return candidates.subList(0, i + 1);
      }
    }
    return List.of();
  }

  private boolean allowsPreemption(JobRecord job, RunningJob driver) {
    JobRecord victim = driver.job();
    long runMillis = nowMillis - victim.getPlacement().startTimeMillis();
    if (driver.held()) {
      return true;
    }
    if (hasHighPriority(victim) || hasHighPriority(job)) {
      return !hasHighPriority(victim);
    }
    // The doubling lets a job whose checkpoints are far apart make progress.
    long sliceMillis = TIME_SLICE_MILLIS << Math.min(victim.execution().startCount() - 1, 20);
    return (runMillis >= MIN_RUN_MILLIS && countDrivers(victim) >= countDrivers(job) + 2)
        || (runMillis >= sliceMillis && countDrivers(job) == 0);
  }

  /** Returns the time that a driver has worked, as a bound on what its preemption loses. */
  private long computePreemptionCost(RunningJob driver) {
    return driver.held() ? 0 : nowMillis - driver.job().getPlacement().startTimeMillis();
  }

  /** Returns the hosts of {@code tier} that may run the job, best first. */
  private List<Host> listCandidateHosts(WaitingJob waiting, List<Host> tier, boolean large) {
    return tier.stream()
        .filter(host -> !host.reserved && (!large || allowsLargeShare(host)))
        .sorted(
            Comparator.comparingLong((Host host) -> large ? -host.worker.driverMemoryBytes() : 0)
                .thenComparing(Host::hasLargeDriver)
                .thenComparing(host -> host.slow)
                .thenComparing(
                    host -> !waiting.preferredHostIds().contains(host.worker.getWorkerId()))
                .thenComparingInt(host -> host.drivers.size()))
        .toList();
  }

  private boolean allowsLargeShare(Host host) {
    return host.worker.driverMemoryBytes() >= maxDriverMemoryBytes / 2;
  }

  private void startDriver(JobRecord job, Host host, boolean large) {
    DriverPlacement placement =
        new DriverPlacement(
            host.worker.getWorkerId(),
            host.worker.incarnation(),
            large,
            host.worker.driverMemoryBytes() / SLOTS_PER_HOST * countSlots(large),
            nowMillis);
    plan.starts().add(new Command.DriverStart(job.getDriverId(), placement));
    addDriver(new RunningJob(job.start(placement), false));
  }

  private void addDriver(RunningJob driver) {
    Host host = hosts.get(driver.job().getPlacement().workerId());
    if (host != null) {
      host.drivers.add(driver);
    }
    updateUserCounts(driver, 1);
  }

  private void updateUserCounts(RunningJob driver, int change) {
    if (!driver.held()) {
      driverCountByUser.merge(getOwner(driver.job()), change, Integer::sum);
      slotCountByUser.merge(
          getOwner(driver.job()),
          change * countSlots(driver.job().getPlacement().large()),
          Integer::sum);
    }
  }

  /** Returns how many drivers, not held, the owner of {@code job} has. */
  private int countDrivers(JobRecord job) {
    return driverCountByUser.getOrDefault(getOwner(job), 0);
  }

  private static int countSlots(boolean large) {
    return large ? LARGE_SLOT_COUNT : 1;
  }

  private static String getOwner(JobRecord job) {
    return job.submission().owner();
  }

  private static boolean requiresLargeShare(JobRecord job) {
    return hasHighPriority(job) || job.execution().needsLargeShare();
  }

  private static boolean hasHighPriority(JobRecord job) {
    return job.submission().options().priority() == JobOptions.Priority.HIGH;
  }
}
