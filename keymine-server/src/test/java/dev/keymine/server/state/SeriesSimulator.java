package dev.keymine.server.state;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.RuleVerdict.Status;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.server.Fixtures;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the checks of one series on a {@link ClusterState}, as this release or as 0.3.0. */
final class SeriesSimulator {
  static final User OWNER = new User("owner", false, false, List.of());
  static final User READER = new User("reader", false, false, List.of());
  static final List<User> USERS = List.of(OWNER, READER, User.ADMIN);

  private final Map<String, String> reportsByJobId = new HashMap<>();

  /** The verdict of the latest check under release 0.3.0, by user name and snapshot id. */
  private final Map<List<String>, Status> olderStatuses = new HashMap<>();

  private ClusterState state = new ClusterState(() -> {});
  private int nextId;
  private long timeMillis;

  /** A check of the snapshot {@code version}, whose broken rule has {@code violationStatus}. */
  record Check(User user, int version, Contract contract, Status violationStatus) {
    static Check create(User user, int version, String maxDecrease) {
      return new Check(user, version, createContract(maxDecrease, 0), Status.FAILED);
    }

    Check withPrevious(@Nullable Integer previousVersion, @Nullable Long rowCount) {
      String name = previousVersion == null ? null : formatName(previousVersion);
      return new Check(user, version, contract.withPrevious(name, rowCount), violationStatus);
    }

    RowCountChange getRule() {
      return Objects.requireNonNull(contract.rowCountChange());
    }
  }

  static Contract createContract(String maxDecrease, long minRowCount) {
    return createContract(maxDecrease, null, minRowCount);
  }

  static Contract createContract(
      String maxDecrease, @Nullable ErrorLimit maxIncrease, long minRowCount) {
    RowCountChange rule =
        new RowCountChange(
            new ErrorLimit(maxDecrease), maxIncrease, null, null, RuleSettings.DEFAULT);
    return new Contract(
        minRowCount, List.of(), List.of(), RuleSettings.DEFAULT, List.of(), rule, List.of());
  }

  /** Replaces an existing snapshot of {@code version}. */
  void createSnapshot(int version, long rowCount) {
    createSnapshot(version, rowCount, List.of());
  }

  /** Release 0.3.0 stored no {@code columnShapes}. */
  void createSnapshot(int version, long rowCount, List<ColumnShape> columnShapes) {
    deleteSnapshot(version);
    String id = "snapshot-" + ++nextId;
    Snapshot template = Fixtures.createSnapshot(formatName(version), 1);
    Shard shard = new Shard("s0", template.shards().getFirst().locations(), 10, "sum", rowCount);
    Snapshot snapshot =
        new Snapshot(
            id,
            template.name(),
            template.schema(),
            List.of(shard),
            template.source(),
            columnShapes);
    SnapshotView view = new SnapshotView(snapshot, OWNER.name(), List.of(READER.name()), nextId);
    applyCommand(new Command.AddSnapshot(new SnapshotRecord(view, id)));
    advanceClock();
  }

  void advanceClock() {
    timeMillis++;
  }

  boolean hasSnapshot(int version) {
    return state.listSnapshots().stream()
        .anyMatch(view -> view.snapshot().name().equals(formatName(version)));
  }

  void deleteSnapshot(int version) {
    if (hasSnapshot(version)) {
      applyCommand(new Command.DeleteSnapshot(User.ADMIN, formatName(version)));
    }
  }

  /** Deletes as release 0.3.0 did, which kept no row count. */
  void deleteOlderSnapshot(int version) {
    if (hasSnapshot(version)) {
      applyCommand(new Command.DeleteSnapshot(User.ADMIN, formatName(version), null, null, null));
    }
  }

  /** Runs {@code check} with the baseline that release 0.3.0 selected, and returns its job id. */
  String runOlderCheck(Check check) {
    JobSubmission job = createSubmission(check);
    RowCountChange rule = check.getRule();
    long createTimeMillis = state.getSnapshot(job.snapshotName()).createTimeMillis();
    Snapshot previous =
        state.listSnapshots().stream()
            .filter(view ->
                rule.previousSnapshot() != null
                    ? view.snapshot().name().equals(rule.previousSnapshot())
                    : view.createTimeMillis() < createTimeMillis
                        && olderStatuses.get(List.of(job.owner(), view.snapshot().id()))
                            != Status.FAILED)
            .max(Comparator.comparingLong(SnapshotView::createTimeMillis))
            .map(SnapshotView::snapshot)
            .orElse(null);
    Long rowCount = rule.previousRowCount();
    String fields = "";
    if (rowCount == null && previous != null) {
      rowCount = previous.countRows();
      fields =
          "\"previous_snapshot\": \"%s\", \"previous_row_count\": %d"
              .formatted(previous.name(), rowCount);
    }
    reportsByJobId.put(job.id(), "{\"checks\": [{" + fields + "}]}");
    applyCommand(new Command.SubmitJob(job));
    olderStatuses.put(List.of(job.owner(), job.snapshotId()), completeCheck(job, check, rowCount));
    return job.id();
  }

