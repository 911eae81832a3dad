package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.process.ExitStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The outcome of a command that ran as a process. */
record ProcessResult(int status, String output, String errors) {
  static final Path ROOT = Path.of(System.getProperty("keymine.root"));

  /** Runs {@code program} in {@code directory}, with {@code arguments} split at spaces. */
  static ProcessResult runCommand(
      Path directory, Map<String, String> variables, Path program, String arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(program.toString());
    Path errorFile = Files.createTempFile(directory, "errors", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectError(errorFile.toFile());
    builder.environment().putAll(variables);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new ProcessResult(process.waitFor(), output, Files.readString(errorFile));
  }

  static ProcessResult runKeymine(Path directory, String arguments)
      throws IOException, InterruptedException {
    return runCommand(
        directory,
        Map.of("KEYMINE_CONFIG", "cluster/client.properties"),
        ROOT.resolve("bin/keymine"),
        arguments);
  }

  /** Asserts success, and returns standard output. */
  String requireOutput() {
    assertThat(status).as(errors).isZero();
    return output;
  }

  void assertRefused(String expectedText) {
    assertThat(errors).contains(expectedText);
    assertThat(status).isEqualTo(ExitStatus.BAD_USAGE);
    assertThat(output).isEmpty();
  }
}
