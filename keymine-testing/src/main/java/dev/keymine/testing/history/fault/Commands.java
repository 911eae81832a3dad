package dev.keymine.testing.history.fault;

import java.io.IOException;
import java.io.OutputStream;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;

/** Runs the system programs with which faults are injected. */
public final class Commands {
  private Commands() {}

  /** Throws unless this process has an empty network namespace, as {@code script} creates it. */
  public static void requireOwnNetwork(String script) throws IOException {
    if (NetworkInterface.networkInterfaces().anyMatch(device -> !device.getName().equals("lo"))) {
      throw new IllegalStateException(
          "Network faults need a new network namespace; start this command with " + script);
    }
  }

  public static String runCommand(String... command) throws IOException, InterruptedException {
    return runCommand(new ProcessBuilder(command), "");
  }

  /** Returns the output, and throws unless the exit status is 0. */
  static String runCommand(ProcessBuilder builder, String input)
      throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          builder.command() + " exited with status " + process.exitValue() + ": " + output);
    }
    return output;
  }
}
