package dev.keymine.raft.disk;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** File operations whose effect survives a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Flushes a file or a directory to the disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Flushes {@code root} and everything below it. */
  public static void syncRecursively(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        sync(path);
      }
    }
  }

  /** Atomically replaces {@code target} with {@code temporaryFile}. */
  public static void publishFile(Path temporaryFile, Path target) throws IOException {
    sync(temporaryFile);
    Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    // Without this sync, a power loss can undo the rename.
    sync(getParent(target));
  }

  public static void writeString(Path target, String content) throws IOException {
    publishFile(
        Files.writeString(target.resolveSibling(target.getFileName() + ".tmp"), content), target);
  }

  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      sync(getParent(directory));
    }
  }

  /** Fails if {@code file} cannot be opened, so that wrong permissions do not count as damage. */
  public static void requireReadable(Path file) throws IOException {
    file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
  }

  public static Set<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).collect(Collectors.toSet());
    }
  }

  /** Converts a failure to write below {@code directory}. Java reports ENOSPC only as a message. */
  public static KeymineException classifyFailure(Path directory, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = String.valueOf(cause.getMessage());
      if (message.contains("No space left") || message.contains("quota exceeded")) {
        return new KeymineException(
            ErrorCode.DISK_FULL, "The disk of " + directory + " is full", failure);
      }
    }
    ErrorCode code =
        Thread.currentThread().isInterrupted() ? ErrorCode.CANCELLED : ErrorCode.INTERNAL;
    return new KeymineException(
        code,
        "Storage in " + directory + " failed: " + KeymineException.describeCause(failure),
        failure);
  }

  /** Returns whether {@link #classifyFailure} attributed {@code failure} to a disk. */
  public static boolean isStorageFailure(KeymineException failure) {
    return failure.getCode() == ErrorCode.DISK_FULL || failure.getCode() == ErrorCode.INTERNAL;
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
