package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Submits, polls, cancels, fetches and deletes its own jobs, and reads those of all clients. */
final class JobClient {
  private static final int MAX_OPEN_JOBS = 2;
  private static final int RECENT_JOB_COUNT = 30;

  private final RecordingClient client;
  private final TableCatalog catalog;
  private final KnownObjects known;
  private final Random random;
  private final List<Event> openSubmits = new ArrayList<>();
  private int submitCount;

  JobClient(RecordingClient client, TableCatalog catalog, KnownObjects known, Random random) {
    this.client = client;
    this.catalog = catalog;
    this.known = known;
    this.random = random;
  }

  void runStep() throws InterruptedException {
    // Held jobs must not stop the load, so there is a chance of a submit at any number of them.
    if (openSubmits.size() < MAX_OPEN_JOBS || random.nextInt(4 * openSubmits.size()) == 0) {
      submitJob();
    }
    if (!openSubmits.isEmpty()) {
      pollOwnJob(openSubmits.get(random.nextInt(openSubmits.size())));
      readAnyObject();
    }
    Thread.sleep(random.nextInt(100));
  }

  private void submitJob() throws InterruptedException {
    SnapshotName snapshot =
        KnownObjects.selectRecent(known.liveSnapshots, Integer.MAX_VALUE, random);
    String requestId = snapshot.runId() + "." + client.getName() + "." + submitCount++;
    JsonObject request =
        new JsonObject()
            .set("snapshot", snapshot.toString())
            .set("request_id", requestId)
            .set(
                "options", createOptions(catalog.getTable(snapshot.tableIndex()).getColumnNames()));
    Event submit = client.execute(Operation.SUBMIT_JOB, requestId, request);
    if (submit.status() == Event.OK) {
      openSubmits.add(submit);
      known.jobIds.add(submit.response().getString("id"));
    }
  }

  /**
   * Varies the columns too, because an equal job is answered from the stored result. A third of the
   * jobs keep them all, so that they find the baseline of an earlier job.
   */
  private JsonObject createOptions(List<String> columnNames) {
    List<String> shuffledNames = new ArrayList<>(columnNames);
    Collections.shuffle(shuffledNames, random);
    return new JsonObject()
        .set(
            "exclude_columns",
            List.copyOf(shuffledNames.subList(0, random.nextInt(3) == 0 ? 0 : random.nextInt(4))))
        .set("previous", random.nextInt(8) == 0 ? "none" : null)
        .set("nulls", random.nextInt(3) == 0 ? "distinct" : "equal")
        .set("keys_only", random.nextInt(8) == 0)
        .set("max_lhs", random.nextInt(5) == 0 ? random.nextInt(5) : null)
        .set("timeout_millis", random.nextInt(5) == 0 ? 50 << random.nextInt(8) : null)
        .set(
            "reducers",
            random.nextBoolean() ? random.nextInt(1, catalog.getWorkerIds().size() + 1) : null)
        .set(
            "priority",
            List.of("low", "normal", "normal", "normal", "high").get(random.nextInt(5)));
  }

  private void pollOwnJob(Event submit) throws InterruptedException {
    String jobId = submit.response().getString("id");
    Event status =
        switch (random.nextInt(40)) {
          case 0 -> client.execute(Operation.CANCEL_JOB, jobId);
          case 1, 2, 3 -> client.execute(Operation.SUBMIT_JOB, submit.subject(), submit.request());
          case 4 ->
              client.execute(
                  Operation.SUBMIT_JOB, submit.subject(), createConflictingRequest(submit));
          default ->
              client.execute(
                  Operation.GET_JOB,
                  jobId,
                  new JsonObject().set("wait_millis", random.nextInt(500)));
        };
    if (status.showsFinalState() || status.status() == Event.NOT_FOUND) {
      openSubmits.remove(submit);
      if (status.showsResult()) {
        client.execute(Operation.GET_RESULT, jobId);
      }
      if (random.nextInt(5) == 0) {
        client.execute(Operation.DELETE_JOB, jobId);
      }
    }
  }

  private static JsonObject createConflictingRequest(Event submit) {
    return new JsonObject()
        .set("snapshot", submit.request().getString("snapshot"))
        .set("request_id", submit.subject())
        .set("options", new JsonObject().set("max_lhs", 5));
  }

  private void readAnyObject() throws InterruptedException {
    if (random.nextInt(10) == 0) {
      client.selectCoordinator(random);
    }
    String jobId =
        KnownObjects.selectRecent(
            known.jobIds, random.nextInt(4) == 0 ? Integer.MAX_VALUE : RECENT_JOB_COUNT, random);
    if (client.execute(Operation.GET_JOB, jobId).showsResult() && random.nextInt(4) == 0) {
      client.execute(Operation.GET_RESULT, jobId);
    }
    if (random.nextInt(10) == 0) {
      client.execute(
          Operation.GET_SNAPSHOT,
          KnownObjects.selectRecent(known.allSnapshots, Integer.MAX_VALUE, random).toString());
    }
  }
}
