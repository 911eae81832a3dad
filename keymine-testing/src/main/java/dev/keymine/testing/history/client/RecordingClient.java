package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.record.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/**
 * One client of the public API, which records every attempt. It stays with a coordinator until that
 * one refuses or fails, so it keeps reading from a deposed leader that still answers.
 */
final class RecordingClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Set<String> UNRECORDED_FIELDS =
      Set.of("progress", "options", "stats", "columns");

  /** Each shows that a job took a path that small tables without faults do not need. */
  private static final List<String> RECORDED_COUNTERS =
      List.of(
          "background_passes",
          "backups_started",
          "bytes_saved_by_compression",
          "near_rule_regions",
          "partial_tasks",
          "candidate_routes",
          "heavy_routes",
          "projected_routes",
          "checkpoints_restored",
          "compacted_ranges",
          "compaction_faults",
          "compared_changed_rows",
          "copied_segments",
          "deviant_rows",
          "later_tasks",
          "set_syncs",
          "cells",
          "block_shuffles",
          "later_waves",
          "lost_agree_sets",
          "new_pair_shuffles",
          "redundant_rows",
          "retries",
          "wide_shuffles");

  private final String name;
  private final ApiEndpoints endpoints;
  private final HistoryFile history;
  private int coordinatorIndex;

  RecordingClient(String name, ApiEndpoints endpoints, HistoryFile history) {
    this.name = name;
    this.endpoints = endpoints;
    this.history = history;
  }

  String getName() {
    return name;
  }

  void selectCoordinator(Random random) {
    coordinatorIndex = random.nextInt(endpoints.getUrls().size());
  }

  Event execute(Operation operation, String subject) throws InterruptedException {
    return execute(operation, subject, new JsonObject());
  }

  Event execute(Operation operation, String subject, JsonObject request)
      throws InterruptedException {
    return repeatRequest(operation, subject, request, request.isEmpty() ? "" : request.format());
  }

  /** The history omits {@code content}, which must be ASCII. */
  Event uploadFile(String snapshotName, String content) throws InterruptedException {
    return repeatRequest(Operation.UPLOAD_FILE, snapshotName, new JsonObject(), content);
  }

  /** Waits until the job is final or deleted, and reads its result, if any. */
  void awaitResult(String jobId) throws InterruptedException {
    Event status;
    do {
      status = execute(Operation.GET_JOB, jobId, new JsonObject().set("wait_millis", 2000));
    } while (status.status() == Event.OK && !status.showsFinalState());
    readResult(status);
  }

  /** Reads the final or interim result that the job's {@code status} shows, if any. */
  void readResult(Event status) throws InterruptedException {
    JsonObject job = status.response();
    if (status.showsResult()) {
      execute(
          Operation.GET_RESULT,
          job.getString("id"),
          new JsonObject().set("kind", job.getString("kind")));
    } else if (status.showsInterimResult() && job.getString("kind").equals("profile")) {
      execute(Operation.GET_INTERIM_RESULT, job.getString("id"));
    }
  }

  /** Repeats the request until the answer is definite, or the thread is interrupted. */
  private Event repeatRequest(Operation operation, String subject, JsonObject request, String body)
      throws InterruptedException {
    while (true) {
      Event event = sendAttempt(operation, subject, request, body);
      if (!event.isRetryable()) {
        return event;
      }
      int leaderIndex =
          event.status() == Event.NOT_LEADER
              ? endpoints
                  .getUrls()
                  .indexOf(
                      String.valueOf(event.response().getObject("error").findString("leader_url")))
              : -1;
      coordinatorIndex =
          leaderIndex >= 0 ? leaderIndex : (coordinatorIndex + 1) % endpoints.getUrls().size();
      Thread.sleep(RETRY_DELAY);
    }
  }

  private Event sendAttempt(Operation operation, String subject, JsonObject request, String body)
      throws InterruptedException {
    String[] route =
        switch (operation) {
          case CREATE_SNAPSHOT -> new String[] {"POST", "snapshots"};
          case GET_SNAPSHOT -> new String[] {"GET", "snapshots/" + subject};
          case DELETE_SNAPSHOT ->
              new String[] {"DELETE", "snapshots/" + subject + "?id=" + request.getString("id")};
          case SUBMIT_JOB -> new String[] {"POST", "jobs"};
          case GET_JOB ->
              new String[] {
                "GET", "jobs/" + subject + "?wait_millis=" + request.getInt("wait_millis", 0, 0)
              };
          case CANCEL_JOB -> new String[] {"POST", "jobs/" + subject + "/cancel"};
          case DELETE_JOB -> new String[] {"DELETE", "jobs/" + subject};
          case GET_RESULT -> new String[] {"GET", "jobs/" + subject + getResultPath(request)};
          case GET_INTERIM_RESULT ->
              new String[] {"GET", "jobs/" + subject + "/result?format=canonical&interim=true"};
          case UPLOAD_FILE ->
              new String[] {
                "POST",
                "uploads?file_name=table.csv&snapshot=%s&request_id=%s&size_bytes=%d"
                    .formatted(subject, subject, body.length())
              };
          case UNDRAIN_WORKER -> new String[] {"DELETE", "workers/" + subject + "/drain"};
          case SET_CLUSTER_SIZE -> new String[] {"PUT", "cluster/size"};
          case LIST_JOBS -> new String[] {"GET", "jobs?limit=100000"};
          default -> throw new IllegalArgumentException(operation + " is not a request");
        };
    long startMicros = history.getTimeMicros();
    ApiEndpoints.Response response =
        endpoints.sendText(
            route[0],
            endpoints.getUrls().get(coordinatorIndex) + "/api/v1/" + route[1],
            Set.of("POST", "PUT").contains(route[0]) ? body : "",
            operation.createsSnapshot() ? SCAN_TIMEOUT : REQUEST_TIMEOUT);
    Event event =
        new Event(
            operation,
            name,
            subject,
            startMicros,
            history.getTimeMicros(),
            response.status(),
            request,
            trimResponse(response.body()).set("coordinator_index", coordinatorIndex));
    history.appendEvent(event);
    return event;
  }

  private static String getResultPath(JsonObject request) {
    return switch (Objects.toString(request.findString("kind"), "profile")) {
      case "profile" -> "/result?format=canonical";
      case "violations" -> "/violations";
      default -> "/report";
    };
  }

  private static List<String> listCounterNames(JsonObject statistics) {
    JsonObject counters = statistics.getObject("counters");
    return RECORDED_COUNTERS.stream()
        .filter(name -> counters.hasValue(name) && counters.getLong(name) > 0)
        .toList();
  }

  /** Drops the large fields that no promise mentions. */
  private static JsonObject trimResponse(JsonObject body) {
    JsonObject trimmed = new JsonObject();
    body.forEach((field, value) -> {
      if (!UNRECORDED_FIELDS.contains(field)) {
        trimmed.set(field, value);
      }
    });
    if (body.hasValue("stats")) {
      trimmed.set("row_count", body.getObject("stats").getLong("row_count"));
      trimmed.set("counter_names", listCounterNames(body.getObject("stats")));
    }
    if (body.hasValue("jobs")) {
      trimmed.set(
          "jobs", body.getObjects("jobs").stream().map(RecordingClient::trimResponse).toList());
    }
    return trimmed;
  }
}
