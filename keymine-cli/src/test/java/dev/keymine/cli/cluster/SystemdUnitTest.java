package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.Ports;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the command lines of both units on one machine that is set up as the manual describes.
 * Absolute paths are below a temporary directory, and the nodes listen on free loopback ports.
 */
@Timeout(300)
final class SystemdUnitTest {
  private static final Path UNITS = ProcessResult.ROOT.resolve("packaging/systemd");
  private static final Path LAUNCHER = ProcessResult.ROOT.resolve("bin/keymine");

  @TempDir Path root;

  @Test
  void startsCoordinatorAndWorkerThroughTheLinkThatUpgradesMove() throws Exception {
    Path link = resolvePath(findInManual("installation.md", "sudo ln -\\w+ \\S+ (\\S+)"));
    Files.createDirectories(link.getParent());
    Files.createSymbolicLink(link, LAUNCHER);
    Files.createDirectory(resolvePath("/data"));
    Properties environment = readProperties("environment");
    environment.setProperty("KEYMINE_COORDINATORS", allocateCoordinatorAddress());
    runKeymine(
        "credentials create --directory credentials --workers worker-0 worker-1 --coordinators "
            + environment.getProperty("KEYMINE_COORDINATORS"));
    String credentialsPath = findInManual("cluster.md", "That node alone, here as `(\\S+)`");

    List<Process> nodes = new ArrayList<>();
    try {
      for (String role : List.of("coordinator", "worker")) {
        Path credentials = resolvePath(credentialsPath.replace("ID", role + "-0"));
        Files.createDirectories(credentials.getParent());
        Files.move(root.resolve("credentials/nodes/" + role + "-0"), credentials);
        nodes.add(startUnit("keymine-" + role + ".service", environment));
      }
      Conditions.pollCondition(
          () -> !nodes.stream().allMatch(Process::isAlive) || hasReachedLeader(),
          Duration.ofMinutes(2));
      assertThat(nodes).as(Files.readString(root.resolve("log"))).allMatch(Process::isAlive);
      assertThat(runKeymine("cluster workers --config credentials/client.properties"))
          .contains("worker-0");
    } finally {
      for (Process node : nodes) {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private Process startUnit(String name, Properties environment) throws IOException {
    String commandLine = readProperties(name).getProperty("ExecStart");
    for (String variable : environment.stringPropertyNames()) {
      commandLine = commandLine.replace("${" + variable + "}", environment.getProperty(variable));
    }
    List<String> command =
        Pattern.compile(" +")
            .splitAsStream(
                commandLine.replace("0.0.0.0", "127.0.0.1").replaceAll("--port \\d+", "--port 0"))
            .map(word -> word.startsWith("/") ? resolvePath(word).toString() : word)
            .toList();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("log").toFile()));
    // A worker with --bind allocates its whole heap at the start.
    builder.environment().put("KEYMINE_JAVA_OPTIONS", "-Xms256m -Xmx256m");
    return builder.start();
  }

  private boolean hasReachedLeader() {
    try {
      return Files.readString(root.resolve("log")).contains("reached the leader");
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private String runKeymine(String arguments) throws Exception {
    return ProcessResult.runCommand(root, Map.of(), LAUNCHER, arguments).requireOutput();
  }

  private Path resolvePath(String absolutePath) {
    return root.resolve(absolutePath.substring(1));
  }

  private static String allocateCoordinatorAddress() throws IOException {
    return "127.0.0.1:" + Ports.reservePort() + ":" + Ports.reservePort();
  }

  private static Properties readProperties(String name) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(UNITS.resolve(name))) {
      properties.load(reader);
    }
    return properties;
  }

  private static String findInManual(String page, String pattern) throws IOException {
    Matcher matcher =
        Pattern.compile(pattern)
            .matcher(Files.readString(ProcessResult.ROOT.resolve("docs/" + page)));
    assertThat(matcher.find()).as("%s has %s", page, pattern).isTrue();
    return matcher.group(1);
  }
}
