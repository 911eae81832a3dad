package dev.keymine.testsupport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a class of the tests in a JVM of its own, which exits if its heap is exhausted. */
public final class SmallHeap {
  private static final long TIMEOUT_MINUTES = 5;

  private SmallHeap() {}

  /** Returns the stripped output and error text, which it also writes to {@code directory}. */
  public static String runMain(
      Path directory, String heapSize, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    return runMain(directory, List.of("-Xmx" + heapSize), mainClass, arguments);
  }

  /** As the other overload, with any options of the JVM. */
  public static String runMain(
      Path directory, List<String> javaOptions, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    Path log = directory.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"));
    builder.command().addAll(javaOptions);
    builder.command().add(mainClass.getName());
    builder.command().addAll(List.of(arguments));
    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
        throw new AssertionError(mainClass + " exceeded " + TIMEOUT_MINUTES + " minutes");
      }
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(log).strip();
  }
}
