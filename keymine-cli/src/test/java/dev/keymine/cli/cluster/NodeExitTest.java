package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.CommandResult;
import dev.keymine.cli.Main;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeExitTest {
  @Test
  void exitsAlthoughTheHeapStaysFull(@TempDir Path directory) throws Exception {
    String coordinators =
        "--coordinators=coordinator-0=127.0.0.1:%d:%d"
            .formatted(Ports.reservePort(), Ports.reservePort());
    Path credentials = directory.resolve("credentials");
    CommandResult creation =
        CommandResult.runCommand(
            Map.of(),
            "credentials",
            "create",
            "--directory",
            credentials,
            coordinators,
            "--workers",
            "worker-0");
    assertThat(creation.exitStatus()).as(creation.error()).isZero();
    Path log = directory.resolve("log");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LeakingNode.class.getName(),
                "coordinator",
                "--id=coordinator-0",
                coordinators,
                "--credentials=" + credentials.resolve("nodes/coordinator-0"),
                "--state-directory=" + directory.resolve("state"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(90, TimeUnit.SECONDS)).as("the node exits").isTrue();
      assertThat(Files.readString(log)).contains("is listening", "OutOfMemoryError");
      assertThat(process.exitValue()).isEqualTo(ExitStatus.FAILURE);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Runs a node, and a thread that fills the heap once the node has started. */
  static final class LeakingNode {
    private static final Queue<Boolean> RETAINED_VALUES = new ConcurrentLinkedQueue<>();

    private LeakingNode() {}

    public static void main(String[] arguments) {
      Thread mainThread = Thread.currentThread();
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            Conditions.waitUntil(() ->
                Stream.of(mainThread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("awaitTermination")));
            while (true) {
              RETAINED_VALUES.add(true);
            }
          });
      Main.main(arguments);
    }
  }
}
