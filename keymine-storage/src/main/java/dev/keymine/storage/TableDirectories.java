package dev.keymine.storage;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.delta.DeltaTable;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.iceberg.IcebergTable;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableSource;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the directories of Delta, Iceberg and Hudi tables, whose files include deleted rows.
 */
public final class TableDirectories {
  private static final String DELTA_LOG = "/_delta_log";
  private static final String HUDI_TIMELINE = "/.hoodie";
  private static final String ICEBERG_METADATA = "/metadata";

  private TableDirectories() {}

  /**
   * Returns the source of the table that {@code patterns} name, or null if they name plain local
   * files. Loads no library of a table format, or of S3, that the patterns do not need.
   */
  public static @Nullable TableSource findSource(Storage storage, List<String> patterns) {
    String first = patterns.getFirst();
    if (patterns.size() == 1) {
      String path = storage.normalizePath(first);
      String directory = path.isEmpty() ? "." : path;
      if (storage.isDirectory(directory + DELTA_LOG)) {
        return Sources.createDelta(storage, directory);
      }
      if (hasIcebergMetadata(storage, directory)) {
        return Sources.createIceberg(storage, directory, null);
      }
      int metadataIndex = ("/" + path).lastIndexOf(ICEBERG_METADATA + "/");
      if (metadataIndex >= 0 && isIcebergMetadata(path) && storage.findFile(path) != null) {
        return Sources.createIceberg(
            storage, metadataIndex == 0 ? "." : path.substring(0, metadataIndex - 1), path);
      }
    }
    return FileReference.isS3Path(first) ? Sources.createListing(storage, patterns) : null;
  }

  /** Returns whether {@code patterns} name a Delta or Iceberg table under {@code root}. */
  public static boolean isLocalTable(DataRoot root, List<String> patterns) {
    try {
      return !FileReference.isS3Path(patterns.getFirst())
          && findSource(new Storage(root, Path.of(""), null), patterns) != null;
    } catch (KeymineException e) {
      // Listing the patterns as plain files reports an invalid or unreadable path.
      return false;
    }
  }

  /** A separate class, so that verifying the other does not load the sources. */
  private static final class Sources {
    static TableSource createDelta(Storage storage, String directory) {
      return new DeltaTable(storage, directory);
    }

    static TableSource createIceberg(
        Storage storage, String directory, @Nullable String metadataPath) {
      return new IcebergTable(storage, directory, metadataPath);
    }

    static TableSource createListing(Storage storage, List<String> patterns) {
      return new ObjectListing(storage.createS3Store(), patterns);
    }
  }

  /** One file that the user names is read as a plain file, wherever it lies. */
  public static boolean namesOneFile(List<String> patterns, List<String> paths) {
    return patterns.size() == 1 && patterns.equals(paths);
  }

  /**
   * Throws {@code INVALID_INPUT} if any of the absolute {@code paths} lies in a table's directory.
   */
  public static void checkPlainFiles(FileStore store, Collection<String> paths) {
    Set<String> checkedDirectories = new HashSet<>();
    for (String path : paths) {
      int rootLength = FileReference.isS3Path(path) ? FileReference.S3_PREFIX.length() : 0;
      for (int end = path.lastIndexOf('/');
          end > rootLength && checkedDirectories.add(path.substring(0, end));
          end = path.lastIndexOf('/', end - 1)) {
        checkPlainDirectory(store, path.substring(0, end));
      }
    }
  }

  private static void checkPlainDirectory(FileStore store, String directory) {
    String parent = directory.substring(0, directory.lastIndexOf('/'));
    if (store.isDirectory(directory + DELTA_LOG)) {
      throw createPartialTableError(directory, "a Delta");
    }
    if ((directory.endsWith("/data") || directory.endsWith(ICEBERG_METADATA))
        && !parent.equals("s3:/")
        && hasIcebergMetadata(store, parent)) {
      throw createPartialTableError(parent, "an Iceberg");
    }
    if (store.isDirectory(directory + HUDI_TIMELINE)) {
      throw InputErrors.createInvalidInput(
          directory,
          "this is a Hudi table, whose files include deleted rows; export its current version as Parquet");
    }
  }

  /** Returns the table's directory if the file at {@code path} is part of a table's metadata. */
  static @Nullable String findMarkedDirectory(String path) {
    int index = Math.max(path.indexOf(DELTA_LOG + "/"), path.indexOf(HUDI_TIMELINE + "/"));
    if (index < 0 && isIcebergMetadata(path)) {
      index = path.lastIndexOf(ICEBERG_METADATA + "/");
    }
    return index < 0 ? null : path.substring(0, index);
  }

  private static boolean hasIcebergMetadata(FileStore store, String directory) {
    String metadata = directory + ICEBERG_METADATA;
    return store.isDirectory(metadata)
        && store.listDirectory(metadata, "").stream()
            .anyMatch(entry -> isIcebergMetadata(entry.name()));
  }

  private static boolean isIcebergMetadata(String path) {
    return path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz");
  }

  private static KeymineException createPartialTableError(String directory, String format) {
    return InputErrors.createInvalidInput(
        directory,
        "this is %s table, whose files include deleted rows; pass its directory as the only path, and select partitions with --where"
            .formatted(format));
  }
}
