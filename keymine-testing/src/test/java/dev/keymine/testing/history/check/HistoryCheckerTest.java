package dev.keymine.testing.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SeededTable;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import dev.keymine.testing.reference.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes a valid history of one job so that it breaks a promise. */
class HistoryCheckerTest {
  private static final TableCatalog CATALOG = new TableCatalog(1, List.of("a", "b"));
  private static final SeededTable TABLE = CATALOG.getSeededTable(0);
  private static final String SNAPSHOT = new SnapshotName("run", 0, 0, false).toString();
  private static final JsonObject EMPTY = new JsonObject();

  private final List<Event> events = new ArrayList<>();
  private final List<Item> items = new ArrayList<>(TABLE.computeResult(false));
  private final JsonObject options = new JsonObject();
  private final JsonObject submit =
      new JsonObject().set("snapshot", SNAPSHOT).set("options", options);

  HistoryCheckerTest() {
    addEvent(Operation.START_RUN, "run", Event.OK, CATALOG.toJson(), EMPTY);
    addEvent(Operation.SUBMIT_JOB, "request", Event.OK, submit, createStatus("queued"));
  }

  @Test
  void acceptsAValidHistory() {
    assertThat(auditJob(createStatus("complete"))).isEmpty();
  }

  @Test
  void findsAFalseItem() {
    items.add(new Item(List.of(9, 99), Item.ROW_IDENTITY));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.TRUE_ITEMS);
  }

  @Test
  void findsAMissingItem() {
    items.removeLast();
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.EXACT_RESULT);
  }

  @Test
  void findsAnIncompleteLevel() {
    options.set("max_lhs", 3);
    items.removeIf(item -> item.lhs().size() > 2);
    assertThat(
            auditJob(
                createStatus("partial")
                    .set("reason", "max_lhs")
                    .set("levels_checked", List.of(0, 1, 2, 3))))
        .containsExactly(Promise.WHOLE_LEVELS);
  }

  @Test
  void findsAnEarlyTimeout() {
    options.set("timeout_millis", 1000);
    assertThat(auditJob(createStatus("partial").set("reason", "timeout")))
        .containsExactly(Promise.TRUE_STATUS);
  }

  @Test
  void findsACancellationThatNobodyRequested() {
    assertThat(auditJob(createStatus("cancelled"))).containsExactly(Promise.TRUE_STATUS);
  }

  @Test
  void findsALostJob() {
    addRequest(Operation.GET_JOB, Event.NOT_FOUND, EMPTY);
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.DURABLE);
  }

  @Test
  void findsALostResult() {
    addRequest(
        Operation.GET_RESULT,
        Event.UNAVAILABLE,
        new JsonObject().set("error", new JsonObject().set("code", "state_lost")));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.DURABLE);
  }

  @Test
  void acceptsALateEffectOfAnUnansweredDelete() {
    addRequest(Operation.DELETE_JOB, Event.NO_RESPONSE, EMPTY);
    addRequest(Operation.GET_JOB, Event.OK, createStatus("complete"));
    addRequest(Operation.GET_JOB, Event.NOT_FOUND, EMPTY);
    addEvent(Operation.START_AUDIT, "", Event.OK, EMPTY, EMPTY);
    assertThat(listBrokenPromises()).isEmpty();
  }

  @Test
  void findsADeletedJobThatReturns() {
    addRequest(Operation.DELETE_JOB, Event.NO_CONTENT, EMPTY);
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.STAYS_DELETED);
  }

  @Test
  void findsAStaleStatus() {
    addRequest(Operation.GET_JOB, Event.OK, createStatus("complete"));
    addRequest(Operation.GET_JOB, Event.OK, createStatus("running"));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.FINAL_STATE);
  }

  @Test
  void findsASecondJobForOneRequestId() {
    addEvent(
        Operation.SUBMIT_JOB,
        "request",
        Event.OK,
        submit,
        createStatus("queued").set("id", "other"));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.IDEMPOTENT);
  }

  @Test
  void findsAListedJobThatNoClientKnows() {
    addEvent(
        Operation.LIST_JOBS,
        "",
        Event.OK,
        EMPTY,
        new JsonObject()
            .set(
                "jobs",
                List.of(createStatus("queued"), createStatus("queued").set("id", "other"))));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.IDEMPOTENT);
  }

  @Test
  void findsAJobThatCompletedWithoutAShard() {
    events.add(
        new Event(
            Operation.INJECT_FAULT,
            "test",
            "kill",
            -1,
            1000,
            Event.OK,
            new JsonObject().set("stopped_nodes", List.of("a")),
            EMPTY));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.NO_SUBSET);
  }

  @Test
  void findsASnapshotThatIsASubset() {
    addEvent(
        Operation.CREATE_SNAPSHOT,
        SNAPSHOT,
        Event.OK,
        EMPTY,
        new JsonObject().set("id", "s").set("row_count", 1).set("shard_count", 1));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.WHOLE_SNAPSHOT);
  }

  @Test
  void findsAJobOfADeletedSnapshotThatAnswersForTheNewOne() {
    addRecreation("first", "first");
    addRecreation("second", "second");
    assertThat(auditJob(createStatus("complete"))).isEmpty();
    addRecreation("third", "second");
    assertThat(listBrokenPromises()).containsExactly(Promise.WHOLE_SNAPSHOT);
  }

  @Test
  void findsAnInternalError() {
    addRequest(Operation.GET_JOB, 500, EMPTY);
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.DOCUMENTED_ERRORS);
  }

  @Test
  void findsAJobThatNeverEnds() {
    assertThat(auditJob(createStatus("running"))).containsExactly(Promise.RECOVERY);
  }

  @Test
  void findsLostInterimLevels() {
    options.set("timeout_millis", 1);
    addRequest(
        Operation.GET_JOB, Event.OK, createStatus("running").set("interim_levels", List.of(0, 1)));
    assertThat(
            auditJob(
                createStatus("partial").set("reason", "timeout").set("levels_checked", List.of(0))))
        .containsExactly(Promise.DURABLE);
  }

  @Test
  void findsAnInterimResultWithoutTheItemsOfItsLevels() {
    addRequest(
        Operation.GET_JOB,
        Event.OK,
        createStatus("running").set("interim_levels", List.of(0, 1, 2, 3)));
    addRequest(Operation.GET_INTERIM_RESULT, Event.OK, new JsonObject().set("text", ""));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.WHOLE_LEVELS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void requiresTheExactCountOfACheck(int violationCount) {
    List<String> key = List.of("c0", "c1");
    options.set(
        "contract", new JsonObject().set("keys", List.of(new JsonObject().set("columns", key))));
    JsonObject check =
        new JsonObject()
            .set("lhs", key)
            .set("violation_count", violationCount)
            .set("passed", violationCount == 0);
    JsonObject report =
        new JsonObject()
            .set("row_count", TABLE.getRowCount())
            .set("passed", violationCount == 0)
            .set("checks", List.of(check));
    assertThat(auditJob(createStatus("complete"), report))
        .isEqualTo(violationCount == 1 ? List.of() : List.of(Promise.EXACT_REPORT));
  }

  @Test
  void findsAListingWithoutItsRows() {
    options.set("violations", new JsonObject().set("lhs", List.of("c0", "c1")));
    assertThat(auditJob(createStatus("complete"), new JsonObject().set("text", "_group\n")))
        .containsExactly(Promise.EXACT_REPORT);
  }

  @Test
  void findsMissingApproximateItems() {
    options.set("max_error", 1).set("max_lhs", 2);
    assertThat(auditJob(createStatus("complete"), new JsonObject().set("checked_level", 2)))
        .containsExactly(Promise.EXACT_REPORT);
  }

  @ParameterizedTest
  @CsvSource({"b, 0, true", "a, 0, false", "b, -60, false", "b, 60, false"})
  void acceptsAnOmittedWorkerOnlyIfItWasDown(String stoppedId, long faultSeconds, boolean isValid) {
    addFault("kill of a worker", "stopped_nodes", stoppedId, faultSeconds, faultSeconds);
    addReplicatedSnapshot(1, 0, List.of("a"));
    assertThat(auditJob(createStatus("complete")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.WHOLE_SNAPSHOT));
  }

  @Test
  void findsAnOmittedWorkerWithoutAnyFault() {
    addReplicatedSnapshot(1, 0, List.of("a"));
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.WHOLE_SNAPSHOT);
  }

  @Test
  void findsAnOmittedWorkerWithoutAnExpectedShardCount() {
    addFault("kill of a worker", "stopped_nodes", "b", 0, 0);
    addReplicatedSnapshot(1, 0, List.of("a"));
    events.getLast().request().remove("expect_shards");
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.WHOLE_SNAPSHOT);
  }

  /** Coordinator 0 creates the snapshot. */
  @ParameterizedTest
  @CsvSource({
    "partition, cut_nodes, b, true",
    "partition, cut_nodes, coordinator-0, true",
    "partition, cut_nodes, coordinator-1, false",
    "partition, cut_nodes, coordinator-0 b, false",
    "pause of a coordinator, stopped_nodes, coordinator-0, true",
    "pause of a coordinator, stopped_nodes, coordinator-1, false"
  })
  void acceptsAnOmittedWorkerOnlyIfTheCreatorLostIt(
      String subject, String field, String nodeIds, boolean isValid) {
    addFault(subject, field, nodeIds, -1, 1);
    addReplicatedSnapshot(1, 0, List.of("a"));
    assertThat(auditJob(createStatus("complete")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.WHOLE_SNAPSHOT));
  }

  @ParameterizedTest
  @CsvSource({"-12, true", "-5, false"})
  void findsAnOmittedWorkerThatHasAnsweredSinceItsFault(long answerSeconds, boolean isValid) {
    addFault("kill of a worker", "stopped_nodes", "b", -11, -10);
    addReplicatedSnapshot(1, answerSeconds, List.of("a", "b"));
    addReplicatedSnapshot(2, 0, List.of("a"));
    assertThat(auditJob(createStatus("complete")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.WHOLE_SNAPSHOT));
  }

  @ParameterizedTest
  @CsvSource({
    "20, a, 0, true",
    "19, a, 0, false",
    "0, a, 0, false",
    "20, coordinator-0, 0, false",
    "20, a, -60, false"
  })
  void acceptsLostDriversOnlyAfterTwentyFaultsOfWorkers(
      int faultCount, String nodeId, long faultSeconds, boolean isValid) {
    for (int i = 0; i < faultCount; i++) {
      addFault("kill", "stopped_nodes", nodeId, faultSeconds, faultSeconds);
    }
    assertThat(auditJob(createStatus("failed").set("reason", "driver_lost")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.TRUE_STATUS));
  }

  /** The upload starts on both workers, 100 s before the job. */
  @ParameterizedTest
  @CsvSource({
    "-2, -1, a b, true",
    "-90, -85, a b, true",
    // The second fault follows the failure, or the first precedes the upload.
    "-2, 60, a b, false",
    "-110, -95, a b, false",
    // A repair has made an undamaged copy, or had a minute to do so.
    "-2, -1, b c, false",
    "-62, -1, a b, false"
  })
  void acceptsALostUploadOnlyIfNoCopyCanBeLeft(
      long firstFaultSeconds, long secondFaultSeconds, String lastHolderIds, boolean isValid) {
    options.set("violations", new JsonObject().set("lhs", List.of("c0", "c1")));
    useUpload(lastHolderIds);
    addFault("empty_disk of a worker", "stopped_nodes", "a", firstFaultSeconds, firstFaultSeconds);
    addFault(
        "corrupt_cache of a worker", "stopped_nodes", "b", secondFaultSeconds, secondFaultSeconds);
    assertThat(auditJob(createStatus("failed").set("reason", "shard_unavailable")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.TRUE_STATUS));
  }

  @ParameterizedTest
  @CsvSource({"kill of a worker, true", "empty_disk of a worker, false"})
  void findsALostUploadWithoutDiskFaultsOrInASearch(String faultSubject, boolean readsRows) {
    if (readsRows) {
      options.set("violations", new JsonObject().set("lhs", List.of("c0", "c1")));
    }
    useUpload("a b");
    addFault(faultSubject, "stopped_nodes", "a b", -2, -1);
    assertThat(auditJob(createStatus("failed").set("reason", "shard_unavailable")))
        .containsExactly(Promise.TRUE_STATUS);
  }

  /** The audit's job on an upload is held until its timeout. */
  @ParameterizedTest
  @CsvSource({"a b, true", "a, false"})
  void acceptsAnUnreadableUploadInTheAuditOnlyIfNoCopyCanBeLeft(
      String damagedIds, boolean isValid) {
    options
        .set("violations", new JsonObject().set("lhs", List.of("c0", "c1")))
        .set("timeout_millis", 1);
    useUpload("a b");
    addFault("empty_disk of a worker", "stopped_nodes", damagedIds, -3, -2);
    addEventAt(-1, Operation.START_AUDIT, "", EMPTY, EMPTY);
    addRequest(Operation.GET_JOB, Event.OK, createStatus("failed").set("reason", "limit_exceeded"));
    assertThat(listBrokenPromises()).isEqualTo(isValid ? List.of() : List.of(Promise.DURABLE));
  }

  @Test
  void findsAJoinThatFailsForChangedSourceFiles() {
    JsonObject reference = new JsonObject().set("table", SNAPSHOT);
    options.set("join", new JsonObject().set("references", reference));
    useUpload("a b");
    addFault("changed source files", "stopped_nodes", "a", -1, 1);
    assertThat(auditJob(createStatus("failed").set("reason", "invalid_input")))
        .containsExactly(Promise.TRUE_STATUS);
  }

  /** Worker a stops 10 s before the search. */
  @ParameterizedTest
  @CsvSource({"-20, true", "-5, false", "60, false"})
  void acceptsASearchOnCopiesOnlyIfTheyPrecedeTheFault(long copySeconds, boolean isValid) {
    addFault("kill of a worker", "stopped_nodes", "a", -10, 10);
    addCopyingJob(copySeconds, SNAPSHOT, "copied_segments");
    assertThat(auditJob(createStatus("complete")))
        .isEqualTo(isValid ? List.of() : List.of(Promise.NO_SUBSET));
  }

  @ParameterizedTest
  @CsvSource({"1, copied_segments", "0, retries"})
  void findsASearchOnCopiesThatNoJobOfItsSnapshotMade(int sequenceNumber, String counterName) {
    addFault("kill of a worker", "stopped_nodes", "a", -10, 10);
    addCopyingJob(-20, new SnapshotName("run", sequenceNumber, 0, false).toString(), counterName);
    assertThat(auditJob(createStatus("complete"))).containsExactly(Promise.NO_SUBSET);
  }

  /** Copies have codes, and a listing needs the files. */
  @Test
  void findsAListingOnCopies() {
    options.set("violations", new JsonObject().set("lhs", List.of("c0", "c1")));
    addFault("kill of a worker", "stopped_nodes", "a", -10, 10);
    addCopyingJob(-20, SNAPSHOT, "copied_segments");
    assertThat(auditJob(createStatus("complete"), new JsonObject().set("text", "_group\n")))
        .contains(Promise.NO_SUBSET);
  }

  /** Columns 0 and 1 are a key but for one row. */
  @ParameterizedTest
  @CsvSource({"2, true", "1, false"})
  void checksTheRowCountOfASelfJoin(int extraRowCount, boolean isValid) {
    List<String> columns = List.of("c0", "c1");
    JsonObject reference = new JsonObject().set("table", SNAPSHOT).set("columns", columns);
    options.set("join", new JsonObject().set("columns", columns).set("references", reference));
    JsonObject side =
        new JsonObject()
            .set("matched_row_count", TABLE.getRowCount())
            .set("matched_value_count", TABLE.getRowCount() - 1)
            .set("orphan_row_count", 0)
            .set("orphan_value_count", 0);
    JsonObject report =
        new JsonObject()
            .set("left", side)
            .set("right", side)
            .set("result_row_count", TABLE.getRowCount() + extraRowCount);
    assertThat(auditJob(createStatus("complete"), report))
        .isEqualTo(isValid ? List.of() : List.of(Promise.EXACT_REPORT));
  }

  /** Adds a cancelled job that shows {@code counterName} as positive. */
  private void addCopyingJob(long seconds, String snapshotName, String counterName) {
    JsonObject request = new JsonObject().set("snapshot", snapshotName).set("options", EMPTY);
    JsonObject status =
        createStatus("cancelled")
            .set("id", "copier")
            .set("snapshot", snapshotName)
            .set("counter_names", List.of(counterName));
    addEventAt(seconds, Operation.SUBMIT_JOB, "copier-request", request, status);
    addEventAt(seconds, Operation.CANCEL_JOB, "copier", EMPTY, status);
    addEventAt(100, Operation.GET_JOB, "copier", EMPTY, status);
  }

  /** {@code nodeIds} are separated by spaces. */
  private void addFault(
      String subject, String field, String nodeIds, long startSeconds, long endSeconds) {
    events.add(
        new Event(
            Operation.INJECT_FAULT,
            "test",
            subject,
            startSeconds * 1_000_000,
            endSeconds * 1_000_000 + 1,
            Event.OK,
            new JsonObject().set(field, List.of(nodeIds.split(" "))),
            EMPTY));
  }

  /** Adds a snapshot with {@code expect_shards} that lists only the copies on {@code workerIds}. */
  private void addReplicatedSnapshot(int sequenceNumber, long seconds, List<String> workerIds) {
    List<JsonObject> shards =
        IntStream.range(0, TABLE.getShardCount())
            .mapToObj(index ->
                createShard(
                    CATALOG.listLocations(0, index, true).stream()
                        .filter(location -> workerIds.contains(location.workerId()))))
            .toList();
    addEventAt(
        seconds,
        Operation.CREATE_SNAPSHOT,
        new SnapshotName("run", sequenceNumber, 0, true).toString(),
        new JsonObject().set("expect_shards", shards.size()),
        createManifest(shards));
  }

  /**
   * Moves the job to an upload, whose last manifest has the space-separated {@code lastHolderIds}.
   */
  private void useUpload(String lastHolderIds) {
    String name = new SnapshotName("run", 0, 0, SnapshotName.Layout.UPLOADED).toString();
    submit.set("snapshot", name);
    events.getLast().response().set("snapshot", name);
    addEventAt(-100, Operation.UPLOAD_FILE, name, EMPTY, createUploadManifest("a b"));
    addEventAt(100, Operation.GET_SNAPSHOT, name, EMPTY, createUploadManifest(lastHolderIds));
  }

  private static JsonObject createUploadManifest(String holderIds) {
    return createManifest(
        List.of(
            createShard(
                Stream.of(holderIds.split(" ")).map(id -> new TableCatalog.Location(id, "file")))));
  }

  private static JsonObject createManifest(List<JsonObject> shards) {
    return new JsonObject()
        .set("id", "1")
        .set("row_count", TABLE.getRowCount())
        .set("shard_count", shards.size())
        .set("shards", shards)
        .set("coordinator_index", 0);
  }

  private static JsonObject createShard(Stream<TableCatalog.Location> locations) {
    return new JsonObject()
        .set(
            "locations",
            locations
                .map(location ->
                    new JsonObject()
                        .set("worker", location.workerId())
                        .set("path", location.path()))
                .toList());
  }

  private void addEventAt(
      long seconds, Operation operation, String subject, JsonObject request, JsonObject response) {
    long micros = seconds * 1_000_000;
    events.add(
        new Event(operation, "client", subject, micros, micros + 5, Event.OK, request, response));
  }

  private void addRecreation(String snapshotId, String jobSnapshotId) {
    events.add(
        new Event(
            Operation.CREATE_SNAPSHOT,
            Event.RECREATION_ACTOR,
            "name",
            0,
            0,
            Event.OK,
            new JsonObject().set("path", CATALOG.getGlob(0, true)),
            new JsonObject().set("id", snapshotId).set("row_count", TABLE.getRowCount())));
    events.add(
        new Event(
            Operation.SUBMIT_JOB,
            Event.RECREATION_ACTOR,
            "name",
            0,
            0,
            Event.OK,
            EMPTY,
            createStatus("queued").set("snapshot_id", jobSnapshotId)));
  }

  private JsonObject createStatus(String state) {
    long keyCount = items.stream().filter(Item::isKey).count();
    return new JsonObject()
        .set("id", "job")
        .set("snapshot", submit.getString("snapshot"))
        .set("state", state)
        .set("key_count", keyCount)
        .set("dependency_count", items.size() - keyCount)
        .set("row_count", TABLE.getRowCount());
  }

  private List<Promise> auditJob(JsonObject status) {
    return auditJob(
        status,
        new JsonObject()
            .set("text", items.stream().map(item -> item + "\n").collect(Collectors.joining())));
  }

  private List<Promise> auditJob(JsonObject status, JsonObject result) {
    addEvent(Operation.START_AUDIT, "", Event.OK, EMPTY, EMPTY);
    addRequest(Operation.GET_JOB, Event.OK, status);
    addRequest(Operation.GET_RESULT, Event.OK, result);
    return listBrokenPromises();
  }

  private List<Promise> listBrokenPromises() {
    return new HistoryChecker(events)
        .findViolations().stream().map(Violation::promise).distinct().toList();
  }

  private void addRequest(Operation operation, int status, JsonObject response) {
    addEvent(operation, "job", status, EMPTY, response);
  }

  private void addEvent(
      Operation operation, String subject, int status, JsonObject request, JsonObject response) {
    events.add(
        new Event(
            operation,
            "client",
            subject,
            10L * events.size(),
            10L * events.size() + 5,
            status,
            request,
            response));
  }
}
