package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.HistoryTable;
import dev.keymine.testing.history.table.SeededTable;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import dev.keymine.testing.reference.Item;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the jobs of one client. */
record JobRequests(TableCatalog catalog, KnownObjects known, Random random) {
  /** Ends a job on an upload whose copies are all lost. */
  static final int UPLOAD_TIMEOUT_MILLIS = 30_000;

  // The checker groups all rows for each rule, and for each candidate of an approximate search.
  private static final int MAX_RULE_ROW_COUNT = 110_000;
  private static final int MAX_APPROXIMATE_ROW_COUNT = 4000;

  /** Every seeded table has these columns. */
  private static final int COMMON_COLUMN_COUNT = 9;

  record Request(SnapshotName snapshot, JsonObject options) {
    Event submitJob(RecordingClient client, String requestId) throws InterruptedException {
      return client.execute(
          Operation.SUBMIT_JOB,
          requestId,
          new JsonObject()
              .set("snapshot", snapshot.toString())
              .set("request_id", requestId)
              .set("options", options));
    }
  }

  Request drawProfile() {
    return createProfile(selectAny(known.liveSnapshots));
  }

  /** Returns options with which the job ends soon, and has enough reducers for heavy values. */
  JsonObject drawNightlyOptions() {
    return createOptions(catalog.getTable(catalog.getSkewedTableIndex(0)).getColumnNames())
        .set("max_lhs", random.nextInt(3) == 0 ? random.nextInt(7, 11) : null)
        .set("timeout_millis", null)
        .set("reducers", catalog.getWorkerIds().size())
        .set("priority", "high");
  }

  Request drawRuleJob() {
    long maxRowCount = random.nextBoolean() ? MAX_APPROXIMATE_ROW_COUNT : MAX_RULE_ROW_COUNT;
    return createRuleJob(selectSeededSnapshot(maxRowCount));
  }

  Request drawJoinJob() {
    boolean searches = random.nextInt(3) == 0;
    return new Request(
        selectSeededSnapshot(searches ? MAX_APPROXIMATE_ROW_COUNT : MAX_RULE_ROW_COUNT),
        (searches ? createForeignKeySearch() : createJoin())
            .set("timeout_millis", drawTimeoutMillis()));
  }

  /** Returns jobs without a timeout, so that these kinds complete in a run of any length. */
  List<Request> createAuditJobs() {
    SnapshotName snapshot = known.smallSnapshot;
    return List.of(
        new Request(
            snapshot,
            new JsonObject()
                .set("contract", createContract(catalog.getSeededTable(snapshot.tableIndex())))),
        new Request(snapshot, new JsonObject().set("max_error", 20).set("max_lhs", 2)),
        new Request(snapshot, createJoin()),
        new Request(snapshot, createForeignKeySearch()));
  }

  Request drawJobOnUpload() {
    SnapshotName upload = selectAny(known.liveUploads);
    Request request = random.nextBoolean() ? createProfile(upload) : createRuleJob(upload);
    request.options().set("timeout_millis", UPLOAD_TIMEOUT_MILLIS);
    return request;
  }

  private SnapshotName selectSeededSnapshot(long maxRowCount) {
    return selectAny(
        Stream.concat(Stream.of(known.smallSnapshot), known.liveSnapshots.stream())
            .filter(name ->
                catalog.getTable(name.tableIndex()) instanceof SeededTable table
                    && table.getRowCount() <= maxRowCount)
            .toList());
  }

  private JsonObject createJoin() {
    List<String> columns =
        random.ints(2, 0, COMMON_COLUMN_COUNT).distinct().mapToObj(index -> "c" + index).toList();
    JsonObject reference =
        new JsonObject().set("table", known.referencedSnapshot.toString()).set("columns", columns);
    return new JsonObject()
        .set("join", new JsonObject().set("columns", columns).set("references", reference));
  }

  private JsonObject createForeignKeySearch() {
    return new JsonObject()
        .set(
            "foreign_keys",
            new JsonObject()
                .set("tables", List.of(known.referencedSnapshot.toString()))
                .set("max_error", random.nextInt(100))
                .set("profile_keys", false));
  }

  private Request createProfile(SnapshotName snapshot) {
    return new Request(
        snapshot, createOptions(catalog.getTable(snapshot.tableIndex()).getColumnNames()));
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
        .set("timeout_millis", drawTimeoutMillis())
        .set(
            "reducers",
            random.nextBoolean() ? random.nextInt(1, catalog.getWorkerIds().size() + 1) : null)
        .set(
            "priority",
            List.of("low", "normal", "normal", "normal", "high").get(random.nextInt(5)));
  }

  private Request createRuleJob(SnapshotName snapshot) {
    SeededTable table = catalog.getSeededTable(snapshot.tableIndex());
    JsonObject options =
        new JsonObject()
            .set("nulls", random.nextInt(3) == 0 ? "distinct" : "equal")
            .set("timeout_millis", drawTimeoutMillis());
    if (table.getRowCount() <= MAX_APPROXIMATE_ROW_COUNT && random.nextBoolean()) {
      options.set("max_error", random.nextInt(1, 20)).set("max_lhs", 2);
    } else if (random.nextBoolean()) {
      options.set("violations", encodeRule(table, selectAny(table.listNearDependencies())));
    } else {
      options.set("contract", createContract(table));
    }
    return new Request(snapshot, options);
  }

  /** Leaving out any shard changes the count of one dependency. */
  private JsonObject createContract(SeededTable table) {
    List<String> names = new ArrayList<>(table.getColumnNames());
    Collections.shuffle(names, random);
    return new JsonObject()
        .set(
            "keys",
            List.of(
                new JsonObject()
                    .set("columns", List.copyOf(names.subList(0, random.nextInt(1, 7))))))
        .set(
            "dependencies",
            table.listNearDependencies().stream()
                .map(item -> encodeRule(table, item))
                .map(rule ->
                    rule.set("rhs", List.of(rule.getString("rhs")))
                        .set("max_violations", random.nextInt(8)))
                .toList());
  }

  static JsonObject encodeRule(HistoryTable table, Item dependency) {
    List<String> names = table.getColumnNames();
    return new JsonObject()
        .set("lhs", dependency.lhs().stream().map(names::get).toList())
        .set("rhs", names.get(dependency.rhs()));
  }

  private @Nullable Integer drawTimeoutMillis() {
    return random.nextInt(5) == 0 ? 50 << random.nextInt(8) : null;
  }

  private <T> T selectAny(List<T> list) {
    return KnownObjects.selectRecent(list, Integer.MAX_VALUE, random);
  }
}
