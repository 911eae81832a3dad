package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.RowAccess;
import dev.keymine.api.RuleTask;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.raft.model.FileContent;
import dev.keymine.server.TestCluster;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores that overlap with other requests. */
class BackupTest {
  @TempDir Path directory;
  private TestCluster source;
  private TestCluster target;
  private final List<String> jobIds = new ArrayList<>();

  @BeforeEach
  void startClusters() throws IOException {
    source = new TestCluster(directory.resolve("source"), 1, 1);
    target = new TestCluster(directory.resolve("target"), 1, 0);
    for (String name : List.of("first", "second", "third")) {
      jobIds.add(profileUpload(name));
    }
  }

  @AfterEach
  void stopClusters() {
    source.close();
    target.close();
  }

  @Test
  void refusesABackupUntilARestoreHasFinished() throws IOException {
    byte[] backup = createBackup(source);
    int lastResultIndex = new String(backup, StandardCharsets.ISO_8859_1).lastIndexOf("PK\3\4");
    assertThatThrownBy(() -> restoreBackup(Arrays.copyOf(backup, lastResultIndex)))
        .hasMessageContaining("lacks the entry");

    assertThatThrownBy(() -> createBackup(target))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("restore");

    restoreBackup(backup);
    assertThat(readManifest(createBackup(target)).getLong("job_count")).isEqualTo(3);
  }

