package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.json.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Stream;

/** The outcome of a command line that ran in this process. */
public record CommandResult(int exitStatus, String output, String error) {
  public static CommandResult runCommand(Map<String, String> variables, Object... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    StringWriter error = new StringWriter();
    int exitStatus =
        Main.execute(
            new ProcessEnvironment(output, new PrintWriter(error, true), variables),
            Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(StandardCharsets.UTF_8), error.toString());
  }

  /** Asserts exit status 0, and returns standard output. */
  String assertSuccess() {
    assertThat(exitStatus).as(error).isZero();
    return output;
  }

  JsonObject parseOutput() {
    return JsonObject.parse(assertSuccess().getBytes(StandardCharsets.UTF_8));
  }

  void assertFailure(int expectedStatus, String expectedMessage) {
    assertThat(error).contains(expectedMessage).startsWith("keymine: ").hasLineCount(1);
    assertThat(exitStatus).as(error).isEqualTo(expectedStatus);
  }
}
