package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the manual's terminal output is the real one, and that its links have targets. */
class ManualTest {
  private static final Path ROOT = Path.of(System.getProperty("keymine.root"));
  private static final Pattern CONSOLE_BLOCK =
      Pattern.compile("```console\n(.*?)```", Pattern.DOTALL);
  private static final Pattern COMMAND = Pattern.compile("(?m)^\\$ (.*)\n((?:(?!\\$ ).*\n)*)");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)]+))?\\)");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/tutorial.md"})
  void showsTheRealOutputOfEachCommand(String page) throws Exception {
    Files.createSymbolicLink(directory.resolve("examples"), ROOT.resolve("examples"));
    Files.copy(ROOT.resolve("examples/shipments.csv"), directory.resolve("shipments.csv"));
    List<MatchResult> commands =
        CONSOLE_BLOCK
            .matcher(Files.readString(ROOT.resolve(page)))
            .results()
            .flatMap(block -> COMMAND.matcher(block.group(1)).results())
            .toList();
    assertThat(commands).isNotEmpty();
    for (MatchResult command : commands) {
      String expectedPattern =
          command
              .group(2)
              .lines()
              .map(line -> line.equals("...") ? "(?:.*\n)*" : Pattern.quote(line + "\n"))
              .collect(Collectors.joining());
      assertThat(runShellCommand(command.group(1))).as(command.group(1)).matches(expectedPattern);
    }
  }

  @Test
  void linksOnlyToExistingSections() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    try (Stream<Path> files = Stream.concat(Files.list(ROOT), Files.list(ROOT.resolve("docs")))) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
          Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
          if (!Files.exists(target)
              || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
            brokenLinks.add(page.getFileName() + ": " + link.group());
          }
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line ->
            line.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .toList();
  }

  private String runShellCommand(String command) throws Exception {
    String script =
        "keymine() { \"$TEST_JAVA\" -Xmx512m %s \"$@\"; }\n%s"
            .formatted(Main.class.getName(), command.replace("bin/keymine", "keymine"));
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", script)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("TEST_JAVA", System.getProperty("java.home") + "/bin/java");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(command).isZero();
    return output;
  }
}
