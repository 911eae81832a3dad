package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The listing command that {@code check} prints for tables of different formats. */
class PrintedCommandTest {
  @Test
  void listsAParquetTableThatReferencesACsvTable(@TempDir Path directory) throws IOException {
    Path items = Files.writeString(directory.resolve("items.csv"), "id,item\n1,NA\n1,b\n");
    Path orders = directory.resolve("orders.parquet");
    CommandResult.runCommand(Map.of(), "violations", items, "--lhs", "id", "--output", orders)
        .assertSuccess();
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"),
            "{keys: [{columns: [id]}], foreign_keys: [{columns: [item], references: '%s'}]}"
                .formatted(items));

    List<String> listings =
        CommandResult.runCommand(
                Map.of(), "check", orders, "--contract", contract, "--null-value", "NA")
            .output()
            .lines()
            .filter(line -> line.contains("keymine violations"))
            .map(line -> Stream.of(line.strip().split(" ")).skip(1).toArray())
            .map(arguments -> CommandResult.runCommand(Map.of(), arguments).assertSuccess())
            .toList();

    assertThat(listings).hasSize(2);
    assertThat(listings.getFirst()).hasLineCount(3);
    // NA is an orphan only if the command has kept --null-value for the CSV table.
    assertThat(listings.getLast()).hasLineCount(2).contains("NA");
  }
}
