package dev.keymine.server.node;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Binds a cache directory to one process and one worker id, which its lock file records. */
final class CacheLock {
  private static final System.Logger LOGGER = System.getLogger(CacheLock.class.getName());

  private CacheLock() {}

  /**
   * Locks {@code directory} for {@code lifetime}, since a second process would delete the first
   * one's files before the leader could refuse its id. Deletes the files of another worker id.
   */
  static void lockDirectory(Path directory, String workerId, NodeLifetime lifetime) {
    Path lockFile = directory.toAbsolutePath().resolveSibling(directory.getFileName() + ".lock");
    try {
      Files.createDirectories(directory);
      FileChannel channel =
          lifetime.addResource(
              FileChannel.open(
                  lockFile,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE));
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      // Closing any descriptor of the file would release the lock, so the stream stays open.
      String ownerId =
          new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8);
      if (!ownerId.equals(workerId)) {
        if (!ownerId.isEmpty()) {
          LOGGER.log(Level.WARNING, "Deleting the cache of %s in %s".formatted(ownerId, directory));
          deleteFiles(directory);
        }
        channel.truncate(0).write(StandardCharsets.UTF_8.encode(workerId));
      }
    } catch (OverlappingFileLockException e) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "Another worker uses the cache directory " + directory, e);
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "Cannot lock " + lockFile + ": " + e, e);
    }
  }

  private static void deleteFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
  }
}
