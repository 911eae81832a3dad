package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import dev.keymine.testing.reference.Item;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** The concurrent clients of a run, and the audit that reads every object after the faults. */
public final class Workload implements AutoCloseable {
  private static final int JOB_CLIENT_COUNT = 6;
  private static final Duration LOG_WRITE_INTERVAL = Duration.ofMillis(5);

  private final ApiEndpoints endpoints;
  private final TableCatalog catalog;
  private final HistoryFile history;
  private final Duration recoveryTimeout;
  private final String runId =
      "history-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  private final KnownObjects known = new KnownObjects(runId);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();
  private final Lock snapshotLock = new ReentrantLock(true);
  private final SnapshotName flagSnapshot;
  private final LongJobClient longJobClient;
  private volatile boolean stopping;

  private interface Step {
    void run() throws InterruptedException;
  }

  /** {@code recoveryTimeout} bounds each wait for a cluster that has no fault any more. */
  public Workload(
      ApiEndpoints endpoints, TableCatalog catalog, HistoryFile history, Duration recoveryTimeout) {
    this.endpoints = endpoints;
    this.catalog = catalog;
    this.history = history;
    this.recoveryTimeout = recoveryTimeout;
    flagSnapshot =
        new SnapshotName(runId, 0, catalog.getFlagTableIndex(), SnapshotName.Layout.REPLICATED);
    longJobClient = new LongJobClient(createClient("long-jobs"), known, flagSnapshot);
  }

  /** Creates a snapshot of every table, and returns while the clients keep running. */
  public void startClients() throws InterruptedException, ExecutionException {
    history.appendInterval(Operation.START_RUN, runId, history.getTimeMicros(), catalog.toJson());
    Random seeds = new Random(catalog.getSeed());
    SnapshotClient snapshotClient =
        new SnapshotClient(
            createClient("snapshots"),
            catalog,
            known,
            runId,
            new Random(seeds.nextLong()),
            /* uploading= */ false);
    List<JobClient> jobClients = new ArrayList<>();
    for (int index = 0; index < JOB_CLIENT_COUNT; index++) {
      jobClients.add(createJobClient("jobs-" + index, JobRequests::drawProfile, seeds.nextLong()));
    }
    jobClients.add(createJobClient("rule-jobs", JobRequests::drawRuleJob, seeds.nextLong()));
    jobClients.add(createJobClient("upload-jobs", JobRequests::drawJobOnUpload, seeds.nextLong()));
    SnapshotClient uploadClient =
        new SnapshotClient(
            createClient("uploads"),
            catalog,
            known,
            runId,
            new Random(seeds.nextLong()),
            /* uploading= */ true);
    jobClients.add(createJobClient("join-jobs", JobRequests::drawJoinJob, seeds.nextLong()));
    waitForTask(
        "The first snapshots",
        startTask(() -> {
          createClient("setup")
              .execute(
                  Operation.SET_CLUSTER_SIZE,
                  "",
                  new JsonObject().set("worker_count", catalog.getWorkerIds().size()));
          for (int index = 0; index < catalog.getTableCount(); index++) {
            snapshotClient.createSnapshot();
          }
          uploadClient.createSnapshot();
          uploadClient.createPermanentSnapshot(flagSnapshot);
          uploadClient.createPermanentSnapshot(known.smallSnapshot);
          uploadClient.createPermanentSnapshot(known.referencedSnapshot);
        }));
    int expectedCount = catalog.getTableCount() + 4;
    if (known.allSnapshots.size() < expectedCount) {
      throw new IllegalStateException(
          "Only %d of %d snapshots were created; the history has the responses"
              .formatted(known.allSnapshots.size(), expectedCount));
    }
    startClient(() -> {
      snapshotLock.lockInterruptibly();
      try {
        snapshotClient.runStep();
      } finally {
        snapshotLock.unlock();
      }
    });
    startClient(
        new RecreationClient(createClient(Event.RECREATION_ACTOR), catalog, snapshotLock, runId)
            ::runStep);
    // Keeps a commit in flight at every fault, and makes the coordinators compact their logs.
    RecordingClient logClient = createClient("log");
    startClient(() -> {
      logClient.execute(Operation.UNDRAIN_WORKER, catalog.getWorkerIds().getFirst());
      Thread.sleep(LOG_WRITE_INTERVAL);
    });
    for (JobClient jobClient : jobClients) {
      startClient(() -> {
        // The first long job gets far, because it does not compete with these.
        longJobClient.awaitFirstResult();
        jobClient.runStep();
      });
    }
    NightlyClient nightlyClient =
        new NightlyClient(
            createClient("nightly-jobs"),
            new JobRequests(catalog, known, new Random(seeds.nextLong())),
            snapshotLock,
            runId);
    startClient(() -> {
      longJobClient.awaitFirstResult();
      nightlyClient.runStep();
    });
    startClient(uploadClient::runStep);
    startClient(longJobClient::runStep);
  }

