package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.api.cluster.User;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot is newer than all earlier ones, whatever the clock of their leader was. */
class SnapshotOrderTest {
  static final long FUTURE_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersASnapshotAfterOneOfALeaderThatWasAhead(boolean isOnlyInSeries) throws Exception {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    try (TestApi api = new TestApi(new TestCluster(directory.resolve("first"), 1, 1))) {
      var _ = createSnapshot(api, "monday");
      if (isOnlyInSeries) {
        api.sendAsAdmin("PUT", "/series/nightly", "{'snapshot': 'monday'}");
        api.sendAsAdmin("DELETE", "/snapshots/monday", "");
      }
      api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    }
    try (TestApi api = new TestApi(new TestCluster(directory.resolve("second"), 1, 1))) {
      api.getCluster()
          .getLeader()
          .restoreBackup(
              User.ADMIN,
              new ByteArrayInputStream(advanceTimes(backup.toByteArray(), "createTimeMillis")));

      assertThat(createSnapshot(api, "tuesday")).isGreaterThan(FUTURE_MILLIS);
    }
  }

  /** Returns its time of creation. */
  private static long createSnapshot(TestApi api, String name) throws Exception {
    Files.writeString(api.getCluster().getDataRoot("worker-0").resolve("a.csv"), "id\n1\n");
    api.sendAsAdmin(
        "POST",
        "/snapshots",
        "{'name': '%s', 'path': 'a.csv', 'expect_shards': 1}".formatted(name));
    return api.getCluster().getLeader().getSnapshot(User.ADMIN, name).createTimeMillis();
  }

  /** Sets the fields of the state whose names match {@code namePattern}. */
  static byte[] advanceTimes(byte[] backup, String namePattern) throws IOException {
    ByteArrayOutputStream changed = new ByteArrayOutputStream();
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(backup));
        ZipOutputStream output = new ZipOutputStream(changed)) {
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        output.putNextEntry(new ZipEntry(entry.getName()));
        byte[] content = input.readAllBytes();
        output.write(
            entry.getName().equals(BackupEntries.STATE)
                ? new String(content, StandardCharsets.UTF_8)
                    .replaceAll("(\"" + namePattern + "\"):[0-9]+", "$1:" + FUTURE_MILLIS)
                    .getBytes(StandardCharsets.UTF_8)
                : content);
      }
    }
    return changed.toByteArray();
  }
}
