package dev.keymine.server.state;

import static dev.keymine.server.Fixtures.createOptions;
import static dev.keymine.server.Fixtures.createPlacement;
import static dev.keymine.server.Fixtures.createResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobOptions.Priority;
import dev.keymine.api.JobState;
import dev.keymine.api.PartialReason;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.server.Fixtures;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.state.JobExecution.WithdrawalCause;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterStateTest {
  private static final User ANA = new User("ana", false, false, List.of());
  private static final User BEN = new User("ben", false, false, List.of());
  private static final Snapshot SNAPSHOT = Fixtures.createSnapshot("orders", 3);

  private final ClusterState state = new ClusterState(() -> {});

  @BeforeEach
  void addSnapshot() {
    apply(createAddSnapshot());
  }

  @Test
  void restoresASnapshotWhoseNameAConcurrentCreationUses() {
    apply(new Command.DeleteSnapshot(User.ADMIN, "orders"));
    SnapshotRecord created =
        new SnapshotRecord(new SnapshotView(SNAPSHOT, "ben", List.of(), 0), "concurrent");
    // The restore begins between the admission of the snapshot and its command.
    var _ =
        new StateQuota(state, Integer.MAX_VALUE)
            .admitSnapshot(
                created,
                () -> {
                  apply(new Command.BeginRestore("backup-1", null));
                  state.applyCommand(StateCodec.encodeValue(new Command.AddSnapshot(created)));
                  return "";
                });

    apply(
        new Command.RestoreSnapshot(
            new SnapshotRecord(new SnapshotView(SNAPSHOT, "ana", List.of(), 0), "digest")));

    assertThat(state.getSnapshot("orders").owner()).isEqualTo("ana");
  }

  @Test
  void repeatedRequestIdReturnsTheSameJobPerUser() {
    assertThat(apply(createSubmit("j1", "ana", "r", JobOptions.DEFAULT))).isEqualTo("j1");
    assertThat(apply(createSubmit("j2", "ana", "r", JobOptions.DEFAULT))).isEqualTo("j1");
    assertThat(apply(createSubmit("j3", "ben", "r", JobOptions.DEFAULT))).isEqualTo("j3");
    assertRefused(
        createSubmit("j4", "ana", "r", createOptions(1, 0, Priority.NORMAL)), ErrorCode.CONFLICT);
  }

  @Test
  void refusesEverythingFromAReplacedDriver() {
    DriverId first = submitAndStart("j1", false);
    apply(createWithdrawal(first));
    DriverId second = startDriver("j1", false);
    assertThat(second.epoch()).isGreaterThan(first.epoch());
    assertRefused(
        new Command.CommitResult(first, createResult("j1", null), 1), ErrorCode.STALE_EPOCH);
    assertRefused(new Command.FailJob(first, "internal", "late", 1), ErrorCode.STALE_EPOCH);
    apply(createWithdrawal(first));
    assertThat(getJob("j1").getDriverId()).isEqualTo(second);
    assertThat(getJob("j1").state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void commitsAResultOnce() {
    DriverId driver = submitAndStart("j1", false);
    apply(new Command.CommitResult(driver, createResult("j1", null), 1));
    JobRecord complete = getJob("j1");
    assertRefused(
        new Command.CommitResult(driver, createResult("other", PartialReason.TIMEOUT), 2),
        ErrorCode.STALE_EPOCH);
    apply(new Command.CancelJob(ANA, "j1", 3));
    assertThat(complete.state()).isEqualTo(JobState.COMPLETE);
    assertThat(getJob("j1")).isEqualTo(complete);
  }

  @Test
  void equalJobsShareOneResultFileUntilTheLastIsDeleted() {
    DriverId driver = submitAndStart("j1", false);
    apply(createSubmit("queued", "ben", null, JobOptions.DEFAULT));
    apply(new Command.CommitResult(driver, createResult("j1", null), 1));
    apply(new Command.DeleteJob(ANA, "j1", null));
    apply(createSubmit("later", "ben", null, createOptions(3, 500, Priority.LOW)));
    apply(createSubmit("different", "ben", null, createOptions(2, 0, Priority.NORMAL)));
    assertThat(getJob("queued").state()).isEqualTo(JobState.COMPLETE);
    assertThat(getJob("later").result()).isEqualTo(createResult("j1", null));
    assertThat(getJob("different").state()).isEqualTo(JobState.QUEUED);

    apply(new Command.DeleteJob(BEN, "queued", null));
    assertThat(state.getReferencedFiles()).hasSize(1);
    apply(new Command.DeleteJob(BEN, "later", null));
    assertThat(state.getReferencedFiles()).isEmpty();
    apply(createSubmit("again", "ben", null, JobOptions.DEFAULT));
    assertThat(getJob("again").state()).isEqualTo(JobState.QUEUED);
  }

  @Test
  void retainsTheReadersOfADeletedSnapshotAcrossARestart() {
    submitAndStart("j1", false);
    apply(new Command.CancelJob(ANA, "j1", 1));
    apply(new Command.ChangeReaders(User.ADMIN, "orders", List.of("ben", "eva"), List.of("eva")));
    apply(new Command.DeleteSnapshot(User.ADMIN, "orders"));
    ByteArrayOutputStream image = new ByteArrayOutputStream();
    state.writeSnapshot(image);
    ClusterState restarted = new ClusterState(() -> {});
    restarted.readSnapshot(new ByteArrayInputStream(image.toByteArray()));
    assertThat(restarted.getAccess(getJob("j1").submission()).readers()).containsExactly("ben");
  }

  @Test
  void doesNotReuseAResultThatATimeoutCutShort() {
    apply(
        new Command.CommitResult(
            submitAndStart("j1", false), createResult("j1", PartialReason.TIMEOUT), 1));
    apply(createSubmit("j2", "ana", null, JobOptions.DEFAULT));
    assertThat(getJob("j1").state()).isEqualTo(JobState.PARTIAL);
    assertThat(getJob("j2").state()).isEqualTo(JobState.QUEUED);
  }

  @Test
  void repeatsAJobThatExhaustedASmallShareWithALargeOne() {
    StoredResult tooLarge = createResult("j1", PartialReason.RESULT_TOO_LARGE);
    apply(new Command.CommitResult(submitAndStart("j1", false), tooLarge, 1));
    assertThat(getJob("j1").state()).isEqualTo(JobState.QUEUED);
    assertThat(getJob("j1").execution().needsLargeShare()).isTrue();
    assertThat(state.getReferencedFiles()).containsExactly(tooLarge.file());

    apply(new Command.CommitResult(startDriver("j1", true), tooLarge, 2));
    assertThat(getJob("j1").state()).isEqualTo(JobState.PARTIAL);
    assertThat(getJob("j1").reason()).isEqualTo("result_too_large");
  }

  @Test
  void keepsTheInterimResultOfACancelledJobWithoutReusingIt() {
    StoredResult interim = createResult("j1", PartialReason.INTERRUPTED);
    DriverId driver = submitAndStart("j1", false);
    apply(new Command.CommitResult(driver, interim, 1));
    apply(
        new Command.CommitResult(driver, createResult("same-level", PartialReason.INTERRUPTED), 2));
    assertThat(getJob("j1").state()).isEqualTo(JobState.RUNNING);
    assertThat(getJob("j1").findFinalResult()).isNull();

    apply(new Command.CancelJob(ANA, "j1", 3));
    assertThat(getJob("j1").state()).isEqualTo(JobState.CANCELLED);
    assertThat(getJob("j1").findFinalResult()).isNull();
    assertThat(state.getReferencedFiles()).containsExactly(interim.file());
    apply(createSubmit("j2", "ana", null, JobOptions.DEFAULT));
    assertThat(getJob("j2").state()).isEqualTo(JobState.QUEUED);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "RESULT_TOO_LARGE", "OUT_OF_MEMORY", "DISK_FULL"})
  void keepsSavedLevelsWhenALaterDriverStopsWithFewer(PartialReason reason) {
    StoredResult interim = createResult("j1", PartialReason.INTERRUPTED);
    DriverId first = submitAndStart("j1", false);
    apply(new Command.CommitResult(first, interim, 1));
    apply(createWithdrawal(first));

    // A memory limit first moves the job to a large share.
    for (boolean large = false; !getJob("j1").state().isFinal(); large = true) {
      apply(new Command.CommitResult(startDriver("j1", large), createEmptyResult(reason), 2));
      assertThat(state.getReferencedFiles()).containsExactly(interim.file());
    }

    assertThat(getJob("j1").reason()).isEqualTo(reason.getApiName());
    assertThat(getJob("j1").findFinalResult()).isEqualTo(interim.withReason(reason, List.of("s0")));
  }

  @Test
  void replaysAnOlderLogEntryWithTheResultThatItStored() {
    DriverId driver = submitAndStart("j1", false);
    apply(new Command.CommitResult(driver, createResult("j1", PartialReason.INTERRUPTED), 1));
    StoredResult empty = createEmptyResult(PartialReason.TIMEOUT);

    apply(new Command.CommitResult(driver, empty, 2, null));

    assertThat(getJob("j1").findFinalResult()).isEqualTo(empty);
  }

  private static StoredResult createEmptyResult(PartialReason reason) {
    StoredResult other = createResult("empty", reason);
    return new StoredResult(
        "j1",
        other.file(),
        new ResultSummary(reason, List.of("s0"), -1, 0, 0, "empty", other.summary().statistics()),
        other.version());
  }

  @Test
  void failsAJobThatKeepsLosingItsDriver() {
    apply(createSubmit("j1", "ana", null, JobOptions.DEFAULT));
    for (int i = 0; i < JobTable.MAX_LOST_DRIVER_COUNT; i++) {
      assertThat(getJob("j1").state()).isEqualTo(JobState.QUEUED);
      apply(createWithdrawal(startDriver("j1", false)));
    }
    assertThat(getJob("j1").state()).isEqualTo(JobState.FAILED);
    assertThat(getJob("j1").reason()).isEqualTo("driver_lost");
    assertThat(getJob("j1").message()).endsWith("worker-0 restarted");
  }

  @Test
  void onlyOwnersAndAdminsCancelAndDelete() {
    submitAndStart("j1", false);
    assertRefused(new Command.CancelJob(BEN, "j1", 1), ErrorCode.PERMISSION_DENIED);
    assertRefused(new Command.DeleteJob(ANA, "j1", null), ErrorCode.CONFLICT);
    assertRefused(new Command.DeleteSnapshot(ANA, "orders"), ErrorCode.CONFLICT);
    apply(new Command.CancelJob(User.ADMIN, "j1", 1));
    assertRefused(new Command.DeleteJob(BEN, "j1", null), ErrorCode.PERMISSION_DENIED);
    assertRefused(new Command.DeleteSnapshot(BEN, "orders"), ErrorCode.PERMISSION_DENIED);
    assertThat(apply(new Command.DeleteSnapshot(ANA, "orders"))).isEqualTo(SNAPSHOT.id());
    assertRefused(createSubmit("j2", "ana", null, JobOptions.DEFAULT), ErrorCode.NOT_FOUND);
  }

  @Test
  void limitsTheUnfinishedJobsOfOneUser() {
    for (int i = 0; i < JobTable.MAX_ACTIVE_JOB_COUNT_PER_USER; i++) {
      apply(createSubmit("j" + i, "ana", null, JobOptions.DEFAULT));
    }
    assertRefused(createSubmit("more", "ana", null, JobOptions.DEFAULT), ErrorCode.LIMIT_EXCEEDED);
    assertThat(apply(createSubmit("other", "ben", null, JobOptions.DEFAULT))).isEqualTo("other");
  }

  @Test
  void aSnapshotOfTheMostFilesFitsOneLogEntry() {
    Random random = new Random(1);
    List<Shard> shards = new ArrayList<>();
    for (int i = 0; i < SnapshotDefinition.MAX_FILE_COUNT; i++) {
      UUID name = new UUID(random.nextLong(), random.nextLong());
      ShardLocation location =
          new ShardLocation(
              "worker-" + i % 1_000,
              "warehouse/shipments/day=2027-01-07/part-%05d-%s-c000.snappy.parquet"
                  .formatted(i, name));
      String checksum = new UUID(random.nextLong(), random.nextLong()).toString();
      shards.add(
          new Shard(
              location.workerId() + ":" + location.path(),
              List.of(location),
              random.nextInt(1 << 30),
              checksum,
              random.nextInt(1 << 20)));
    }
    Snapshot snapshot =
        new Snapshot("id", "large", Fixtures.createSnapshot("t", 60).schema(), shards);
    byte[] entry =
        StateCodec.encodeCommand(
            new Command.AddSnapshot(
                new SnapshotRecord(new SnapshotView(snapshot, "ana", List.of(), 0), "digest")));
    assertThat(entry.length).isLessThan(StoreConfig.MAX_COMMAND_BYTES / 2);
    state.applyCommand(entry);
    assertThat(state.getSnapshot("large").snapshot()).isEqualTo(snapshot);
  }

  @Test
  void blocksNothingForARestoreThatAnEarlierReleaseBegan() {
    ClusterState upgraded = new ClusterState(() -> {});
    // The entry as release 0.3.0 wrote it.
    upgraded.applyCommand(
        "\1{\"@type\":\"BeginRestore\",\"backupId\":\"old\"}".getBytes(StandardCharsets.UTF_8));
    upgraded.applyCommand(StateCodec.encodeValue(createAddSnapshot()));
    assertThat(upgraded.checkRestore("old")).isFalse();
    upgraded.checkRestoreFinished("the replayed state is blocked");

    upgraded.readSnapshot(new ByteArrayInputStream(writeImage(upgraded)));
    upgraded.checkRestoreFinished("the reloaded state is blocked");

    upgraded.applyCommand(StateCodec.encodeValue(new Command.BeginRestore("old", null)));
    upgraded.checkRestoreFinished("a repetition that fails blocks the state");
    assertThat(upgraded.openBackup("new").unfinishedRestoreId()).isEqualTo("old");
  }

  @Test
  void refusesAnUnknownFormatVersion() {
    byte[] entry = StateCodec.encodeValue(new Command.RevokeUser("ana"));
    entry[0]++;
    assertThatThrownBy(() -> state.applyCommand(entry)).hasMessageContaining("formatVersion=2");
  }

  @Test
  void restoredReplicaStaysEqualAndFinalJobsNeverChange() {
    Random random = new Random(1);
    ClusterState replica = new ClusterState(() -> {});
    Map<String, JobRecord> finalJobs = new HashMap<>();
    Set<JobState> seenStates = new HashSet<>();
    for (int step = 0; step < 3_000; step++) {
      if (step % 100 == 0) {
        replica.readSnapshot(new ByteArrayInputStream(writeImage(state)));
      }
      byte[] entry = StateCodec.encodeValue(generateCommand(random, step));
      assertThat(replica.applyCommand(entry)).isEqualTo(state.applyCommand(entry));
      for (JobRecord job : state.readJobs(JobTable::listJobs)) {
        seenStates.add(job.state());
        JobRecord expected =
            job.state().isFinal()
                ? finalJobs.computeIfAbsent(job.getId(), _ -> job)
                : finalJobs.getOrDefault(job.getId(), job);
        assertThat(job).isSameAs(expected);
      }
      if (step % 100 == 99) {
        assertThat(writeImage(replica)).as("step=%d", step).isEqualTo(writeImage(state));
      }
    }
    assertThat(seenStates).hasSize(JobState.values().length - 1).doesNotContain(JobState.HELD);
  }

  private Command generateCommand(Random random, int step) {
    List<JobRecord> jobs = state.readJobs(JobTable::listJobs);
    int choice = random.nextInt(12);
    if (jobs.isEmpty() || choice == 0) {
      JobOptions options = createOptions(random.nextInt(4), 0, Priority.NORMAL);
      return createSubmit("j" + step, "ana", "r" + random.nextInt(50), options);
    }
    JobRecord job = jobs.get(random.nextInt(jobs.size()));
    DriverId driver = new DriverId(job.getId(), job.execution().epoch() - random.nextInt(2));
    PartialReason reason =
        Arrays.asList(null, PartialReason.TIMEOUT, PartialReason.OUT_OF_MEMORY)
            .get(random.nextInt(3));
    return switch (choice) {
      case 1, 2, 3 -> createStart(driver, random.nextBoolean());
      case 4 -> createWithdrawal(driver);
      case 5 -> new Command.CommitResult(driver, createResult(job.getId(), reason), step);
      case 6 -> new Command.FailJob(driver, "internal", "message", step);
      case 7 -> new Command.CancelJob(random.nextBoolean() ? ANA : BEN, job.getId(), step);
      case 8 -> new Command.DeleteJob(ANA, job.getId(), null);
      case 9 -> new Command.RegisterWorker(Fixtures.createWorker(random.nextInt(3)));
      case 10 -> new Command.AddUser(new UserRecord(BEN, "hash" + step));
      default -> new Command.RevokeUser("ben");
    };
  }

  private static byte[] writeImage(ClusterState source) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    source.writeSnapshot(output);
    return output.toByteArray();
  }

  private static Command createAddSnapshot() {
    return new Command.AddSnapshot(
        new SnapshotRecord(new SnapshotView(SNAPSHOT, "ana", List.of(), 0), "digest"));
  }

  private static Command createSubmit(
      String jobId, String owner, @Nullable String requestId, JobOptions options) {
    return new Command.SubmitJob(
        JobSubmission.create(jobId, owner, requestId, SNAPSHOT, options, 0));
  }

  private static Command createStart(DriverId queued, boolean large) {
    return new Command.ScheduleDrivers(
        List.of(), List.of(new Command.DriverStart(queued, createPlacement(0, large, 1))), 1);
  }

  private static Command createWithdrawal(DriverId driver) {
    return new Command.ScheduleDrivers(
        List.of(new Command.Withdrawal(driver, WithdrawalCause.DRIVER_LOST, "worker-0 restarted")),
        List.of(),
        1);
  }

  private DriverId submitAndStart(String jobId, boolean large) {
    apply(createSubmit(jobId, "ana", null, JobOptions.DEFAULT));
    return startDriver(jobId, large);
  }

  private DriverId startDriver(String jobId, boolean large) {
    apply(createStart(getJob(jobId).getDriverId(), large));
    return getJob(jobId).getDriverId();
  }

  private JobRecord getJob(String jobId) {
    return state.readJobs(jobs -> jobs.getJob(jobId));
  }

  private String apply(Command command) {
    byte[] reply = state.applyCommand(StateCodec.encodeValue(command));
    return StateCodec.decodeValue(reply, Command.Reply.class).getValue();
  }

  private void assertRefused(Command command, ErrorCode expected) {
    assertThatThrownBy(() -> apply(command)).hasFieldOrPropertyWithValue("code", expected);
  }
}
