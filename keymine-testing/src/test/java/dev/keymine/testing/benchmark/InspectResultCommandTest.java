package dev.keymine.testing.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testing.warehouse.CheckWarehouseCommand;
import dev.keymine.testing.warehouse.WarehouseCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InspectResultCommandTest {
  private static final String TABLE = "--schema-seed 4 --variant natural --columns 24 --rows 5000 ";

  @TempDir Path directory;

  @Test
  void comparesAndSamplesResultsByColumnName() throws Exception {
    Path original = profileTable("original", "");
    Path shuffled = profileTable("shuffled", "--shuffle-columns --shards 3 --partitioning random");
    Path grown = profileTable("grown", "--night 1");

    String shard = "night-00-shard-00000.csv";
    assertThat(Files.readAllLines(directory.resolve("shuffled", shard)).getFirst())
        .isNotEqualTo(Files.readAllLines(directory.resolve("original", shard)).getFirst());
    assertThat(computeChecksum(original))
        .isEqualTo(computeChecksum(shuffled))
        .isNotEqualTo(computeChecksum(grown));

    String sample = runCommand(new CommandLine(new InspectResultCommand()), "sample " + shuffled);
    assertThat(sample.lines()).hasSize(50).doesNotHaveDuplicates();
    Path items = Files.writeString(directory.resolve("items.jsonl"), sample);
    runCommand(CheckWarehouseCommand.createCommandLine(), TABLE + "--threads 2 --items " + items);
  }

  private Path profileTable(String name, String options) throws Exception {
    Path table = directory.resolve(name);
    Path result = directory.resolve(name + ".kmr");
    runCommand(
        WarehouseCommand.createCommandLine(),
        TABLE + "--output-directory " + table + " " + options);
    new Launcher(
            Path.of(System.getProperty("keymine.root"), "bin/keymine"),
            Map.of(),
            Duration.ofMinutes(10))
        .runCommand(
            List.of("profile", table.toString(), "--output", result.toString()),
            directory.resolve("summary"));
    return result;
  }

  private static String computeChecksum(Path result) {
    String line = runCommand(new CommandLine(new InspectResultCommand()), "checksum " + result);
    return line.substring(line.indexOf("checksum="));
  }

  private static String runCommand(CommandLine commandLine, String arguments) {
    StringWriter output = new StringWriter();
    assertThat(commandLine.setOut(new PrintWriter(output)).execute(arguments.split(" "))).isZero();
    return output.toString();
  }
}
