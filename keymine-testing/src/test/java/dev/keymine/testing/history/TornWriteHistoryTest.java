package dev.keymine.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code bin/history-test --torn-writes}, where no peer can repair the log. */
class TornWriteHistoryTest {
  @Test
  void singleCoordinatorKeepsEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    Path report = directory.resolve("report");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("keymine.root"), "bin/history-test").toString(),
                "run",
                "--directory=" + directory,
                "--torn-writes",
                "--coordinators=1",
                "--min-jobs=5",
                "--min-faults=4")
            .redirectErrorStream(true)
            .redirectOutput(report.toFile())
            .start();
    boolean exited = process.waitFor(Duration.ofMinutes(10));
    process.destroyForcibly();

    String output = Files.readString(report);
    assertThat(exited && process.exitValue() == 0)
        .as("The run in %s printed:%n%s", directory, output)
        .isTrue();
    assertThat(output)
        .contains("faults: torn write of log_inprogress", "faults: torn write of commit");
  }
}
