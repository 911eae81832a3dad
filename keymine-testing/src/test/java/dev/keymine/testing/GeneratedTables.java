package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.generate.GenerateCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs {@code keymine generate} in this process. */
public final class GeneratedTables {
  private GeneratedTables() {}

  /**
   * Returns the shard files in {@code directory} after a run with the space-separated arguments.
   */
  public static List<Path> generateTable(Path directory, String arguments) throws IOException {
    String[] allArguments =
        Stream.concat(
                Stream.of(arguments.split(" ")),
                Stream.of("--output-directory", directory.toString()))
            .toArray(String[]::new);
    CommandLine command =
        new CommandLine(new GenerateCommand()).setCaseInsensitiveEnumValuesAllowed(true);
    assertThat(command.execute(allArguments)).as("exit status of generate " + arguments).isZero();
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> !file.endsWith(GenerateCommand.EXPECTED_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  public static List<String> readExpectedResult(Path directory) throws IOException {
    return Files.readAllLines(directory.resolve(GenerateCommand.EXPECTED_FILE_NAME));
  }
}
