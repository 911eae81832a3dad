package dev.keymine.server.node;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.PeriodicTask;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;

/**
 * Ends a node whose state directory is deleted or replaced. Its lock goes with the directory, so it
 * would otherwise delete the files of another node that starts at the same path.
 */
final class DirectoryGuard {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private DirectoryGuard() {}

  static void watchDirectory(Path directory, NodeLifetime lifetime) {
    Object fileKey;
    try {
      // While the directory is open, no other one gets its inode number.
      lifetime.addResource(FileChannel.open(directory));
      fileKey = readFileKey(directory);
    } catch (IOException e) {
      throw KeymineException.from(e);
    }
    lifetime.addResource(
        new PeriodicTask(
            CHECK_INTERVAL, () -> checkDirectory(directory, fileKey), lifetime::reportFailure));
  }

  private static void checkDirectory(Path directory, Object expectedFileKey) {
    if (isReplaced(directory, expectedFileKey)) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "The state directory " + directory + " was deleted or replaced");
    }
  }

  /** An I/O error proves no replacement. */
  private static boolean isReplaced(Path directory, Object expectedFileKey) {
    try {
      return !readFileKey(directory).equals(expectedFileKey);
    } catch (IOException e) {
      return e instanceof NoSuchFileException;
    }
  }

  private static Object readFileKey(Path directory) throws IOException {
    return Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
  }
}
