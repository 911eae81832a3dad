package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
final class InstallationTest {
  private static final String PROFILE = "profile table.csv --format canonical";
  private static final ProcessResult EXPECTED = new ProcessResult(0, "FD ->1\nUCC 0\n", "");

  @TempDir static Path directory;

  @BeforeAll
  static void buildCheckout() throws Exception {
    Files.writeString(directory.resolve("table.csv"), "id,kind\n1,a\n2,a\n");
    ProcessResult.runCommand(
            directory,
            Map.of("KEYMINE_AOT", "1"),
            ProcessResult.ROOT.resolve("bin/keymine"),
            "--version")
        .requireOutput();
  }

  @Test
  void runsArchiveThroughLinkOutsideCheckout() throws Exception {
    ProcessResult packaging = runProgram(ProcessResult.ROOT.resolve("bin/package"), "release");
    Prerequisites.requireProgram(
        !packaging.errors().contains("needs hatchling"), packaging.errors());
    String archive = packaging.requireOutput().strip();
    Path home = Files.createDirectory(directory.resolve("with space"));
    ProcessResult.runCommand(
            home, Map.of(), Path.of("tar"), "-xzf " + archive + " --strip-components=1")
        .requireOutput();
    Path link = Files.createSymbolicLink(directory.resolve("keymine"), home.resolve("bin/keymine"));
    assertThat(ProcessResult.runCommand(directory, Map.of("KEYMINE_AOT", "0"), link, PROFILE))
        .isEqualTo(EXPECTED);
    assertThat(home.resolve("share/completion.bash"))
        .content()
        .contains("complete -F", "--max-lhs");
    assertThat(home.resolve("share/systemd/keymine-worker.service")).exists();
    assertThat(home.resolve("docs/cluster.md")).exists();
    assertThat(home.resolve("python")).isDirectoryContaining("glob:**/keymine-*-py3-none-any.whl");
  }

  @Test
  void runsCopiedCheckoutWithoutRebuildAndWithValidCaches() throws Exception {
    Files.createDirectory(directory.resolve("copy"));
    Path script =
        Files.writeString(
            directory.resolve("copy.sh"),
            "cd \"$SOURCE\" && cp -R --parents pom.xml bin packaging keymine-*/pom.xml keymine-*/src/main build/keymine \"$OLDPWD/copy\"");
    ProcessResult.runCommand(
            directory,
            Map.of("SOURCE", ProcessResult.ROOT.toString()),
            Path.of("bash"),
            script.toString())
        .requireOutput();
    // With AOTMode=on, the JVM fails instead of ignoring a stale cache.
    Map<String, String> variables =
        Map.of("KEYMINE_AOT", "1", "KEYMINE_JAVA_OPTIONS", "-XX:AOTMode=on");
    Path launcher = directory.resolve("copy/bin/keymine");
    assertThat(ProcessResult.runCommand(directory, variables, launcher, PROFILE))
        .isEqualTo(EXPECTED);
    for (String command : List.of("worker", "coordinator", "job")) {
      assertThat(
              ProcessResult.runCommand(directory, variables, launcher, command + " --help")
                  .requireOutput())
          .contains("Usage");
    }
  }

  @Test
  void usesNoCacheOfAnotherBuild() throws Exception {
    Path source = ProcessResult.ROOT.resolve("build/keymine");
    Path home = Files.createDirectory(directory.resolve("replaced"));
    ProcessResult.runCommand(
            directory,
            Map.of(),
            Path.of("cp"),
            "-R %1$s/bin %1$s/lib %1$s/aot %2$s".formatted(source, home))
        .requireOutput();
    Files.writeString(home.resolve("lib/build-id"), "another-build\n");
    Files.writeString(home.resolve("bin/train-aot-caches"), "#!/bin/sh\necho training >&2\n");
    Map<String, String> variables =
        Map.of("KEYMINE_AOT", "1", "KEYMINE_JAVA_OPTIONS", "-Xlog:class+load:file=classes.log");

    ProcessResult result =
        ProcessResult.runCommand(directory, variables, home.resolve("bin/keymine"), PROFILE);

    assertThat(result.requireOutput()).isEqualTo(EXPECTED.requireOutput());
    assertThat(result.errors()).contains("training");
    assertThat(directory.resolve("classes.log"))
        .content()
        .contains("dev.keymine.cli.Main source: file:");
  }

  @Test
  void ignoresCacheThatDoesNotFitSilently() throws Exception {
    Map<String, String> variables =
        Map.of("KEYMINE_JAVA_OPTIONS", "-XX:+UseCompactObjectHeaders -XX:+UseG1GC");
    assertThat(
            ProcessResult.runCommand(
                directory, variables, ProcessResult.ROOT.resolve("bin/keymine"), PROFILE))
        .isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource({"INT, 130, false", "HUP, 129, false", "HUP, 129, true"})
  void stopsTheTrainingClusterAtASignal(String signal, int expectedStatus, boolean isRepeated)
      throws Exception {
    Path home = Files.createDirectory(directory.resolve(signal + isRepeated)).toRealPath();
    Path distribution = ProcessResult.ROOT.resolve("build/keymine");
    ProcessResult.runCommand(distribution, Map.of(), Path.of("cp"), "-R bin lib " + home)
        .requireOutput();
    // Like a terminal's foreground job, the launcher has its own process group and default signals.
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "env", "--default-signal", "bin/keymine", "--version")
            .directory(home.toFile());
    builder.environment().put("KEYMINE_AOT", "1");
    Process launcher = builder.start();
    try {
      while (findNodes(home).values().stream().filter(Files::exists).count() < 3) {
        assertThat(launcher.waitFor(50, TimeUnit.MILLISECONDS)).as("launcher exited").isFalse();
      }
      assertThat(signalProcessGroup(launcher, signal)).isZero();
      // A terminal that closes sends its signal twice, and so do users.
      for (int i = 0; i < 20 && isRepeated; i++) {
        signalProcessGroup(launcher, signal);
        Thread.sleep(50);
      }
      assertThat(launcher.waitFor()).isEqualTo(expectedStatus);
      Conditions.waitUntil("the nodes exit", () -> findNodes(home).isEmpty());
    } finally {
      signalProcessGroup(launcher, "KILL");
      findNodes(home).keySet().forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Maps each node whose state directory is under {@code home} to its address file. */
  private static Map<ProcessHandle, Path> findNodes(Path home) {
    Map<ProcessHandle, Path> addressFiles = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
      int index = arguments.indexOf("--state-directory") + 1;
      if (index > 0 && index < arguments.size() && arguments.get(index).startsWith(home + "/")) {
        addressFiles.put(process, Path.of(arguments.get(index), NodeCommand.ADDRESS_FILE));
      }
    }
    return addressFiles;
  }

  private static int signalProcessGroup(Process leader, String signal) throws Exception {
    return new ProcessBuilder("bash", "-c", "kill -s " + signal + " -- -" + leader.pid())
        .start()
        .waitFor();
  }

  private static ProcessResult runProgram(Path program, String arguments) throws Exception {
    return ProcessResult.runCommand(directory, Map.of(), program, arguments);
  }
}
