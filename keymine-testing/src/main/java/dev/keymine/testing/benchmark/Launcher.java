package dev.keymine.testing.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a {@code bin/keymine} script as a separate process. */
public record Launcher(Path script, Map<String, String> environment, Duration timeout) {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  /** Writes standard output to {@code outputFile}, and throws unless the exit status is 0. */
  public void runCommand(List<String> arguments, Path outputFile)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(script.toString()), arguments.stream()).toList());
    builder.environment().putAll(environment);
    Path errorFile = outputFile.resolveSibling(outputFile.getFileName() + ".stderr");
    Process process =
        builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
    boolean exited;
    try {
      exited = process.waitFor(timeout);
    } finally {
      // SIGTERM first, so that the process stops the nodes that it started.
      process.destroy();
      if (!process.waitFor(SHUTDOWN_TIMEOUT)) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
    }
    if (!exited || process.exitValue() != 0) {
      String outcome =
          exited
              ? "exited with status " + process.exitValue()
              : "exceeded the timeout of " + timeout;
      throw new IOException(
          "keymine %s %s:%n%s"
              .formatted(String.join(" ", arguments), outcome, Files.readString(errorFile)));
    }
  }

  /** Runs {@code profile} with {@code arguments}, and keeps its output in {@code directory}. */
  public ProfileRun runProfile(List<String> arguments, Path directory)
      throws IOException, InterruptedException {
    Path resultFile = directory.resolve("result.canonical");
    Path statusFile = directory.resolve("status.json");
    List<String> command =
        new ArrayList<>(
            List.of("profile", "--format", "canonical", "--stats", statusFile.toString()));
    command.addAll(arguments);
    long startNanos = System.nanoTime();
    runCommand(command, resultFile);
    return ProfileRun.read(
        resultFile, statusFile, Duration.ofNanos(System.nanoTime() - startNanos));
  }
}
