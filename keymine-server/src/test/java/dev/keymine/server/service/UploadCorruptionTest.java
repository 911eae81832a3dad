package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The repair deletes no copy because of a read error or an outdated verification. */
class UploadCorruptionTest extends UploadClusterFixture {
  @Test
  void keepsAnUnreadableCopyWhileTheSourceIsCorruptAndRepairsFromItLater() throws IOException {
    WORKER_IDS.subList(2, 5).forEach(cluster::stopWorker);
    cluster.waitForLiveWorkers(2);
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    // This repair leaves a cached verification of the copy on worker-1.
    Files.delete(getFile("worker-0", upload));
    waitUntil(() -> listIntactCopies(upload).size() == 2);
    corruptCopyUndetected("worker-1", upload);

    // Reads of a dangling link fail with the same code as those of a failing disk.
    cluster.stopWorker("worker-0");
    Path copy = getFile("worker-0", upload);
    Path detached = Files.move(copy, directory.resolve("detached"));
    Path linkTarget = copy.resolveSibling(".content");
    Files.createSymbolicLink(copy, linkTarget);
    cluster.startWorker("worker-0");
    cluster.waitForLiveWorkers(2);
    assertThat(pollCondition(() -> !Files.isSymbolicLink(copy), Duration.ofSeconds(10)))
        .as("the unreadable copy is deleted or replaced")
        .isFalse();

    Files.move(detached, linkTarget);
    waitUntil("both copies are intact", () -> listIntactCopies(upload).size() == 2);
  }

  @Test
  void keepsASurplusCopyIfTheOthersAreCorruptSinceTheirVerification() throws IOException {
    Upload upload = uploadFile("orders", UploadRequest.DEFAULT_LIFETIME);
    String absentId = listLocationsInOrder("orders").getFirst();
    cluster.stopWorker(absentId);
    waitUntil(() -> listLocations("orders").size() == 4);
    // The substitute is the surplus copy once the absent worker returns.
    List<String> originalIds = listLocationsInOrder("orders").subList(0, 3);
    for (String workerId : originalIds.subList(1, 3)) {
      corruptCopyUndetected(workerId, upload);
    }

    cluster.startWorker(absentId);

    waitUntilReplicated("orders", upload);
  }

  @Test
  void confirmsNoUploadThatTheOnlyWorkersDiskHasDamaged() {
    WORKER_IDS.subList(1, 5).forEach(cluster::stopWorker);
    cluster.waitForLiveWorkers(1);
    WORKER_IDS.subList(1, 5).forEach(id -> cluster.getLeader().removeWorker(User.ADMIN, id));
    byte[] rows =
        ("id\n" + "1\n".repeat(UploadOperations.CHUNK_BYTES)).getBytes(StandardCharsets.UTF_8);
    ByteArrayInputStream content =
        new ByteArrayInputStream(rows) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            // The leader has awaited the write of the first chunk.
            if (pos == 2 * UploadOperations.CHUNK_BYTES) {
              changeFirstRow(directory.resolve("state", "worker-0-uploads"));
            }
            return super.read(target, offset, length);
          }
        };

    assertThatThrownBy(() -> uploadFile("orders", UploadRequest.DEFAULT_LIFETIME, content))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("wrong checksum");
  }

  private static void changeFirstRow(Path uploads) {
    File partialFile =
        new File(Objects.requireNonNull(uploads.toFile().listFiles())[0], ".partial");
    try (RandomAccessFile file = new RandomAccessFile(partialFile, "rw")) {
      file.write("id\n3".getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the size and the time, as a bit error on the disk does. */
  private void corruptCopyUndetected(String workerId, Upload upload) throws IOException {
    Path copy = getFile(workerId, upload);
    Path corrupt = Files.writeString(directory.resolve("corrupt"), CONTENT.replace("3,", "2,"));
    Files.setLastModifiedTime(corrupt, Files.getLastModifiedTime(copy));
    Files.move(corrupt, copy, StandardCopyOption.ATOMIC_MOVE);
  }
}