  public LongJobClient getLongJobClient() {
    return longJobClient;
  }

  /**
   * Returns a lock whose holder may change the source files, because no snapshot is being created.
   */
  public Lock getSnapshotLock() {
    return snapshotLock;
  }

  public int getJobCount() {
    return known.jobIds.size();
  }

  /** Lets each client finish its request, and runs the audit. Returns false after a timeout. */
  public boolean stopAndAudit() throws InterruptedException, ExecutionException {
    stopping = true;
    for (Future<?> client : clients) {
      if (!waitForTask("A client's last request", client)) {
        return false;
      }
    }
    history.appendMarker(Operation.START_AUDIT, "");
    return waitForTask("The audit", startTask(this::auditObjects));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void auditObjects() throws InterruptedException {
    RecordingClient client = createClient("audit");
    List<JobRequests.Request> requests =
        new JobRequests(catalog, known, new Random(catalog.getSeed())).createAuditJobs();
    submitAuditJobs(client, requests, ".audit.");
    // A timeout includes the time in the queue, so the listings must not wait behind these jobs.
    Set<String> awaitedIds = new LinkedHashSet<>(known.jobIds);
    for (String jobId : awaitedIds) {
      client.awaitResult(jobId);
    }
    submitAuditJobs(
        client, known.liveUploads.stream().map(this::createUploadListing).toList(), ".listing.");
    Set<String> jobIds = new LinkedHashSet<>(known.jobIds);
    for (JsonObject job : client.execute(Operation.LIST_JOBS, "").response().getObjects("jobs")) {
      if (job.getString("snapshot").startsWith(runId)) {
        jobIds.add(job.getString("id"));
      }
    }
    for (SnapshotName name : known.allSnapshots) {
      client.execute(Operation.GET_SNAPSHOT, name.toString());
    }
    jobIds.removeAll(awaitedIds);
    for (String jobId : jobIds) {
      client.awaitResult(jobId);
    }
  }

  private void submitAuditJobs(
      RecordingClient client, List<JobRequests.Request> requests, String requestIdInfix)
      throws InterruptedException {
    for (int index = 0; index < requests.size(); index++) {
      Event submit = requests.get(index).submitJob(client, runId + requestIdInfix + index);
      if (submit.status() == Event.OK) {
        known.jobIds.add(submit.response().getString("id"));
      }
    }
  }

  /**
   * A listing reads the uploaded file itself, whereas a search may need only the worker's cache.
   */
  private JobRequests.Request createUploadListing(SnapshotName upload) {
    // No other client lists this rule, so no stored result answers the job.
    JsonObject rule =
        JobRequests.encodeRule(catalog.getTable(upload.tableIndex()), new Item(List.of(0, 1), 2));
    JsonObject options =
        new JsonObject()
            .set("violations", rule)
            .set("timeout_millis", JobRequests.UPLOAD_TIMEOUT_MILLIS);
    return new JobRequests.Request(upload, options);
  }

  private JobClient createJobClient(
      String name, Function<JobRequests, JobRequests.Request> drawRequest, long seed) {
    JobRequests requests = new JobRequests(catalog, known, new Random(seed));
    return new JobClient(
        createClient(name), () -> drawRequest.apply(requests), known, requests.random());
  }

  private RecordingClient createClient(String name) {
    return new RecordingClient(name, endpoints, history);
  }

  private void startClient(Step step) {
    clients.add(
        startTask(() -> {
          while (!stopping) {
            step.run();
          }
        }));
  }

  private Future<?> startTask(Step step) {
    return executor.submit(() -> {
      step.run();
      return true;
    });
  }

  private boolean waitForTask(String description, Future<?> task)
      throws InterruptedException, ExecutionException {
    try {
      task.get(recoveryTimeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException timeout) {
      history.appendMarker(
          Operation.REPORT_FAILURE, description + " did not finish within " + recoveryTimeout);
      return false;
    }
  }
}
