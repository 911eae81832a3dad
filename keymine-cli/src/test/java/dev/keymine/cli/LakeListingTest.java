package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LakeListingTest {
  private static final Path LAKE =
      Path.of(System.getProperty("keymine.root"), "keymine-storage/src/test/resources/lake");

  /** Version 3 only adds deletion vectors to the files of version 2. */
  @Test
  void listsRowsByTheirPositionInAFileWithDeletedRows() {
    IntFunction<List<String>> listPositions =
        version ->
            CommandResult.runCommand(
                    Map.of(),
                    "violations",
                    LAKE.resolve("delta_history"),
                    "--table-version",
                    version,
                    "--lhs",
                    "region",
                    "--nulls",
                    "equal",
                    "--columns",
                    "id")
                .assertSuccess()
                .lines()
                .map(line -> line.replaceAll("^\\d+,|(true|false),", ""))
                .toList();
    assertThat(listPositions.apply(3)).hasSizeGreaterThan(10).isSubsetOf(listPositions.apply(2));
  }
}
