package dev.keymine.testing.history.check;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a recorded history against every {@link Promise}. It needs nothing but the history. */
public final class HistoryChecker {
  private final List<Event> events;
  private final Event start;
  private final TableCatalog catalog;
  private final List<Event> faults;
  private final List<JobHistory> jobs = new ArrayList<>();

  public HistoryChecker(List<Event> events) {
    this.events = events;
    start =
        streamEvents(Operation.START_RUN)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("The history has no start_run event"));
    catalog = TableCatalog.parseJson(start.request());
    faults = streamEvents(Operation.INJECT_FAULT).toList();
    Map<String, List<Event>> requestsByJobId =
        groupBySubject(
            Operation.GET_JOB,
            Operation.CANCEL_JOB,
            Operation.DELETE_JOB,
            Operation.GET_RESULT,
            Operation.GET_INTERIM_RESULT);
    for (List<Event> submits : groupBySubject(Operation.SUBMIT_JOB).values()) {
      submits.stream()
          .filter(event -> event.status() == Event.OK)
          .findFirst()
          .map(event -> event.response().getString("id"))
          .ifPresent(id ->
              jobs.add(new JobHistory(id, submits, requestsByJobId.getOrDefault(id, List.of()))));
    }
  }

  public List<Violation> findViolations() {
    Violations violations = new Violations();
    long auditStartMicros = Lifetime.findFirstEnd(streamEvents(Operation.START_AUDIT));
    violations.require(
        auditStartMicros < Long.MAX_VALUE,
        Promise.RECOVERY,
        events.getLast(),
        "the history ends without an audit");
    for (Event event : events) {
      violations.require(
          event.operation() != Operation.REPORT_FAILURE,
          Promise.RECOVERY,
          event,
          "a crash or a hang");
      if (!isDocumentedStatus(event)) {
        violations.require(
            false,
            event.showsLostResult() ? Promise.DURABLE : Promise.DOCUMENTED_ERRORS,
            event,
            event.response().format());
      }
    }
    Map<String, List<Event>> eventsBySnapshot =
        groupBySubject(
            Operation.CREATE_SNAPSHOT,
            Operation.UPLOAD_FILE,
            Operation.GET_SNAPSHOT,
            Operation.DELETE_SNAPSHOT);
    streamEvents(Operation.SUBMIT_JOB)
        .filter(event -> event.status() == Event.NOT_FOUND)
        .forEach(event ->
            eventsBySnapshot
                .computeIfAbsent(event.request().getString("snapshot"), _ -> new ArrayList<>())
                .add(event));
    List<Event> scans =
        groupBySubject(Operation.CREATE_SNAPSHOT).values().stream()
            .map(List::getFirst)
            .filter(event -> event.status() == Event.OK)
            .toList();
    WorkerReachability reachability = new WorkerReachability(catalog, faults, scans);
    SnapshotChecker snapshotChecker = new SnapshotChecker(catalog, reachability, violations);
    eventsBySnapshot.forEach((name, snapshotEvents) ->
        snapshotChecker.checkSnapshot(SnapshotName.parse(name), snapshotEvents));
    new RecreationChecker(catalog, violations)
        .checkEvents(events.stream().filter(HistoryChecker::isRecreation).toList());
    Map<SnapshotName, Long> firstCopyMicros =
        jobs.stream()
            .filter(job -> job.listCounterNames().contains("copied_segments"))
            .collect(
                Collectors.toMap(
                    JobHistory::getSnapshot, JobHistory::getSubmitStartMicros, Math::min));
    jobs.forEach(
        new JobChecker(
                catalog,
                faults,
                reachability,
                firstCopyMicros,
                eventsBySnapshot,
                auditStartMicros,
                violations)
            ::checkJob);
    for (JobHistory job : jobs) {
      if (job.getSnapshot().isUploaded() && job.getSubmitStartMicros() >= auditStartMicros) {
        new UploadChecker(
                Objects.requireNonNull(eventsBySnapshot.get(job.getSnapshot().toString())),
                faults,
                catalog.getWorkerIds())
            .checkUpload(job, violations);
      }
    }
    streamEvents(Operation.LIST_JOBS)
        .filter(event -> event.status() == Event.OK)
        .forEach(event -> checkJobList(event, violations));
    return violations.toList();
  }

  /** Counts what the history exercised, so that a run without violations can be judged. */
  public Map<String, Long> countCoverage() {
    Map<String, Long> counts = new TreeMap<>();
    Consumer<String> increment = name -> counts.merge(name, 1L, Long::sum);
    for (Event fault : faults) {
      increment.accept("faults");
      increment.accept("faults: " + fault.subject());
    }
    for (Event event : events) {
      increment.accept(
          event.isIndeterminate()
              ? "events with an unknown outcome"
              : "events with a known outcome");
      if (event.operation() == Operation.GET_RESULT && event.status() == Event.OK) {
        increment.accept("results read");
      }
      if (event.operation() == Operation.GET_INTERIM_RESULT && event.status() == Event.OK) {
        increment.accept("interim results read");
      }
      if (isRecreation(event) && event.request().hasValue("snapshot_id") && !event.isRetryable()) {
        increment.accept("snapshots re-created");
      }
    }
    counts.put("snapshots", (long) groupBySubject(Operation.CREATE_SNAPSHOT).size());
    counts.put("uploads", (long) groupBySubject(Operation.UPLOAD_FILE).size());
    jobs.forEach(job -> classifyJob(job, increment));
    return counts;
  }

  private void classifyJob(JobHistory job, Consumer<String> increment) {
    increment.accept("jobs");
    job.listCounterNames().forEach(name -> increment.accept("jobs with " + name));
    List<Event> statuses = job.listStatuses();
    if (statuses.stream().anyMatch(status -> status.showsState("held"))) {
      increment.accept("jobs seen held");
    }
    if (statuses.stream()
            .map(status -> status.response().findString("driver_worker"))
            .filter(Objects::nonNull)
            .distinct()
            .count()
        > 1) {
      increment.accept("jobs seen with several drivers");
    }
    long lastUnfinishedMicros =
        statuses.stream()
            .filter(status -> !status.showsFinalState())
            .mapToLong(Event::startMicros)
            .max()
            .orElse(0);
    if (faults.stream()
        .anyMatch(fault ->
            fault.startMicros() > statuses.getFirst().endMicros()
                && fault.startMicros() < lastUnfinishedMicros)) {
      increment.accept("jobs seen unfinished before and after the start of a fault");
    }
    job.findFinalStatus()
        .map(Event::response)
        .ifPresent(status -> {
          increment.accept(
              ("jobs: "
                      + status.getString("state")
                      + " "
                      + Objects.toString(status.findString("reason"), ""))
                  .strip());
          // An approximate search of this test always has a max_lhs.
          if (status.getString("state").equals("complete")
              || ("approximate".equals(status.findString("kind"))
                  && "max_lhs".equals(status.findString("reason")))) {
            increment.accept(
                "complete jobs of kind "
                    + status.findString("kind")
                    + (job.getSnapshot().isUploaded() ? " on uploads" : ""));
          }
          if (status.hasValue("reused_job")) {
            increment.accept("jobs answered from a stored result");
          } else if (status.hasValue("previous")) {
            increment.accept("jobs that started from an earlier job's baseline");
          }
        });
  }

  /**
   * Every listed job must be one that a client was told of. The exception is a delayed attempt that
   * is executed after its job, and with it the request id, was deleted.
   */
  private void checkJobList(Event list, Violations violations) {
    Map<String, JsonObject> listed = new HashMap<>();
    for (JsonObject status : list.response().getObjects("jobs")) {
      if (status.getString("snapshot").startsWith(start.subject())) {
        violations.require(
            listed.put(status.getString("id"), status) == null,
            Promise.IDEMPOTENT,
            list,
            "lists " + status.getString("id") + " twice");
      }
    }
    List<String> snapshotsOfDelayedSubmits = new ArrayList<>();
    for (JobHistory job : jobs) {
      boolean deleted =
          Lifetime.findFirstPossibleEffect(job.streamRequests(Operation.DELETE_JOB))
              < list.endMicros();
      violations.require(
          listed.remove(job.id()) != null || deleted,
          Promise.DURABLE,
          list,
          "does not list " + job.id());
      if (deleted && job.submits().stream().anyMatch(Event::isIndeterminate)) {
        snapshotsOfDelayedSubmits.add(job.getSnapshot().toString());
      }
    }
    listed.forEach((id, status) ->
        violations.require(
            snapshotsOfDelayedSubmits.remove(status.getString("snapshot")),
            Promise.IDEMPOTENT,
            list,
            "no submit was answered with job " + id));
  }

  /** The clients read results and delete jobs only after they have seen a suitable state. */
  private static boolean isDocumentedStatus(Event event) {
    return switch (event.status()) {
      case Event.OK, Event.NO_CONTENT -> true;
      case Event.NOT_FOUND ->
          !event.operation().createsSnapshot() && event.operation() != Operation.UNDRAIN_WORKER;
      case Event.CONFLICT ->
          event.operation() == Operation.DELETE_SNAPSHOT
              || (event.operation() == Operation.CREATE_SNAPSHOT && isRecreation(event))
              || event.operation() == Operation.SUBMIT_JOB;
      default -> event.isRetryable();
    };
  }

  private static boolean isRecreation(Event event) {
    return event.actor().equals(Event.RECREATION_ACTOR);
  }

  /** Omits the events of {@link RecreationChecker}, whose names denote several objects. */
  private Stream<Event> streamEvents(Operation... operations) {
    List<Operation> selected = List.of(operations);
    return events.stream()
        .filter(event -> selected.contains(event.operation()) && !isRecreation(event));
  }

  private Map<String, List<Event>> groupBySubject(Operation... operations) {
    return streamEvents(operations)
        .collect(
            Collectors.groupingBy(
                Event::subject, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }
}
