package dev.keymine.server.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobProgress;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.ReleaseReport;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.report.model.EncodedItems;
import dev.keymine.server.protocol.DeliverResult;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.FetchMembership;
import dev.keymine.server.protocol.FetchSpecification;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.MembershipVersion;
import dev.keymine.server.protocol.ReadResultChunk;
import dev.keymine.server.protocol.ReportFailure;
import dev.keymine.server.protocol.ResultChunk;
import dev.keymine.server.protocol.WorkerRelease;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs the drivers that the leader assigns to this worker, and delivers their outcomes. */
public final class DriverHost implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(DriverHost.class.getName());

  /** A job that ends sooner stores no interim result. */
  private static final Duration INTERIM_DELAY = Duration.ofSeconds(5);

  /** A coordinator deletes its copy of a silent leader's file after at most 10 s and one round. */
  private static final Duration ABANDONED_COPY_LIFETIME = Duration.ofSeconds(15);

  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofSeconds(1);

  private final BiFunction<JobSpecification, JobListener, ComputedResult> runJob;
  private final LeaderClient leader;
  private final MembershipCache membership;

  // A driver stays until the leader withdraws it, so that it never runs twice.
  @GuardedBy("this")
  private final Map<DriverId, Driver> drivers = new HashMap<>();

  @GuardedBy("this")
  private List<Thread> stoppingThreads = List.of();

  public DriverHost(
      BiFunction<JobSpecification, JobListener, ComputedResult> runJob,
      LeaderClient leader,
      MembershipCache membership) {
    this.runJob = runJob;
    this.leader = leader;
    this.membership = membership;
  }

  /** Stops the drivers that {@code assignments} lacks, and starts those that are new. */
  synchronized void applyAssignments(List<DriverId> assignments) {
    stopUnassignedDrivers(assignments);
    for (DriverId id : assignments) {
      if (!drivers.containsKey(id)) {
        Driver driver = new Driver(id, stoppingThreads);
        drivers.put(id, driver);
        driver.thread.start();
      }
    }
  }

  private synchronized void stopUnassignedDrivers(List<DriverId> assignments) {
    List<Thread> stopping = new ArrayList<>(stoppingThreads);
    stopping.removeIf(thread -> !thread.isAlive());
    for (Driver driver : List.copyOf(drivers.values())) {
      if (!assignments.contains(driver.id)) {
        drivers.remove(driver.id);
        driver.withdrawn = true;
        driver.thread.interrupt();
        stopping.add(driver.thread);
      }
    }
    stoppingThreads = List.copyOf(stopping);
  }

  public synchronized List<Heartbeat.Driver> listDrivers() {
    return drivers.values().stream()
        .map(driver ->
            new Heartbeat.Driver(
                driver.id, driver.progress, driver.release, driver.unreachableHolderIds))
        .toList();
  }

  public ResultChunk readResultChunk(ReadResultChunk request) {
    return getDelivery(request.driver(), request.deliveryIndex()).readChunk(request.chunkIndex());
  }

  private synchronized Delivery getDelivery(DriverId id, int deliveryIndex) {
    Driver driver = drivers.get(id);
    Delivery delivery = driver == null ? null : driver.deliveriesByIndex.get(deliveryIndex);
    if (delivery == null) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "%s has no result with deliveryIndex=%d".formatted(id, deliveryIndex));
    }
    return delivery;
  }

  @Override
  public void close() {
    applyAssignments(List.of());
  }

  private final class Driver implements JobListener {
    final DriverId id;
    final Thread thread;
    volatile boolean withdrawn;
    volatile @Nullable JobProgress progress;
    volatile WorkerRelease release = WorkerRelease.NONE;
    volatile List<String> unreachableHolderIds = List.of();

    /** The result files that the leader may be fetching. */
    final Map<Integer, Delivery> deliveriesByIndex = new ConcurrentHashMap<>();

    private volatile GrowingResult growingResult = new GrowingResult(this::deliverFile);
    private final AtomicInteger deliveryCount = new AtomicInteger();

    /** At most the latest one. */
    private final BlockingQueue<JobOutcome> interimOutcomes = new LinkedBlockingQueue<>();

    Driver(DriverId id, List<Thread> predecessors) {
      this.id = id;
      this.thread =
          Thread.ofVirtual().name("driver-" + id.jobId()).unstarted(() -> run(predecessors));
    }

    @Override
    public List<WorkerCapacity> listLiveWorkers() {
      return membership.listLiveWorkers();
    }

    @Override
    public long countLostWorkers() {
      return membership.countLostWorkers();
    }

    @Override
    public String getHost(String workerId) {
      return membership.getHost(workerId);
    }

    @Override
    public void reportProgress(JobProgress next) {
      progress = next;
    }

    @Override
    public ReleaseReport startReleaseReport() {
      MembershipVersion version = membership.subscribe();
      return new ReleaseReport() {
        @Override
        public void releaseWorkers(Set<String> workerIds, Set<String> holderIds) {
          release = new WorkerRelease(version, List.copyOf(workerIds), List.copyOf(holderIds));
        }

        @Override
        public boolean isOutdated() {
          return !version.equals(membership.getVersion());
        }
      };
    }

    @Override
    public void reportUnreachableHolders(List<String> workerIds) {
      unreachableHolderIds = workerIds;
    }

    @Override
    public void reportInterimResult(JobOutcome outcome) {
      interimOutcomes.clear();
      interimOutcomes.add(outcome);
    }

    @Override
    public void reportResultBlocks(List<EncodedItems.Entry> blocks) {
      growingResult.addBlocks(blocks);
    }

    @Override
    public void discardResultBlocks() {
      growingResult.close();
      growingResult = new GrowingResult(this::deliverFile);
    }

    @Override
    public boolean removesCheckpoints() {
      return true;
    }

    private void run(List<Thread> predecessors) {
      try {
        // The memory of this driver's slots may still be in use by the drivers that it replaces.
        for (Thread predecessor : predecessors) {
          predecessor.join(Duration.ofSeconds(2));
        }
        deliverFinalResult(computeResult());
      } catch (InterruptedException | IOException | RuntimeException | Error e) {
        discardResultBlocks();
        reportFailure(KeymineException.from(e));
      }
    }

    /** Only the encoded result outlives this call, however long the delivery takes. */
    private ComputedResult computeResult() {
      JobSpecification specification = leader.callUntilAnswered(new FetchSpecification(id));
      membership.applyChanges(
          leader.callUntilAnswered(new FetchMembership(membership.subscribe())));
      logEvent(Level.INFO, "driver started on snapshot " + specification.snapshot().name(), null);
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        executor.execute(this::deliverInterimResults);
        try {
          ComputedResult result = runJob.apply(specification, this);
          logEvent(Level.INFO, "search ended", null);
          JobProgress last = progress;
          progress = last == null ? null : last.toStorePhase();
          return result;
        } finally {
          executor.shutdownNow();
          interimOutcomes.clear();
        }
      }
    }

    /**
     * Runs until an interrupt. A result that cannot be stored is dropped, since later ones have its
     * items.
     */
    private void deliverInterimResults() {
      try {
        Thread.sleep(INTERIM_DELAY);
        while (true) {
          try {
            deliverResult(ComputedResult.encodeOutcome(interimOutcomes.take()));
          } catch (IOException | KeymineException e) {
            logEvent(
                Level.INFO,
                "interim result not stored: " + KeymineException.from(e).getCode(),
                null);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private void deliverFinalResult(ComputedResult result) throws IOException {
      try (result) {
        if (!growingResult.finishDelivery(result)) {
          discardResultBlocks();
          deliverResult(result);
        }
      } finally {
        // The driver stays listed until the leader withdraws it.
        discardResultBlocks();
      }
    }

    private void deliverResult(ComputedResult result) {
      try (Delivery delivery = new Delivery()) {
        delivery.offerChunks(result.chunks(), result.summary());
        deliverFile(delivery);
      }
    }

    /** Returns once a leader has committed the file. Each new leader fetches it from the start. */
    private void deliverFile(Delivery delivery) {
      int index = deliveryCount.incrementAndGet();
      deliveriesByIndex.put(index, delivery);
      try {
        while (!tryDeliverFile(index, delivery)) {
          Futures.sleep(FULL_DISK_RETRY_DELAY);
        }
      } finally {
        deliveriesByIndex.remove(index);
      }
    }

    /** Returns false if the copies of an earlier leader may still take the file's disk space. */
    private boolean tryDeliverFile(int index, Delivery delivery) {
      try {
        leader.callUntilAnswered(
            new DeliverResult(id, index, Version.CURRENT, delivery.readChunk(0)));
        return true;
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.DISK_FULL
            || !leader.hasChangedTermWithin(ABANDONED_COPY_LIFETIME)) {
          throw e;
        }
        return false;
      }
    }

    private void reportFailure(KeymineException failure) {
      if (withdrawn) {
        logEvent(Level.DEBUG, "driver withdrawn", null);
        return;
      }
      // Messages of other codes can quote a malformed row, which does not belong in a log.
      logEvent(
          Level.WARNING,
          "driver failed with " + failure.getCode(),
          failure.getCode() == ErrorCode.INTERNAL ? failure : null);
      ReportFailure report =
          new ReportFailure(id, failure.getCode(), String.valueOf(failure.getMessage()));
      // An unrelated interrupt must not suppress the report: the job would stay running
      // permanently.
      while (!withdrawn) {
        var _ = Thread.interrupted();
        try {
          leader.call(report);
          return;
        } catch (KeymineException e) {
          if (e.getCode() == ErrorCode.STALE_EPOCH) {
            return;
          }
        }
        LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
      }
    }

    private void logEvent(Level level, String event, @Nullable Throwable cause) {
      LOGGER.log(level, "job=" + id.jobId() + " epoch=" + id.epoch() + ": " + event, cause);
    }
  }
}
