package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobView;
import dev.keymine.api.RuleTask;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.server.Fixtures;
import dev.keymine.server.TestCluster;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardLocation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What happens to uploads, and to their jobs, when workers or the coordinators' state are lost. */
class UploadRecoveryTest {
  private static final String CONTENT = "id,zip\n1,10\n2,20\n3,20\n";
  private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1", "worker-2");

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 1, WORKER_IDS.size());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsUploadsThroughARestoreUntilTheyExpire() throws IOException {
    Upload saved = uploadFile("saved", UploadRequest.DEFAULT_LIFETIME);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    Upload later = uploadFile("later", UploadRequest.DEFAULT_LIFETIME);
    Upload expiring = uploadFile("expiring", Duration.ofSeconds(2));
    cluster.stopCoordinator("coordinator-0");
    WORKER_IDS.forEach(cluster::stopWorker);
    Files.move(directory.resolve("state/coordinator-0"), directory.resolve("lost-state"));
    waitUntil(() -> System.currentTimeMillis() > expiring.expireTimeMillis());

    // The workers reconcile their files with the empty state, before the restore.
    cluster.startCoordinator("coordinator-0");
    WORKER_IDS.forEach(cluster::startWorker);
    cluster.waitForLiveWorkers(WORKER_IDS.size());
    waitUntil(() -> listIntactCopies(expiring).isEmpty());
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));

    assertCompletes("saved");
    assertThat(listIntactCopies(saved)).hasSize(2);
    assertThat(listIntactCopies(later)).hasSize(2);
    cluster.getLeader().deleteSnapshot(User.ADMIN, "saved", null);
    waitUntil(() -> listIntactCopies(saved).isEmpty());
  }

  @Test
  void replacesAMissingCopyAndACorruptOne() throws IOException {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    List<String> originalIds = listLocations("orders");

    Files.delete(getFile(originalIds.getFirst(), upload));
    waitUntilReplicated("orders", upload);
    Files.writeString(getFile(originalIds.getLast(), upload), CONTENT.replace("3,", "2,"));
    waitUntilReplicated("orders", upload);

    assertCompletes("orders");
  }

  @Test
  void survivesTheLossOfBothOriginalWorkersAndDropsTheSurplusCopy() {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    List<String> originalIds = listLocations("orders");

    cluster.stopWorker(originalIds.getFirst());
    waitUntil(() -> listLocations("orders").size() == 3);
    cluster.stopWorker(originalIds.getLast());
    assertCompletes("orders");

    originalIds.forEach(cluster::startWorker);
    waitUntilReplicated("orders", upload);
  }

  @Test
  void endsAnApproximateSearchWithoutADriverAsPartial() throws IOException {
    uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    listLocations("orders").forEach(cluster::stopWorker);
    cluster.waitForLiveWorkers(1);

    JobView job =
        runJob(
            "orders",
            Fixtures.createOptions(-1, 100, JobOptions.Priority.NORMAL)
                .withTask(RuleTask.ofMaxError(new ErrorLimit("1"))));

    assertThat(job.state()).isEqualTo(JobState.PARTIAL);
    assertThat(job.reason()).isEqualTo("timeout");
    assertThat(job.checkedLevel()).isEqualTo(-1);
    assertThat(job.unreachableShards()).containsExactly("orders.csv");
    JsonObject report =
        JsonObject.parse(
            Files.readAllBytes(cluster.getLeader().getResultFile(User.ADMIN, job.id())));
    assertThat(report.getLong("row_count")).isEqualTo(3);
    assertThat(report.getObjects("items")).isEmpty();
  }

  @Test
  void asksForARetryIfACopyIsLostBeforeTheScanButNotIfTheFileIsMalformed() {
    ByteArrayInputStream content =
        new ByteArrayInputStream(CONTENT.getBytes(StandardCharsets.UTF_8)) {
          /** The leader reads a single byte after the last chunk, to find the end. */
          @Override
          public synchronized int read() {
            waitUntil(() -> findAnyCopy("lost.csv").isPresent());
            assertDoesNotThrow(
                () -> Files.writeString(findAnyCopy("lost.csv").orElseThrow(), "id,zip\n"));
            return super.read();
          }
        };
    assertThatThrownBy(() -> uploadFile("lost", UploadRequest.DEFAULT_LIFETIME, content))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    uploadFile("lost", UploadRequest.DEFAULT_LIFETIME);

    ByteArrayInputStream malformed =
        new ByteArrayInputStream((CONTENT + "4,\"").getBytes(StandardCharsets.UTF_8));
    assertThatThrownBy(() -> uploadFile("malformed", UploadRequest.DEFAULT_LIFETIME, malformed))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  private Optional<Path> findAnyCopy(String fileName) {
    return WORKER_IDS.stream()
        .flatMap(workerId ->
            Stream.ofNullable(
                directory.resolve("state", workerId + "-uploads").toFile().listFiles()))
        .flatMap(Stream::of)
        .map(uploadDirectory -> new File(uploadDirectory, fileName))
        .filter(file -> file.length() == CONTENT.length())
        .map(File::toPath)
        .findFirst();
  }

  private Upload uploadFile(String name, Duration lifetime) {
    return uploadFile(
        name, lifetime, new ByteArrayInputStream(CONTENT.getBytes(StandardCharsets.UTF_8)));
  }

  private Upload uploadFile(String name, Duration lifetime, ByteArrayInputStream content) {
    UploadRequest request =
        new UploadRequest(
            name,
            name + ".csv",
            content.available(),
            lifetime.toMillis(),
            InputOptions.DEFAULT,
            List.of(),
            null);
    return Objects.requireNonNull(
        cluster.getLeader().uploadFile(User.ADMIN, request, content, () -> false).upload());
  }

  private void waitUntilReplicated(String name, Upload upload) {
    waitUntil(() ->
        listLocations(name).size() == 2 && listLocations(name).equals(listIntactCopies(upload)));
  }

  private List<String> listLocations(String name) {
    return cluster
        .getLeader()
        .getSnapshot(User.ADMIN, name)
        .snapshot()
        .shards()
        .getFirst()
        .locations()
        .stream()
        .map(ShardLocation::workerId)
        .sorted()
        .toList();
  }

  private List<String> listIntactCopies(Upload upload) {
    return WORKER_IDS.stream()
        .filter(workerId -> {
          try {
            return Files.readString(getFile(workerId, upload)).equals(CONTENT);
          } catch (IOException e) {
            return false;
          }
        })
        .toList();
  }

  private Path getFile(String workerId, Upload upload) {
    return directory.resolve("state", workerId + "-uploads", upload.id(), upload.fileName());
  }

  private JobView runJob(String name, JobOptions options) {
    ClusterService service = cluster.getLeader();
    return service.waitForJob(
        User.ADMIN, service.submitJob(User.ADMIN, name, options, null).id(), TIMEOUT);
  }

  private void assertCompletes(String name) {
    JobView job = runJob(name, JobOptions.DEFAULT);
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMPLETE);
    assertThat(job.keyCount()).isEqualTo(1);
    assertThat(job.dependencyCount()).isEqualTo(1);
  }
}
