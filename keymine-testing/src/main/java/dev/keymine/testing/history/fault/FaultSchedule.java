package dev.keymine.testing.history.fault;

import dev.keymine.testing.history.client.LongJobClient;
import dev.keymine.testing.history.client.Workload;
import dev.keymine.testing.history.record.HistoryFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/**
 * Draws rounds of overlapping faults from a seed. A round loses the disks of at most a minority of
 * the coordinators, and the cluster must recover before the next one, so every round is within
 * docs/guarantees.md.
 */
public final class FaultSchedule {
  private static final int MAX_START_DELAY_MILLIS = 2000;
  private static final int SNAPSHOT_TIMEOUT_SECONDS = 90;

  /** Covers the detection of a dead worker, and about one second of search. */
  private static final Duration SECOND_DRIVER_INTERVAL = Duration.ofSeconds(2);

  /** Rounds 2 to 5 of a cycle are the directed ones, so that even a short run has them. */
  private static final int ROUNDS_PER_CYCLE = 14;

  private final NamespaceCluster cluster;
  private final FaultInjector injector;
  private final Lock snapshotLock;
  private final LongJobClient longJobs;
  private final Random random;
  private final Deque<NodeFault> coordinatorFaults = new ArrayDeque<>();
  private final Deque<NodeFault> workerFaults = new ArrayDeque<>();
  private int roundIndex;
  private int faultCount;

  public FaultSchedule(
      NamespaceCluster cluster, HistoryFile history, Workload workload, long seed) {
    snapshotLock = workload.getSnapshotLock();
    longJobs = workload.getLongJobClient();
    this.cluster = cluster;
    injector = new FaultInjector(cluster, history);
    random = new Random(seed);
  }

  public int getFaultCount() {
    return faultCount;
  }

  /** Returns once every fault of the round is healed. */
  public void runRound() throws IOException, InterruptedException, ExecutionException {
    Thread.sleep(random.nextInt(1500));
    boolean oddCycle = roundIndex / ROUNDS_PER_CYCLE % 2 == 1;
    if (roundIndex % ROUNDS_PER_CYCLE == 0) {
      killDriverBeforeTimeout();
    }
    switch (roundIndex % ROUNDS_PER_CYCLE) {
      case 2 -> {
        injector.cutPowerOfAllNodes(oddCycle);
        faultCount++;
      }
      case 3 -> {
        ClusterNode node = shuffleCopy(cluster.getCoordinators()).getFirst();
        injector.injectNodeFault(NodeFault.DAMAGED_LOG, node, Duration.ZERO, random);
        faultCount++;
      }
      case 4 -> {
        injector.offerElectionToLostDisks(oddCycle, random);
        faultCount += 2;
      }
      case 5 -> changeSourceFiles();
      default -> injectOverlappingFaults();
    }
    roundIndex++;
  }

  /** Cuts the power during a write to the Raft log or, in every third round, the commit file. */
  public void runTornWriteRound() throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(1000, 4000));
    injector.tearWritesOfAllNodes(roundIndex % 3 == 1 ? "commit" : "log_inprogress", random);
    faultCount++;
    roundIndex++;
  }

  /** Leaves the next driver too little time to reach the levels that this one has saved. */
  private void killDriverBeforeTimeout() throws IOException, InterruptedException {
    Optional<String> workerId = longJobs.awaitDriver(SECOND_DRIVER_INTERVAL);
    for (ClusterNode worker : cluster.getWorkers()) {
      if (workerId.filter(worker.getId()::equals).isPresent()) {
        injector.killDriver(worker, SECOND_DRIVER_INTERVAL);
      }
    }
  }

  private void changeSourceFiles() throws IOException, InterruptedException {
    if (!snapshotLock.tryLock(SNAPSHOT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          "No snapshot was created within " + SNAPSHOT_TIMEOUT_SECONDS + " s without a fault");
    }
    try {
      injector.changeSourceFiles(shuffleCopy(cluster.getWorkers()).getFirst());
      faultCount++;
    } finally {
      snapshotLock.unlock();
    }
  }

  private void injectOverlappingFaults() throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    List<ClusterNode> coordinators = shuffleCopy(cluster.getCoordinators());
    if (random.nextInt(3) > 0) {
      Collections.swap(coordinators, 0, coordinators.indexOf(cluster.findLeader()));
    }
    boolean diskLost = false;
    for (ClusterNode node :
        coordinators.subList(0, random.nextInt(1, coordinators.size() / 2 + 2))) {
      NodeFault fault = drawFault(coordinatorFaults);
      if (fault == NodeFault.CORRUPT_CACHE || (fault.losesDisk() && diskLost)) {
        fault = NodeFault.KILL;
      }
      diskLost |= fault.losesDisk();
      tasks.add(createTask(fault, node));
    }
    for (ClusterNode node : shuffleCopy(cluster.getWorkers()).subList(0, random.nextInt(2, 4))) {
      NodeFault fault = drawFault(workerFaults);
      tasks.add(createTask(fault == NodeFault.DAMAGED_LOG ? NodeFault.CORRUPT_CACHE : fault, node));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> task : executor.invokeAll(tasks)) {
        task.get();
      }
    }
    faultCount += tasks.size();
  }

  /** Draws without replacement, so that every kind occurs equally often. */
  private NodeFault drawFault(Deque<NodeFault> remaining) {
    if (remaining.isEmpty()) {
      remaining.addAll(shuffleCopy(List.of(NodeFault.values())));
    }
    return remaining.removeFirst();
  }

  private Callable<Boolean> createTask(NodeFault fault, ClusterNode node) {
    Random taskRandom = new Random(random.nextLong());
    int delayMillis = random.nextInt(MAX_START_DELAY_MILLIS);
    // The long ones outlast the 5 s after which a silent worker counts as dead.
    Duration duration =
        Duration.ofMillis(
            random.nextInt(7) == 0 ? random.nextInt(6000, 8000) : random.nextInt(100, 2500));
    return () -> {
      Thread.sleep(delayMillis);
      injector.injectNodeFault(fault, node, duration, taskRandom);
      return true;
    };
  }

  private <T> List<T> shuffleCopy(List<T> list) {
    List<T> copy = new ArrayList<>(list);
    Collections.shuffle(copy, random);
    return copy;
  }
}
