package dev.keymine.cli.process;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * The standard streams and environment variables of a command.
 *
 * @param standardOutput unbuffered
 */
public record ProcessEnvironment(
    OutputStream standardOutput, PrintWriter standardError, Map<String, String> variables) {
  public static ProcessEnvironment createDefault() {
    return new ProcessEnvironment(
        new StandardOutputStream(),
        new PrintWriter(System.err, true, StandardCharsets.UTF_8),
        System.getenv());
  }

  /** Writes {@code text} and a line feed to standard output. */
  public void printLine(String text) throws IOException {
    standardOutput.write((text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Writes one line to standard error. Control characters in {@code text} become spaces. */
  public void printMessage(String text) {
    standardError.println("keymine: " + text.replaceAll("\\p{Cc}+", " "));
  }
}