  @Test
  void namesALostResultAgainAfterARestoreUntilItsJobIsDeleted() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("source"))) {
      for (Path file : paths.filter(path -> path.getParent().endsWith("files")).toList()) {
        Files.write(file, new byte[16], StandardOpenOption.WRITE);
      }
    }
    restoreBackup(createBackup(source));

    assertThat(readManifest(createBackup(target)).getStrings("omitted_lost_jobs"))
        .isEqualTo(jobIds);
    assertThat(target.getLeader().getJob(User.ADMIN, jobIds.getFirst()).reason())
        .isEqualTo("result_lost");

    jobIds.forEach(id -> target.getLeader().deleteJob(User.ADMIN, id));
    assertThat(readManifest(createBackup(target)).getStrings("omitted_lost_jobs")).isEmpty();
  }

  @Test
  void namesALostResultThatOnlyTheManifestOfAnEarlierReleaseHas() throws IOException {
    ByteArrayOutputStream earlier = new ByteArrayOutputStream();
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(createBackup(source)));
        ZipOutputStream output = new ZipOutputStream(earlier)) {
      output.putNextEntry(new ZipEntry(input.getNextEntry().getName()));
      JsonObject manifest = JsonObject.parse(input.readAllBytes());
      manifest.set("omitted_lost_jobs", List.of("0123456789abcdef"));
      output.write(manifest.format().getBytes(StandardCharsets.UTF_8));
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        output.putNextEntry(new ZipEntry(entry.getName()));
        input.transferTo(output);
      }
    }
    restoreBackup(earlier.toByteArray());

    assertThat(readManifest(createBackup(target)).getStrings("omitted_lost_jobs"))
        .containsExactly("0123456789abcdef");
    assertThat(target.getLeader().getJob(User.ADMIN, "0123456789abcdef").reason())
        .isEqualTo("result_lost");
    target.getLeader().deleteJob(User.ADMIN, "0123456789abcdef");
    assertRestored();
  }

  @Test
  void refusesDeletionsUntilARestoreHasFinished() throws IOException {
    byte[] backup = createBackup(source);
    int lastResultIndex = new String(backup, StandardCharsets.ISO_8859_1).lastIndexOf("PK\3\4");
    assertThatThrownBy(() -> restoreBackup(Arrays.copyOf(backup, lastResultIndex)))
        .hasMessageContaining("lacks the entry");
    ClusterService service = target.getLeader();

    assertThatThrownBy(() -> service.deleteJob(User.ADMIN, jobIds.getFirst()))
        .hasMessageContaining("repeat 'backup restore'");
    assertThatThrownBy(() -> service.deleteSnapshot(User.ADMIN, "third", null))
        .hasMessageContaining("repeat 'backup restore'");

    restoreBackup(backup);
    assertRestored();
    service.deleteJob(User.ADMIN, jobIds.getFirst());
    service.deleteSnapshot(User.ADMIN, "third", null);
  }

  @Test
  void refusesANewSnapshotUntilARestoreHasFinished() throws IOException {
    byte[] backup = createBackup(source);
    int lastResultIndex = new String(backup, StandardCharsets.ISO_8859_1).lastIndexOf("PK\3\4");
    try (TestCluster restored = new TestCluster(directory.resolve("restored"), 1, 1)) {
      ClusterService service = restored.getLeader();
      Files.writeString(restored.getDataRoot("worker-0").resolve("orders.csv"), "id\n1\n");
      SnapshotDefinition definition =
          new SnapshotDefinition(
              "orders",
              List.of("orders.csv"),
              List.of(),
              1,
              SnapshotDefinition.EqualFiles.REFUSE,
              InputOptions.DEFAULT);
      assertThatThrownBy(() ->
              service.restoreBackup(
                  User.ADMIN, new ByteArrayInputStream(backup, 0, lastResultIndex)))
          .hasMessageContaining("lacks the entry");

      assertThatThrownBy(() -> service.createSnapshot(User.ADMIN, definition, List.of(), null))
          .hasMessageContaining("repeat 'backup restore'");
      assertThatThrownBy(() -> service.submitJob(User.ADMIN, "orders", JobOptions.DEFAULT, null))
          .hasMessageContaining("no job can be submitted");

      service.restoreBackup(User.ADMIN, new ByteArrayInputStream(backup));
      assertThat(
              service
                  .createSnapshot(User.ADMIN, definition, List.of(), null)
                  .snapshot()
                  .countRows())
          .isEqualTo(1);
    }
  }

  @Test
  void reliesOnARestoredClusterSizeOnlyOnceItIsDeclaredAgain() throws IOException {
    source.getLeader().setClusterSize(User.ADMIN, 1);
    try (TestCluster grown = new TestCluster(directory.resolve("grown"), 1, 1)) {
      // A second worker was added after the backup, and has not started yet.
      Files.writeString(grown.getDataRoot("worker-0").resolve("orders.csv"), "id\n1\n");
      SnapshotDefinition definition =
          new SnapshotDefinition(
              "orders",
              List.of("orders.csv"),
              List.of(),
              SnapshotDefinition.ANY_SHARD_COUNT,
              SnapshotDefinition.EqualFiles.REFUSE,
              InputOptions.DEFAULT);
      grown.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(createBackup(source)));

      assertThatThrownBy(
              () -> grown.getLeader().createSnapshot(User.ADMIN, definition, List.of(), null))
          .hasMessageContaining("cluster set-size");

      grown.getLeader().setClusterSize(User.ADMIN, 1);
      assertThat(
              grown
                  .getLeader()
                  .createSnapshot(User.ADMIN, definition, List.of(), null)
                  .snapshot()
                  .countRows())
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders.csv", "delta"})
  void createsAndVerifiesNoSnapshotUntilTheSizeIsConfirmed(String path) throws IOException {
    SnapshotDefinition stored =
        SnapshotDefinition.ofPatterns("stored", List.of(path), InputOptions.DEFAULT);
    SnapshotDefinition added =
        SnapshotDefinition.ofPatterns("added", List.of(path), InputOptions.DEFAULT);
    writeTables(source);
    source.getLeader().setClusterSize(User.ADMIN, 1);
    source.getLeader().createSnapshot(User.ADMIN, stored, List.of(), "request");
    try (TestCluster restored = new TestCluster(directory.resolve("restored"), 1, 1)) {
      writeTables(restored);
      ClusterService service = restored.getLeader();
      service.restoreBackup(User.ADMIN, new ByteArrayInputStream(createBackup(source)));

      for (SnapshotDefinition definition : List.of(added, stored)) {
        assertThatThrownBy(
                () -> service.createSnapshot(User.ADMIN, definition, List.of(), "request"))
            .hasMessageContaining("cluster set-size");
      }

      service.setClusterSize(User.ADMIN, 1);
      service.createSnapshot(User.ADMIN, added, List.of(), "request");
      service.createSnapshot(User.ADMIN, stored, List.of(), "request");
    }
  }

  @Test
  void restoresABackupAgainIntoAnEmptiedCluster() throws IOException {
    target.close();
    target = new TestCluster(directory.resolve("restored"), 1, 1);
    source.getLeader().setClusterSize(User.ADMIN, 1);
    byte[] backup = createBackup(source);
    String backupId = readManifest(backup).getString("id");
    restoreBackup(backup);
    ClusterService service = target.getLeader();
    List<RowAccess> auditLog = service.listRowAccesses(User.ADMIN);
    jobIds.forEach(id -> service.deleteJob(User.ADMIN, id));
    List.of("first", "second", "third")
        .forEach(name -> service.deleteSnapshot(User.ADMIN, name, null));

    assertThat(service.checkRestore(User.ADMIN, backupId)).isFalse();
    restoreBackup(backup);

    assertRestored();
    assertThat(service.checkRestore(User.ADMIN, backupId)).isTrue();
    assertThat(service.listRowAccesses(User.ADMIN)).isNotEmpty().isEqualTo(auditLog);
    writeTables(target);
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("orders", List.of("orders.csv"), InputOptions.DEFAULT);
    assertThatThrownBy(() -> service.createSnapshot(User.ADMIN, definition, List.of(), null))
        .hasMessageContaining("not since a restore");
  }

  @Test
  void includesTheResultOfAJobThatIsDeletedDuringTheBackup() throws IOException {
    ClusterService service = source.getLeader();
    FileContent resultFile = service.getResultContent(User.ADMIN, jobIds.getLast());
    ByteArrayOutputStream backup =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] data, int offset, int length) {
            if (size() == 0) {
              // The deletion of this later file shows that unreferenced files were collected.
              String laterId = profileUpload("later");
              FileContent laterFile = service.getResultContent(User.ADMIN, laterId);
              service.deleteJob(User.ADMIN, jobIds.getLast());
              service.deleteJob(User.ADMIN, laterId);
              waitUntil(() -> isDeleted(laterFile));
            }
            super.write(data, offset, length);
          }
        };
    service.prepareBackup(User.ADMIN).writeContent(backup);

    restoreBackup(backup.toByteArray());
    assertRestored();
    waitUntil(() -> isDeleted(resultFile));
  }

  @Test
  void finishesARestoreThatIsRepeatedWhileItRuns() throws IOException {
    byte[] backup = createBackup(source);
    List<CompletableFuture<Void>> repetitions = new ArrayList<>();
    ByteArrayInputStream content =
        new ByteArrayInputStream(backup) {
          @Override
          public synchronized int read(byte[] data, int offset, int length) {
            if (repetitions.isEmpty() && !target.getLeader().listSnapshots(User.ADMIN).isEmpty()) {
              repetitions.add(CompletableFuture.runAsync(() -> restoreBackup(backup)));
              // The repetition may overtake this restore, or wait for it.
              var _ = pollCondition(repetitions.getFirst()::isDone, Duration.ofSeconds(3));
            }
            return super.read(data, offset, length);
          }
        };

    target.getLeader().restoreBackup(User.ADMIN, content);

    assertThat(repetitions.getFirst()).succeedsWithin(TIMEOUT);
    assertRestored();
  }

  @Test
  void namesTheUploadsAndUnfinishedJobsThatABackupOmits() throws IOException {
    source.stopWorker("worker-0");
    String heldId =
        source
            .getLeader()
            .submitJob(
                User.ADMIN,
                "first",
                JobOptions.DEFAULT.withTask(RuleTask.ofMaxError(new ErrorLimit("1"))),
                null)
            .id();

    assertThatThrownBy(() -> createBackup(source))
        .hasMessageContaining("3 upload(s): first, second, third");
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    source.getLeader().prepareBackup(User.ADMIN, /* withUploads= */ false).writeContent(backup);
    JsonObject manifest = readManifest(backup.toByteArray());
    assertThat(manifest.getBoolean("has_upload_files")).isFalse();

    assertThat(manifest.getObjects("omitted_unfinished_jobs"))
        .containsExactly(
            new JsonObject().set("id", heldId).set("owner", "admin").set("snapshot", "first"));
    assertThat(manifest.getStrings("uploads")).containsExactly("first", "second", "third");
  }

  @Test
  void keepsATokenRevokedAfterARestore() throws IOException {
    String token = Identifiers.generateToken();
    source
        .getLeader()
        .manageUsers(User.ADMIN)
        .addUser(new User("ana", false, false, List.of(), false), token);
    byte[] backup = createBackup(source);
    source.getLeader().manageUsers(User.ADMIN).revokeUser("ana");

    restoreBackup(backup);

    assertThatThrownBy(() -> target.getLeader().authenticate(token))
        .hasMessageContaining("keymine user confirm ana");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "job", "user"})
  void refusesToRestoreIntoAPartlyEmptiedCluster(String deletedKind) throws IOException {
    source
        .getLeader()
        .manageUsers(User.ADMIN)
        .addUser(new User("ana", false, false, List.of()), Identifiers.generateToken());
    byte[] backup = createBackup(source);
    restoreBackup(backup);
    restoreBackup(backup);
    ClusterService service = target.getLeader();
    switch (deletedKind) {
      case "snapshot" -> service.deleteSnapshot(User.ADMIN, "third", null);
      case "job" -> service.deleteJob(User.ADMIN, jobIds.getFirst());
      default -> service.manageUsers(User.ADMIN).revokeUser("ana");
    }

    assertThatThrownBy(() -> restoreBackup(backup))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("deleted since");
  }

  /** Returns the job's id. The random column names exceed every buffer of a backup. */
  private String profileUpload(String name) {
    String header =
        Stream.generate(() ->
                Stream.generate(Identifiers::generateToken).limit(64).collect(Collectors.joining()))
            .limit(20)
            .collect(Collectors.joining(","));
    byte[] content = (header + "\n" + "1,".repeat(19) + "1\n").getBytes(StandardCharsets.UTF_8);
    ClusterService service = source.getLeader();
    service.uploadFile(
        User.ADMIN,
        new UploadRequest(
            name,
            name + ".csv",
            content.length,
            UploadRequest.DEFAULT_LIFETIME.toMillis(),
            InputOptions.DEFAULT,
            List.of(),
            null),
        new ByteArrayInputStream(content),
        () -> false);
    String jobId = service.submitJob(User.ADMIN, name, JobOptions.DEFAULT, null).id();
    assertThat(service.waitForJob(User.ADMIN, jobId, TIMEOUT).state()).isEqualTo(JobState.COMPLETE);
    return jobId;
  }

  /** Writes {@code orders.csv} and the empty table {@code delta}. */
  private static void writeTables(TestCluster cluster) throws IOException {
    Path dataRoot = cluster.getDataRoot("worker-0");
    Files.writeString(dataRoot.resolve("orders.csv"), "id\n1\n");
    Files.writeString(
        Files.createDirectories(dataRoot.resolve("delta/_delta_log"))
            .resolve("00000000000000000000.json"),
        "{'protocol':{'minReaderVersion':1,'minWriterVersion':2}}\n{'metaData':{'id':'t','format':{'provider':'parquet','options':{}},'schemaString':'{`type`:`struct`,`fields`:[{`name`:`v`,`type`:`string`,`nullable`:true,`metadata`:{}}]}','partitionColumns':[],'configuration':{}}}\n"
            .replace('\'', '"')
            .replace("`", "\\\""));
  }

  private void restoreBackup(byte[] backup) {
    target.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup));
  }

  private void assertRestored() {
    jobIds.forEach(
        id -> assertThat(isDeleted(target.getLeader().getResultContent(User.ADMIN, id))).isFalse());
  }

  private static boolean isDeleted(FileContent file) {
    try {
      file.openChannel().close();
      return false;
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] createBackup(TestCluster cluster) throws IOException {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    return backup.toByteArray();
  }

  private static JsonObject readManifest(byte[] backup) throws IOException {
    try (ZipInputStream archive = new ZipInputStream(new ByteArrayInputStream(backup))) {
      archive.getNextEntry();
      return JsonObject.parse(archive.readAllBytes());
    }
  }
}
