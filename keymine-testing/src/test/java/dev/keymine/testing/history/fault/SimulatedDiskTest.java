package dev.keymine.testing.history.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatedDiskTest {
  private static final String WRITES =
      """
      echo old > synced; echo data > unsynced_content; echo data > renamed; sync synced renamed .
      echo new >> synced; echo data > unsynced_name; sync unsynced_name; mv renamed new_name
      """;

  @TempDir Path directory;

  @Test
  void dropsUnsyncedContentAndNames() throws Exception {
    SimulatedDisk disk = writeFiles();
    disk.dropUnsyncedWrites(false);
    assertThat(readFiles(disk))
        .isEqualTo(Map.of("synced", "old\n", "unsynced_content", "", "renamed", "data\n"));
  }

  @Test
  void keepsWhatSurvivedAnEarlierPowerLoss() throws Exception {
    SimulatedDisk disk = writeFiles();
    disk.dropUnsyncedWrites(true);
    disk.dropUnsyncedWrites(false);
    assertThat(readFiles(disk))
        .isEqualTo(
            Map.of(
                "synced",
                "old\n",
                "unsynced_content",
                "",
                "unsynced_name",
                "data\n",
                "new_name",
                "data\n"));
  }

  @Test
  void tearsTheWriteWhoseSyncWasBlocked() throws Exception {
    SimulatedDisk disk = writeFiles();
    disk.blockSyncs("synced");
    Process sync =
        disk.recordSyncs(new ProcessBuilder("sync", "synced"))
            .directory(disk.getStateDirectory().toFile())
            .start();
    try {
      Conditions.waitUntil(disk::hasBlockedSync);
    } finally {
      sync.destroyForcibly().waitFor();
    }
    disk.tearUnsyncedWrites(new Random(1));
    assertThat(readFiles(disk)).containsEntry("unsynced_name", "data\n");
    assertThat(readFiles(disk).get("synced"))
        .hasSize(8)
        .matches("old\n((n|ne|new)\0+|\0+(ew|w|)\n)");
    assertThat(disk.hasBlockedSync()).isFalse();
  }

  private SimulatedDisk writeFiles() throws Exception {
    SimulatedDisk disk =
        new SimulatedDisk(
            directory,
            SimulatedDisk.compileLibrary(Path.of(System.getProperty("keymine.root")), directory));
    Commands.runCommand(
        disk.recordSyncs(new ProcessBuilder("sh", "-e"))
            .directory(disk.getStateDirectory().toFile()),
        WRITES);
    return disk;
  }

  private static Map<String, String> readFiles(SimulatedDisk disk) throws IOException {
    Map<String, String> contents = new HashMap<>();
    try (Stream<Path> files = Files.list(disk.getStateDirectory())) {
      for (Path file : files.toList()) {
        contents.put(file.getFileName().toString(), Files.readString(file));
      }
    }
    return contents;
  }
}
