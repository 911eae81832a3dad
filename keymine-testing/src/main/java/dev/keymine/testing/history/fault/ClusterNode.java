package dev.keymine.testing.history.fault;

import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.record.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The process and the disk of one coordinator or worker. One thread at a time controls it. */
final class ClusterNode {
  private final String id;
  private final SimulatedDisk disk;
  private final ProcessBuilder builder;
  private final HistoryFile history;
  private @Nullable Process process;

  ClusterNode(String id, SimulatedDisk disk, ProcessBuilder builder, HistoryFile history) {
    this.id = id;
    this.disk = disk;
    this.builder = builder;
    this.history = history;
  }

  String getId() {
    return id;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  void startProcess() throws IOException {
    process = builder.start();
  }

  /** Sends SIGKILL, without waiting for the exit. */
  void sendKill() {
    if (checkRunning()) {
      Objects.requireNonNull(process).destroyForcibly();
    }
  }

  void waitForExit() throws InterruptedException {
    if (process != null) {
      process.waitFor();
      process = null;
    }
  }

  void killProcess() throws InterruptedException {
    sendKill();
    waitForExit();
  }

  /** Sends the signal {@code name}, such as STOP or CONT. */
  void sendSignal(String name) throws IOException, InterruptedException {
    if (checkRunning()) {
      Commands.runCommand(
          "sh", "-c", "kill -" + name + " " + Objects.requireNonNull(process).pid());
    }
  }

  /** Returns whether the process runs, and records a failure if it has exited by itself. */
  boolean checkRunning() {
    if (process != null && !process.isAlive()) {
      history.appendMarker(
          Operation.REPORT_FAILURE, id + " exited with status " + process.exitValue());
      process = null;
    }
    return process != null;
  }

  void dumpThreads(Path directory) throws IOException, InterruptedException {
    if (checkRunning()) {
      Commands.runCommand(
          Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
          Long.toString(Objects.requireNonNull(process).pid()),
          "Thread.dump_to_file",
          "-overwrite",
          directory.resolve(id + ".threads").toString());
    }
  }
}
