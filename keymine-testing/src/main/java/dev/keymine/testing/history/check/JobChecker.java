package dev.keymine.testing.history.check;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the events of one job.
 *
 * @param firstCopyMicros by snapshot, the submit time of its first job that copied codes to other
 *     workers
 */
record JobChecker(
    TableCatalog catalog,
    List<Event> faults,
    WorkerReachability reachability,
    Map<SnapshotName, Long> firstCopyMicros,
    Map<String, List<Event>> eventsBySnapshot,
    long auditStartMicros,
    Violations violations) {
  private static final List<String> FINAL_FIELDS =
      List.of(
          "state", "reason", "levels_checked", "key_count", "dependency_count", "result_checksum");

  /** The service stores submit times in milliseconds. */
  private static final long CLOCK_RESOLUTION_MICROS = 2000;

  /** A job may fail once this many of its drivers have lost their worker, one for each fault. */
  private static final int MAX_LOST_HOST_COUNT = 20;

  void checkJob(JobHistory job) {
    List<Event> statuses = job.listStatuses();
    List<Event> results =
        job.streamRequests(Operation.GET_RESULT)
            .filter(event -> event.status() == Event.OK)
            .toList();
    List<Event> absences =
        job.requests().stream().filter(event -> event.status() == Event.NOT_FOUND).toList();
    new Lifetime(
            Stream.concat(statuses.stream(), results.stream()).toList(),
            absences,
            job.streamRequests(Operation.DELETE_JOB).toList())
        .checkOrder(violations);
    checkSubmits(job);
    checkInterimResults(job);
    for (Event status : statuses) {
      violations.requireEqual(
          job.getSnapshot().toString(),
          status.response().getString("snapshot"),
          Promise.WHOLE_SNAPSHOT,
          status,
          "snapshot");
      violations.require(
          !status.showsState("held") || !status.response().getList("unreachable_shards").isEmpty(),
          Promise.NO_SUBSET,
          status,
          "held, but names no shard");
      violations.require(
          status.operation() != Operation.CANCEL_JOB || status.showsFinalState(),
          Promise.TRUE_STATUS,
          status,
          "not final after a cancel");
    }
    job.findFinalStatus().ifPresent(status -> checkFinalStatus(job, status, results));
    if (auditStartMicros < Long.MAX_VALUE && absences.isEmpty()) {
      Event last = statuses.getLast();
      violations.require(
          last.startMicros() >= auditStartMicros
              && last.showsFinalState()
              && (!last.showsResult()
                  || results.stream().anyMatch(result -> result.startMicros() >= auditStartMicros)),
          Promise.RECOVERY,
          last,
          "the audit did not get a final state and its result");
    }
  }

  private void checkSubmits(JobHistory job) {
    for (Event submit : job.submits()) {
      if (submit.isRetryable()) {
        continue;
      }
      if (submit.request().equals(job.submits().getFirst().request())) {
        violations.requireEqual(
            job.id(), submit.response().findString("id"), Promise.IDEMPOTENT, submit, "id");
      } else {
        violations.require(
            submit.status() == Event.CONFLICT,
            Promise.IDEMPOTENT,
            submit,
            "the request id had other options");
      }
    }
  }

  /** Levels that any client has seen as saved are in every later status and result. */
  private void checkInterimResults(JobHistory job) {
    List<Event> interimStatuses =
        job.listStatuses().stream().filter(Event::showsInterimResult).toList();
    for (Event status : job.listStatuses()) {
      int seenCount = countSeenLevels(interimStatuses, status);
      int savedCount = ResultChecker.countSavedLevels(status);
      violations.require(
          savedCount >= seenCount,
          Promise.DURABLE,
          status,
          "has %d levels, after an interim result with %d".formatted(savedCount, seenCount));
    }
    job.streamRequests(Operation.GET_INTERIM_RESULT)
        .filter(result -> result.status() == Event.OK)
        .forEach(result ->
            createResultChecker(job).checkItems(result, countSeenLevels(interimStatuses, result)));
  }

  private static int countSeenLevels(List<Event> statuses, Event request) {
    return statuses.stream()
        .filter(status -> status.endMicros() < request.startMicros())
        .mapToInt(ResultChecker::countSavedLevels)
        .max()
        .orElse(0);
  }

  private ResultChecker createResultChecker(JobHistory job) {
    return new ResultChecker(
        catalog.getTable(job.getSnapshot().tableIndex()), job.getOptions(), violations);
  }

  private void checkFinalStatus(JobHistory job, Event first, List<Event> results) {
    for (Event status : job.listStatuses()) {
      if (status.showsFinalState() || status.startMicros() > first.endMicros()) {
        violations.requireEqual(
            listFinalFields(first),
            listFinalFields(status),
            Promise.FINAL_STATE,
            status,
            FINAL_FIELDS.toString());
      }
    }
    checkReason(job, first);
    if (!first.showsResult()) {
      return;
    }
    job.listSnapshots().forEach(snapshot -> checkShardsWereReachable(job, snapshot, first));
    Optional<Event> firstResult = results.stream().findFirst();
    if (job.isJoinJob()) {
      firstResult.ifPresent(
          result -> new JoinChecker(catalog, job, result, violations).checkReport());
    } else if (job.isRuleJob()) {
      firstResult.ifPresent(result ->
          new ReportChecker(
                  catalog.getTable(job.getSnapshot().tableIndex()),
                  job.getOptions(),
                  result,
                  violations)
              .checkReport(first));
    } else {
      ResultChecker checker = createResultChecker(job);
      checker.checkStatus(first);
      firstResult.ifPresent(result -> checker.checkResult(first, result));
    }
    for (Event result : results) {
      violations.require(
          formatContent(result).equals(formatContent(results.getFirst())),
          Promise.FINAL_STATE,
          result,
          "differs from the result that was read first");
    }
  }

  private static String formatContent(Event result) {
    JsonObject content = new JsonObject();
    result.response().forEach(content::set);
    content.remove("coordinator_index");
    return content.format();
  }

  private static List<String> listFinalFields(Event status) {
    return FINAL_FIELDS.stream()
        .map(field -> String.valueOf(status.response().get(field)))
        .toList();
  }

  /** The tables fit in memory and on disk. Only the search of the flags outgrows a driver. */
  private void checkReason(JobHistory job, Event status) {
    String outcome =
        status.response().getString("state")
            + " "
            + Objects.toString(status.response().findString("reason"), "");
    JsonObject options = job.getOptions();
    boolean hasLevels = job.hasLevels();
    boolean expired =
        options.hasValue("timeout_millis")
            && status.endMicros() - job.getSubmitStartMicros() + CLOCK_RESOLUTION_MICROS
                >= options.getLong("timeout_millis") * 1000;
    boolean justified =
        switch (outcome.strip()) {
          case "complete" -> true;
          case "failed driver_lost" ->
              reachability.countWorkerFaults(job.getSubmitStartMicros(), status.endMicros())
                  >= MAX_LOST_HOST_COUNT;
          case "partial max_lhs" -> job.getOptions().hasValue("max_lhs");
          case "partial timeout" -> expired && hasLevels;
          case "failed limit_exceeded" -> expired && !hasLevels;
          case "failed shard_unavailable" -> !hasLevels && mayHaveLostUpload(job, status);
          case "partial result_too_large" ->
              job.getSnapshot().tableIndex() == catalog.getFlagTableIndex();
          default ->
              status.showsState("cancelled")
                  && Lifetime.findFirstPossibleEffect(job.streamRequests(Operation.CANCEL_JOB))
                      <= status.endMicros();
        };
    violations.require(
        justified,
        Promise.TRUE_STATUS,
        status,
        "no cause for '" + outcome + "': " + status.response().findString("message"));
  }

  private boolean mayHaveLostUpload(JobHistory job, Event status) {
    return job.getSnapshot().isUploaded()
        && new UploadChecker(
                eventsBySnapshot.getOrDefault(job.getSnapshot().toString(), List.of()),
                faults,
                catalog.getWorkerIds())
            .mayBeLost(status.endMicros());
  }

  /** No level can be checked while the only copy of a shard is on a worker that does not run. */
  private void checkShardsWereReachable(JobHistory job, SnapshotName snapshot, Event status) {
    if (!status.showsRequestedLevels()
        || status.response().hasValue("reused_job")
        || snapshot.isUploaded()) {
      return;
    }
    // A search needs no worker that stopped after its codes may have been copied.
    long copyMicros =
        job.hasLevels() ? firstCopyMicros.getOrDefault(snapshot, Long.MAX_VALUE) : Long.MAX_VALUE;
    Set<String> stoppedNodes =
        faults.stream()
            .filter(fault ->
                fault.startMicros() < Math.min(job.getSubmitStartMicros(), copyMicros)
                    && fault.endMicros() > status.endMicros())
            .flatMap(fault -> fault.request().getStrings("stopped_nodes").stream())
            .collect(Collectors.toSet());
    for (int index = 0; index < catalog.getTable(snapshot.tableIndex()).getShardCount(); index++) {
      violations.require(
          catalog.listLocations(snapshot.tableIndex(), index, snapshot.isReplicated()).stream()
              .anyMatch(location -> !stoppedNodes.contains(location.workerId())),
          Promise.NO_SUBSET,
          status,
          "complete, although no worker with shard " + index + " ran at any time of the job");
    }
  }
}
