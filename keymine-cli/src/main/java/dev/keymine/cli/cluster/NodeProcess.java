package dev.keymine.cli.cluster;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The files and the operating system process of one node of a local cluster. */
record NodeProcess(Path clusterDirectory, String role, String id) {
  static final String COORDINATOR = "coordinator";
  static final String WORKER = "worker";

  private static final int REPORTED_LOG_LINES = 3;

  /**
   * Starts a command at low priority in its own process group, and writes its pid to the file $0.
   * Linux shares the CPU among sessions before it looks at priorities, so the command stays in the
   * caller's session. In a session each, hundreds of workers would starve the coordinators.
   */
  private static final String LOW_PRIORITY_SCRIPT =
      "set -m; nice nohup \"$@\" & echo -n $! >\"$0\"";

  Path getStateDirectory() {
    return clusterDirectory.resolve("nodes").resolve(id);
  }

  /** Returns the process in the pid file, unless it has exited or the pid has been reused. */
  Optional<ProcessHandle> findProcess() {
    String stateDirectory = getStateDirectory().toString();
    return readPid()
        .flatMap(ProcessHandle::of)
        .filter(process ->
            process.info().arguments().map(List::of).orElse(List.of()).contains(stateDirectory));
  }

  /** Returns false once the last thread has exited, even if no parent reaps the process. */
  static boolean holdsResources(ProcessHandle process) {
    String[] threads = new File("/proc/" + process.pid() + "/task").list();
    return process.isAlive()
        && threads != null
        && (threads.length > 1 || process.info().command().isPresent());
  }

  /** Returns the address that the most recently launched process listens on, once it does. */
  Optional<String> readAddress() {
    return readFile(getAddressFile());
  }

  /** Starts the process so that it survives the terminal. */
  ProcessHandle launchProcess(
      List<String> arguments,
      Map<String, String> variables,
      List<String> javaOptions,
      boolean lowPriority)
      throws IOException {
    String launcher =
        Objects.requireNonNull(
            System.getProperty("keymine.launcher"),
            "The property keymine.launcher must name bin/keymine");
    List<String> command =
        new ArrayList<>(
            lowPriority
                ? List.of("bash", "-c", LOW_PRIORITY_SCRIPT, getPidFile().toString())
                : List.of("setsid"));
    command.addAll(List.of(launcher, role, "--id", id));
    command.addAll(List.of("--state-directory", getStateDirectory().toString()));
    command.addAll(arguments);
    Files.createDirectories(getLogFile().resolveSibling(""));
    Files.deleteIfExists(getAddressFile());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putAll(variables);
    // The sizes come last, so that a -Xmx meant for the launching command does not size every node.
    builder
        .environment()
        .merge(
            "KEYMINE_JAVA_OPTIONS",
            String.join(" ", javaOptions),
            (inherited, own) -> inherited + " " + own);
    // By default, glibc keeps freed memory in one arena for each thread.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "1");
    Process process = builder.start();
    if (lowPriority) {
      process.onExit().join();
      return readPid().flatMap(ProcessHandle::of).orElseThrow(() -> createStartFailure("exited"));
    }
    Files.writeString(getPidFile(), Long.toString(process.pid()));
    return process.toHandle();
  }

  KeymineException createStartFailure(String problem) {
    List<String> lines = readFile(getLogFile()).orElse("").lines().toList();
    String tail =
        String.join(
            " | ", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()));
    return new KeymineException(
        ErrorCode.UNAVAILABLE,
        "%s %s; %s ends with: %s".formatted(id, problem, getLogFile(), tail));
  }

  private Optional<Long> readPid() {
    return readFile(getPidFile()).map(Long::valueOf);
  }

  private Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(id + ".log");
  }

  private Path getPidFile() {
    return getLogFile().resolveSibling(id + ".pid");
  }

  private Path getAddressFile() {
    return getStateDirectory().resolve(NodeCommand.ADDRESS_FILE);
  }

  private static Optional<String> readFile(Path file) {
    try {
      return Optional.of(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
          .filter(text -> !text.isEmpty());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
