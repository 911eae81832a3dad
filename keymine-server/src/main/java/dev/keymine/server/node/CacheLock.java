package dev.keymine.server.node;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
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

/**
 * Binds a cache directory to one process, and to the worker id and build that its lock file
 * records.
 */
final class CacheLock {
  private static final System.Logger LOGGER = System.getLogger(CacheLock.class.getName());

  private CacheLock() {}

  /**
   * Locks {@code directory} for {@code lifetime}, since a second process would delete the first
   * one's files before the leader could refuse its id. Deletes the files of another worker id or
   * build: the codes and baselines of an earlier build would repeat its faults.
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
      String previousOwner =
          new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8);
      String owner = workerId + ", build " + Version.getSourceDigest(Version.CURRENT);
      if (!previousOwner.equals(owner)) {
        if (!previousOwner.isEmpty()) {
          LOGGER.log(
              Level.WARNING, "Deleting the cache of %s in %s".formatted(previousOwner, directory));
        }
        deleteFiles(directory);
        channel.truncate(0).write(StandardCharsets.UTF_8.encode(owner));
        // An empty lock file after a power loss would discard the whole cache.
        channel.force(true);
      }
    } catch (OverlappingFileLockException e) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "Another worker uses the cache directory " + directory, e);
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot lock " + lockFile + ": " + KeymineException.describeCause(e),
          e);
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
