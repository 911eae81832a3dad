package dev.keymine.raft;

import static dev.keymine.testsupport.Conditions.waitUntil;

import java.io.File;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogSizeTest {
  private static final int COMMAND_COUNT = 24;

  @Test
  void compactsALogOfFewLargeEntriesOnEveryMember(@TempDir Path root) {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      // The state drops trailing spaces, so only the log grows.
      String command = "x" + " ".repeat(4 << 20);
      for (int i = 0; i < COMMAND_COUNT; i++) {
        cluster.submit(cluster.waitForLeader(cluster.getMemberIds()), command);
      }

      for (String id : cluster.getMemberIds()) {
        waitUntil(
            id + " stores less than 64 MiB",
            () -> measureBytes(cluster.getDirectory(id).toFile()) < 64 << 20);
      }
      cluster.stop(cluster.getMemberIds());
      cluster.startAll();
      cluster.waitForValues(Collections.nCopies(COMMAND_COUNT, "x"));
    }
  }

  /** Unlike {@code Files.walk}, this tolerates the concurrent deletion of segments. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(LogSizeTest::measureBytes).sum();
  }
}
