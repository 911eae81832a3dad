package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testing.benchmark.Launcher;
import dev.keymine.testing.benchmark.ProfileRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code profile} in a JVM that exits if allocations outside the memory pool fill its heap.
 */
class SmallHeapTest {
  @TempDir Path root;

  @Test
  void validatesLargeGroupsOnManyThreads() throws Exception {
    List<Path> shards =
        GeneratedTables.generateTable(
            root.resolve("table"), "random --rows 1000000 --columns 16 --values 8");

    ProfileRun run =
        runProfile(shards, "-Xmx96m -XX:ActiveProcessorCount=32 -XX:+ExitOnOutOfMemoryError");

    assertThat(run.status().get("state")).isEqualTo("complete");
    assertThat(run.resultFile())
        .isNotEmptyFile()
        .hasSameTextualContentAs(runProfile(shards, "-Xmx2g").resultFile());
  }

  private ProfileRun runProfile(List<Path> shards, String javaOptions) throws Exception {
    return new Launcher(
            SharedDatasets.CHECKOUT.resolve("bin/keymine"),
            Map.of("KEYMINE_JAVA_OPTIONS", javaOptions),
            Duration.ofMinutes(10))
        .runProfile(
            shards.stream().map(Path::toString).toList(), Files.createTempDirectory(root, "run-"));
  }
}
