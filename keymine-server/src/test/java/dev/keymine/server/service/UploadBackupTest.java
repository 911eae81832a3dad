package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobView;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import dev.keymine.server.TestCluster;
import dev.keymine.server.auth.Identifiers;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** Uploaded files in backups, and after their deletion. */
class UploadBackupTest extends UploadClusterFixture {
  @Test
  void runsAJobOnARestoredUploadAfterTheLossOfAllDisks() throws IOException {
    // Several chunks.
    String content =
        IntStream.range(0, 300_000)
            .mapToObj(i -> i + "," + i % 7 + "\n")
            .collect(Collectors.joining("", "id,day\n", ""));
    Upload upload =
        uploadFile(
            "orders",
            UploadRequest.DEFAULT_LIFETIME,
            new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8)));
    restoreWithoutWorkers(createBackup(), "first");
    // The coordinators have the only copy.
    restoreWithoutWorkers(createBackup(), "second");
    ClusterService service = cluster.getLeader();
    String jobId = service.submitJob(User.ADMIN, "orders", JobOptions.DEFAULT, null).id();

    for (String workerId : List.of("new-0", "new-1")) {
      Files.createDirectories(cluster.getDataRoot(workerId));
      cluster.startWorker(workerId);
    }

    JobView job = service.waitForJob(User.ADMIN, jobId, TIMEOUT);
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    assertThat(job.statistics().rowCount()).isEqualTo(300_000);
    waitUntil(
        "the coordinators release the file",
        () ->
            service.getMetrics().resultBytes() < upload.sizeBytes()
                && listLocations("orders").size() == 2);
    assertThat(
            directory
                .resolve("second/state/new-1-uploads")
                .resolve(upload.id())
                .resolve("orders.csv"))
        .hasContent(content);
  }

  @Test
  void keepsARestoredUploadOnTheCoordinatorsWhileOnlyTheFirstWorkerHasRegistered()
      throws IOException {
    uploadFile("first", UploadRequest.DEFAULT_LIFETIME);
    uploadFile("second", UploadRequest.DEFAULT_LIFETIME);
    restoreWithoutWorkers(createBackup(), "restored");
    ClusterService service = cluster.getLeader();
    long storedBytes = service.getMetrics().resultBytes();
    Files.createDirectories(cluster.getDataRoot("new-0"));

    cluster.startWorker("new-0");

    // Uploads are repaired in turn, so the repair of one has ended when both have a copy.
    waitUntil(() -> listLocations("first").size() + listLocations("second").size() == 2);
    assertThat(service.getMetrics().resultBytes()).isPositive().isEqualTo(storedBytes);

    service.setClusterSize(User.ADMIN, 1);
    waitUntil("the coordinators release the files", () -> service.getMetrics().resultBytes() == 0);
  }

  @Test
  void readsTheIntactCopy() throws IOException {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    for (String workerId : listLocationsInOrder("orders").subList(0, 2)) {
      damageCopy(workerId, upload);
    }

    assertThat(readUpload(createBackup())).isEqualTo(CONTENT);
  }

  @Test
  void writesNothingWithoutAnIntactCopy() throws IOException {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    for (String workerId : listLocations("orders")) {
      damageCopy(workerId, upload);
    }
    ByteArrayOutputStream backup = new ByteArrayOutputStream();

    assertThatThrownBy(() -> cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContainingAll("orders", "--without-uploads");
    assertThat(backup.size()).isZero();
  }

  @Test
  void includesAnUploadThatIsDeletedDuringTheBackup() throws IOException {
    // Random values exceed every buffer, so the first write precedes the read of the second upload.
    String filler =
        Stream.generate(Identifiers::generateToken)
            .limit(20_000)
            .collect(Collectors.joining("\n", "id\n", "\n"));
    uploadFile(
        "filler",
        UploadRequest.DEFAULT_LIFETIME,
        new ByteArrayInputStream(filler.getBytes(StandardCharsets.UTF_8)));
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    ByteArrayOutputStream backup =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] data, int offset, int length) {
            if (size() == 0) {
              Upload later = uploadFile("later", UploadRequest.DEFAULT_LIFETIME);
              cluster.getLeader().deleteSnapshot(User.ADMIN, "orders", null);
              cluster.getLeader().deleteSnapshot(User.ADMIN, "later", null);
              waitUntil(() -> listIntactCopies(later).isEmpty());
            }
            super.write(data, offset, length);
          }
        };

    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);

    assertThat(readUpload(backup.toByteArray())).isEqualTo(CONTENT);
    waitUntil(() -> listIntactCopies(upload).isEmpty());
  }

  @Test
  void deletesACopyThatNoManifestLists() throws IOException {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    String otherId =
        WORKER_IDS.stream()
            .filter(id -> !listLocations("orders").contains(id))
            .findFirst()
            .orElseThrow();
    Files.createDirectories(getFile(otherId, upload).getParent());
    damageCopy(otherId, upload);

    cluster.getLeader().deleteSnapshot(User.ADMIN, "orders", null);

    // Shorter than the interval at which a worker reconciles its files by itself.
    assertThat(
            pollCondition(() -> Files.notExists(getFile(otherId, upload)), Duration.ofSeconds(30)))
        .isTrue();
  }

  private void damageCopy(String workerId, Upload upload) throws IOException {
    Files.writeString(getFile(workerId, upload), CONTENT.replace('2', '9'));
  }

  private void restoreWithoutWorkers(byte[] backup, String directoryName) throws IOException {
    cluster.close();
    cluster = new TestCluster(directory.resolve(directoryName), 1, 0);
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup));
  }

  private byte[] createBackup() throws IOException {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    return backup.toByteArray();
  }

  private String readUpload(byte[] backup) throws IOException {
    try (ZipInputStream archive = new ZipInputStream(new ByteArrayInputStream(backup))) {
      while (!archive.getNextEntry().getName().endsWith("/orders.csv")) {
        archive.closeEntry();
      }
      return new String(archive.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
