package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the directories of Delta, Iceberg and Hudi tables, which keep deleted rows. */
public final class TableDirectories {
  private TableDirectories() {}

  /** Throws {@code INVALID_INPUT} if any of {@code files} lies in such a directory. */
  public static void checkPlainFiles(Collection<Path> files) {
    Set<Path> checkedDirectories = new HashSet<>();
    for (Path file : files) {
      for (Path directory = file.getParent();
          directory != null && checkedDirectories.add(directory);
          directory = directory.getParent()) {
        String format = findFormat(directory);
        if (format != null) {
          throw new KeymineException(
              ErrorCode.INVALID_INPUT,
              "%s belongs to %s table, whose files include deleted rows; export the current version as Parquet"
                  .formatted(directory, format));
        }
      }
    }
  }

  private static @Nullable String findFormat(Path directory) {
    if (Files.isDirectory(directory.resolve("_delta_log"))) {
      return "a Delta";
    }
    if (Files.isDirectory(directory.resolve(".hoodie"))) {
      return "a Hudi";
    }
    Path metadata = directory.resolveSibling("metadata");
    if ((directory.endsWith("data") || directory.equals(metadata)) && Files.isDirectory(metadata)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(metadata, "*.metadata.json*")) {
        return files.iterator().hasNext() ? "an Iceberg" : null;
      } catch (IOException e) {
        throw InputErrors.createUnavailable(metadata, e);
      }
    }
    return null;
  }
}
