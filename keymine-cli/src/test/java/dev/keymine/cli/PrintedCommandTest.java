package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The listing command that {@code check} prints for tables of different formats. */
class PrintedCommandTest {
  @Test
  @ExpectedFailure(bug = "X65", message = "apply only to CSV")
  void listsAParquetTableThatReferencesACsvTable(@TempDir Path directory) throws IOException {
    Path items = Files.writeString(directory.resolve("items.csv"), "id,item\n1,NA\n1,b\n");
    Path orders = directory.resolve("orders.parquet");
    CommandResult.runCommand(Map.of(), "violations", items, "--lhs", "id", "--output", orders)
        .assertSuccess();
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"),
            "{keys: [{columns: [id]}], foreign_keys: [{columns: [id], references: '%s'}]}"
                .formatted(items));

    Object[] arguments =
        CommandResult.runCommand(
                Map.of(), "check", orders, "--contract", contract, "--null-value", "NA")
            .output()
            .lines()
            .filter(line -> line.contains("keymine violations"))
            .flatMap(line -> Stream.of(line.strip().split(" ")).skip(1))
            .toArray();

    assertThat(CommandResult.runCommand(Map.of(), arguments).assertSuccess()).hasLineCount(3);
  }
}
