package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.server.state.Backup;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateCodec;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Earlier releases had no quota, so the state of a backup may take most of the heap. */
class RestoreHeapTest {
  /** Each takes 4 MB, which is 144 MB in all. */
  private static final int SNAPSHOT_COUNT = 36;

  @Test
  void restoresAStateOfMoreThanHalfTheHeap(@TempDir Path directory) throws Exception {
    writeBackup(directory.resolve("backup.zip"), SNAPSHOT_COUNT, List.of());

    assertRestores(directory, "-Xmx256m", SNAPSHOT_COUNT, 0);
  }

  @Test
  void restoresAFullAuditLogInTheSmallestHeap(@TempDir Path directory) throws Exception {
    String name = "n".repeat(128);
    List<RowAccess> auditLog =
        IntStream.range(0, RowAccess.MAX_STORED_COUNT)
            .mapToObj(i -> new RowAccess(i, name, name, "snapshot" + i % 100, "violations"))
            .toList();
    writeBackup(directory.resolve("backup.zip"), 0, auditLog);

    assertRestores(directory, "-Xmx128m", 0, auditLog.size());
  }

  private static void assertRestores(
      Path directory, String heapOption, int snapshotCount, int auditEntryCount) throws Exception {
    Path log = directory.resolve("log");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                heapOption,
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Coordinator.class.getName(),
                directory.toString(),
                Integer.toString(snapshotCount),
                Integer.toString(auditEntryCount))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(110, TimeUnit.SECONDS)).as("the restore ends").isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static void writeBackup(Path file, int snapshotCount, List<RowAccess> auditLog)
      throws IOException {
    List<ShardLocation> locations = List.of(new ShardLocation("worker-0", "x".repeat(4_000)));
    List<Shard> shards =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new Shard("s" + i, locations, 1, "sum", 1))
            .toList();
    List<SnapshotRecord> snapshots =
        IntStream.range(0, snapshotCount)
            .mapToObj(i -> Fixtures.createSnapshot("table" + i, 1))
            .map(small -> new Snapshot(small.id(), small.name(), small.schema(), shards))
            .map(large -> new SnapshotRecord(new SnapshotView(large, "admin", List.of(), 0), "x"))
            .toList();
    Backup.Settings settings =
        new Backup.Settings(List.of(), Map.of(), 0, auditLog, null, List.of(), List.of(), null);
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
      archive.putNextEntry(new ZipEntry(BackupEntries.MANIFEST));
      archive.write("{}".getBytes(StandardCharsets.UTF_8));
      archive.putNextEntry(new ZipEntry(BackupEntries.STATE));
      StateCodec.writeValue(new Backup("id", snapshots, List.of(), settings, false, null), archive);
    }
  }

  /**
   * Restores {@code backup.zip} of the directory that its first argument names, and checks the
   * counts that follow.
   */
  static final class Coordinator {
    private Coordinator() {}

    public static void main(String[] arguments) throws IOException {
      Path directory = Path.of(arguments[0]);
      try (TestCluster cluster = new TestCluster(directory, 1, 0);
          InputStream backup = Files.newInputStream(directory.resolve("backup.zip"))) {
        cluster.getLeader().restoreBackup(User.ADMIN, backup);
        assertThat(cluster.getLeader().listSnapshots(User.ADMIN).size())
            .isEqualTo(Integer.parseInt(arguments[1]));
        assertThat(cluster.getLeader().listRowAccesses(User.ADMIN).size())
            .isEqualTo(Integer.parseInt(arguments[2]));
      }
      System.exit(0);
    }
  }
}
