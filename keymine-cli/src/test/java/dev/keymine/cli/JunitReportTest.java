package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JunitReportTest {
  @Test
  void distinguishesFilesOfOneNameWithoutTheirDirectories(@TempDir Path directory)
      throws IOException {
    Path table = directory.resolve("table");
    for (String partition : new String[] {"asthma", "gout"}) {
      Files.writeString(
          Files.createDirectories(table.resolve(partition)).resolve("0.csv"),
          "id,value\n1," + partition.length() + "\n");
    }
    Path contract = Files.writeString(directory.resolve("contract.yml"), "keys: [{columns: [id]}]");
    Path report = directory.resolve("check.xml");

    CommandResult.runCommand(Map.of(), "check", table, "--contract", contract, "--junit", report);

    assertThat(report)
        .content()
        .contains("row 1 of 0.csv in directory 1 of 2", "row 1 of 0.csv in directory 2 of 2")
        .doesNotContain("asthma", "gout");
  }
}
