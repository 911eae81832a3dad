package dev.keymine.testing.history.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.commons.io.FileUtils;

/**
 * A node's state directory, with a record of what has been synced in it. {@code record_syncs.c}
 * keeps that record, and describes its format. Change the disk only while its node is not running.
 */
final class SimulatedDisk {
  private final Path library;
  private final Path stateDirectory;
  private final Path syncedDirectory;
  private final Path backupDirectory;

  SimulatedDisk(Path directory, Path library) throws IOException {
    this.library = library;
    // The library compares resolved paths.
    stateDirectory = Files.createDirectories(directory.resolve("state")).toRealPath();
    syncedDirectory = Files.createDirectories(directory.resolve("synced")).toRealPath();
    backupDirectory = Files.createDirectories(directory.resolve("backup"));
  }

  /** Compiles the library that records syncs into {@code directory}, and returns its path. */
  static Path compileLibrary(Path checkout, Path directory)
      throws IOException, InterruptedException {
    Path library = directory.resolve("record_syncs.so").toAbsolutePath();
    Commands.runCommand(
        "gcc",
        "-O2",
        "-Wall",
        "-Werror",
        "-shared",
        "-fPIC",
        "-o",
        library.toString(),
        checkout.resolve("keymine-testing/src/main/c/record_syncs.c").toString());
    return library;
  }

  Path getStateDirectory() {
    return stateDirectory;
  }

  /** Makes the processes of {@code builder} record their syncs. */
  ProcessBuilder recordSyncs(ProcessBuilder builder) {
    builder
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD",
                library.toString(),
                "RECORD_SYNCS_OF",
                stateDirectory.toString(),
                "RECORD_SYNCS_IN",
                syncedDirectory.toString()));
    return builder;
  }

  /**
   * Reverts every file to its content at its last sync.
   *
   * @param keepNames whether the directories had been written back, or are reverted too
   */
  void dropUnsyncedWrites(boolean keepNames) throws IOException, InterruptedException {
    if (keepNames) {
      syncTree("d");
    }
    clearDirectory(stateDirectory);
    restoreDirectory("root", stateDirectory);
    markAllSynced();
  }

  /** Keeps the syncs of files with this prefix from returning, until the disk is next changed. */
  void blockSyncs(String namePrefix) throws IOException {
    Files.createSymbolicLink(syncedDirectory.resolve("block"), Path.of(namePrefix));
  }

  boolean hasBlockedSync() {
    return Files.exists(syncedDirectory.resolve("blocked"));
  }

  /** Keeps every name, and of each file a random part of what was written since its last sync. */
  void tearUnsyncedWrites(Random random) throws IOException, InterruptedException {
    syncTree("d");
    Path written = Files.move(stateDirectory, stateDirectory.resolveSibling("written"));
    restoreDirectory("root", Files.createDirectory(stateDirectory));
    FileDamage.tearFiles(stateDirectory, written, random);
    FileUtils.deleteDirectory(written.toFile());
    markAllSynced();
  }

  void eraseAll() throws IOException, InterruptedException {
    clearDirectory(stateDirectory);
    markAllSynced();
  }

  void saveBackup() throws IOException, InterruptedException {
    copyTree(stateDirectory, backupDirectory);
  }

  void restoreBackup() throws IOException, InterruptedException {
    copyTree(backupDirectory, stateDirectory);
    markAllSynced();
  }

  void damageRaftFile(Random random) throws IOException, InterruptedException {
    FileDamage.damageRaftFile(stateDirectory, random);
    markAllSynced();
  }

  private void restoreDirectory(String id, Path target) throws IOException {
    Path listing = syncedDirectory.resolve(id);
    for (String line : Files.exists(listing) ? Files.readAllLines(listing) : List.<String>of()) {
      String[] fields = line.split(" ", 3);
      Path content = syncedDirectory.resolve(fields[1]);
      Path entry = target.resolve(fields[2]);
      if (fields[0].equals("directory")) {
        restoreDirectory(fields[1], Files.createDirectory(entry));
      } else if (Files.exists(content)) {
        Files.copy(content, entry);
      } else {
        Files.createFile(entry);
      }
    }
  }

  private void markAllSynced() throws IOException, InterruptedException {
    clearDirectory(syncedDirectory);
    syncTree("d,f");
  }

  private void syncTree(String types) throws IOException, InterruptedException {
    ProcessBuilder builder =
        recordSyncs(
            new ProcessBuilder(
                "find", stateDirectory.toString(), "-type", types, "-exec", "sync", "{}", "+"));
    Commands.runCommand(builder, "");
  }

  private static void copyTree(Path source, Path target) throws IOException, InterruptedException {
    clearDirectory(target);
    Commands.runCommand(
        "cp", "--archive", "--no-target-directory", source.toString(), target.toString());
  }

  private static void clearDirectory(Path directory) throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
    Files.createDirectory(directory);
  }
}
