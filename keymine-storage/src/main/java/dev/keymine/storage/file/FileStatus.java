package dev.keymine.storage.file;

import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Reads file attributes. {@code Files.isDirectory} and {@code Files.exists} are false after any
 * error, with which a failed mount would look like a path without shards.
 */
final class FileStatus {
  private FileStatus() {}

  /**
   * Returns null only if nothing is at {@code path}. A dangling link is {@code SHARD_UNAVAILABLE}.
   */
  static @Nullable BasicFileAttributes findAttributes(Path path, Object displayPath) {
    BasicFileAttributes attributes = findEntryAttributes(path, displayPath);
    if (attributes == null || !attributes.isSymbolicLink()) {
      return attributes;
    }
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException e) {
      throw InputErrors.createUnavailable(
          displayPath, new IOException("it is a dangling link; check that its disk is mounted", e));
    } catch (IOException e) {
      throw InputErrors.createUnavailable(displayPath, e);
    }
  }

  /** Like {@link #findAttributes}, but returns the attributes of a link itself. */
  static @Nullable BasicFileAttributes findEntryAttributes(Path path, Object displayPath) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw InputErrors.createUnavailable(displayPath, e);
    }
  }

  static boolean isDirectory(Path path, Object displayPath) {
    BasicFileAttributes attributes = findAttributes(path, displayPath);
    return attributes != null && attributes.isDirectory();
  }
}
