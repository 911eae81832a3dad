package dev.keymine.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short run of {@code bin/history-test}. */
class HistoryTest {
  private static final Path CHECKOUT = Path.of(System.getProperty("keymine.root"));

  @Test
  void keepsEveryPromiseUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    Path report = directory.resolve("report");
    Process process =
        new ProcessBuilder(
                CHECKOUT.resolve("bin/history-test").toString(),
                "run",
                "--directory",
                directory.toString(),
                "--coordinators",
                "3",
                "--min-jobs",
                "50",
                "--min-faults",
                "20")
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
        .contains(
            "faults: power_loss of all nodes",
            "faults: damaged_log of a coordinator",
            "faults: election with an old disk",
            "faults: kill of a driver with an interim result",
            "interim results read",
            "complete jobs of kind check",
            "complete jobs of kind approximate",
            "complete jobs of kind join",
            "complete jobs of kind foreign_keys",
            "complete jobs of kind violations on uploads",
            "jobs: complete",
            "snapshots re-created",
            "jobs seen held");
  }

  @Test
  void everyMutantStillApplies() throws Exception {
    try (Stream<Path> patches = Files.list(CHECKOUT.resolve("keymine-testing/mutants"))) {
      assertThat(patches)
          .isNotEmpty()
          .allSatisfy(patch -> {
            Process process =
                new ProcessBuilder(
                        "patch",
                        "--dry-run",
                        "--batch",
                        "--strip",
                        "1",
                        "--input",
                        patch.toString())
                    .directory(CHECKOUT.toFile())
                    .redirectErrorStream(true)
                    .start();
            String output =
                new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
          });
    }
  }
}
