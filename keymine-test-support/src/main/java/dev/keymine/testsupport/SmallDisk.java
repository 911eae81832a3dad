package dev.keymine.testsupport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a JVM with a small file system, which is mounted in a namespace of that process alone. */
public final class SmallDisk {
  private static final int TIMEOUT_MINUTES = 5;

  private SmallDisk() {}

  /**
   * Runs {@code mainClass} with {@code directory} as its argument, and fails unless it exits with
   * 0.
   *
   * @param directory becomes a file system of {@code sizeMebibytes}
   */
  public static void runMain(Class<?> mainClass, Path directory, int sizeMebibytes)
      throws IOException, InterruptedException {
    Prerequisites.requireProgram(
        startProcess(directory, sizeMebibytes, "true").waitFor() == 0,
        "unshare of util-linux cannot mount a tmpfs in a user namespace");
    Process process =
        startProcess(
            directory,
            sizeMebibytes,
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-Xmx512m",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            directory.toString());
    // Killing the process ends its output.
    var _ =
        process
            .onExit()
            .orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES)
            .whenComplete((_, _) -> process.toHandle().destroyForcibly());
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new AssertionError(mainClass.getSimpleName() + " failed: " + output);
    }
  }

  private static Process startProcess(Path directory, int sizeMebibytes, String... command)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "env",
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs -o size=" + sizeMebibytes + "m tmpfs \"$0\" && exec \"$@\"",
                directory.toString()));
    arguments.addAll(List.of(command));
    return new ProcessBuilder(arguments).redirectErrorStream(true).start();
  }
}
