package dev.keymine.testing.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testing.benchmark.Launcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Only a table of this size has codes that share a slot of a split, and wraps a splitter's stamp.
 * The expected checksum is that of release 0.2.0, which has another search.
 */
class NaturalTableTest {
  @Test
  void matchesTheEarlierSearchOnAMillionRows(@TempDir Path directory) throws Exception {
    Path table = directory.resolve("table");
    Path statistics = directory.resolve("statistics.json");
    String options =
        "--schema-seed 12 --variant natural --columns 32 --rows 1000000 --shards 2 --format parquet --threads 3 --output-directory ";
    assertThat(WarehouseCommand.createCommandLine().execute((options + table).split(" "))).isZero();

    new Launcher(
            Path.of(System.getProperty("keymine.root"), "bin/keymine"),
            Map.of("KEYMINE_JAVA_OPTIONS", "-Xmx3g -XX:ActiveProcessorCount=4"),
            Duration.ofMinutes(10))
        .runCommand(
            List.of("profile", table.toString(), "--nulls=distinct", "--stats=" + statistics),
            directory.resolve("summary"));

    assertThat(statistics).content().contains("09176d49e02406791b54e8b1a71be183");
  }
}