  /** Returns the verdict, the baseline and the readers of the report, or the error. */
  String runCheck(Check check) {
    JobSubmission job;
    try {
      job = submitCheck(check);
    } catch (KeymineException e) {
      return e.getCode() + ": " + e.getMessage();
    }
    RowCountBaseline baseline = Objects.requireNonNull(job.baseline());
    SnapshotAccess access = state.findBaselineAccess(job);
    return "%s against %s, rowCount=%s, readers=%s"
        .formatted(
            completeCheck(job, check, baseline.rowCount()),
            baseline.snapshot() == null ? null : baseline.snapshot().name(),
            baseline.rowCount(),
            USERS.stream()
                .filter(user -> access == null || Permissions.allowsRead(user, access))
                .map(User::name)
                .toList());
  }

  /** Leaves the job queued. */
  JobSubmission submitCheck(Check check) {
    JobSubmission job = createSubmission(check);
    job =
        job.withBaseline(
            BaselineSelector.selectBaseline(state, this::readReport, check.user(), job));
    applyCommand(new Command.SubmitJob(job));
    return job;
  }

  List<String> listJobIds() {
    return state.readJobs(JobTable::listJobs).stream().map(JobRecord::getId).toList();
  }

  void deleteJob(String jobId) {
    applyCommand(
        new Command.DeleteJob(
            User.ADMIN, jobId, OlderFailure.readFailure(state, this::readReport, getJob(jobId))));
    deleteReport(jobId);
  }

  void deleteReport(String jobId) {
    reportsByJobId.remove(jobId);
  }

  void restartFromRaftSnapshot() {
    ByteArrayOutputStream image = new ByteArrayOutputStream();
    state.writeSnapshot(image);
    state = new ClusterState(() -> {});
    state.readSnapshot(new ByteArrayInputStream(image.toByteArray()));
  }

  private JobSubmission createSubmission(Check check) {
    return JobSubmission.create(
        "job-" + ++nextId,
        check.user().name(),
        null,
        state.getSnapshot(formatName(check.version())).snapshot(),
        JobOptions.DEFAULT.withTask(RuleTask.ofContract(check.contract())),
        timeMillis);
  }

  private Status completeCheck(JobSubmission job, Check check, @Nullable Long previousRowCount) {
    long rowCount = state.getSnapshot(job.snapshotName()).snapshot().countRows();
    Status status = Status.SKIPPED;
    if (previousRowCount != null) {
      boolean isAllowed = check.getRule().allowsChange(previousRowCount, rowCount);
      status = isAllowed ? Status.PASSED : check.violationStatus();
    }
    if (getJob(job.id()).state().isFinal()) {
      return status;
    }
    Status minRowStatus = rowCount < check.contract().minRowCount() ? Status.FAILED : Status.PASSED;
    List<RuleVerdict> verdicts =
        List.of(
            createVerdict(RuleVerdict.ROW_COUNT_CHANGE_KIND, status),
            createVerdict("min_rows", minRowStatus));
    StoredResult template = Fixtures.createResult(job.id(), null);
    StoredResult result =
        new StoredResult(
            job.id(), template.file(), template.summary().withVerdicts(verdicts), job.version());
    Command.DriverStart start =
        new Command.DriverStart(
            getJob(job.id()).getDriverId(), Fixtures.createPlacement(0, false, timeMillis));
    applyCommand(new Command.ScheduleDrivers(List.of(), List.of(start), timeMillis));
    applyCommand(new Command.CommitResult(getJob(job.id()).getDriverId(), result, timeMillis));
    return status;
  }

  private static RuleVerdict createVerdict(String kind, Status status) {
    return new RuleVerdict(kind, kind, null, RuleSettings.DEFAULT.severity(), status, 0);
  }

  private JsonObject readReport(JobRecord job) {
    String report = reportsByJobId.get(job.getId());
    if (report == null) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The file is missing or corrupt");
    }
    return JsonObject.parse(report.getBytes(StandardCharsets.UTF_8));
  }

  private JobRecord getJob(String jobId) {
    return state.readJobs(jobs -> jobs.getJob(jobId));
  }

  private static String formatName(int version) {
    return "orders-v" + version;
  }

  void applyCommand(Command command) {
    byte[] reply = state.applyCommand(StateCodec.encodeValue(command));
    var _ = StateCodec.decodeValue(reply, Command.Reply.class).getValue();
  }
}
