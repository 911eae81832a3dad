package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.LocalStore;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the files that a user names one by one, which are read as plain files. A Parquet file in a
 * table's directory passes only if the table's current version has all of its rows.
 */
public final class NamedFiles {
  private final FileStore ancestorStore;
  private final FileStore tableStore;
  private final Map<String, Optional<String>> tablesByDirectory = new HashMap<>();
  private final Map<String, Set<String>> intactPathsByTable = new HashMap<>();

  /**
   * Creates a check.
   *
   * @param ancestorStore recognizes a table above a file, also outside a data root or a grant
   * @param tableStore reads a table's metadata
   */
  NamedFiles(FileStore ancestorStore, FileStore tableStore) {
    this.ancestorStore = ancestorStore;
    this.tableStore = tableStore;
  }

  /** Checks the files at {@code paths} under {@code root}. */
  public static void checkLocalFiles(DataRoot root, Collection<String> paths) {
    NamedFiles files =
        new NamedFiles(new LocalStore(DirectoryDataRoot.createUnconfined()), new LocalStore(root));
    paths.forEach(path -> files.checkLocations(root.listLocations(path), path));
  }

  /**
   * Throws {@code INVALID_INPUT} if the file at the absolute {@code path} may have deleted rows.
   */
  void checkFile(String path, String displayPath) {
    checkLocations(List.of(new DataRoot.Location(path, path)), displayPath);
  }

  /** Each table above the file, or above a link to it, must have it under one of its paths. */
  private void checkLocations(List<DataRoot.Location> locations, String displayPath) {
    boolean isFirst = tablesByDirectory.isEmpty();
    Map<String, List<String>> pathsByTable = new HashMap<>();
    for (DataRoot.Location location : locations) {
      findTable(location.entryPath())
          .ifPresent(table ->
              pathsByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(location.path()));
    }
    if (pathsByTable.isEmpty()) {
      if (isFirst) {
        locations.forEach(
            location -> TableDirectories.checkNotIcebergData(ancestorStore, location.path()));
      }
    } else if (ShardReaders.isParquet(
            ancestorStore.openFile(ancestorStore.getFile(locations.getFirst().path())))
        && pathsByTable.entrySet().stream()
            .anyMatch(table ->
                table.getValue().stream().noneMatch(path -> isIntact(table.getKey(), path)))) {
      throw InputErrors.createInvalidInput(
          displayPath,
          "the file lies in a Delta, Iceberg or Hudi table, and may have deleted rows; pass the table's directory or iceberg:// name, or copy the file elsewhere to read all its rows");
    }
  }

  /** Returns the nearest table directory above {@code path}. */
  private Optional<String> findTable(String path) {
    int end = path.lastIndexOf('/');
    if (end <= (FileReference.isS3Path(path) ? FileReference.S3_PREFIX.length() : 0)) {
      return Optional.empty();
    }
    String directory = path.substring(0, end);
    Optional<String> table = tablesByDirectory.get(directory);
    if (table == null) {
      table =
          TableDirectories.isTableDirectory(ancestorStore, directory)
              ? Optional.of(directory)
              : findTable(directory);
      tablesByDirectory.put(directory, table);
    }
    return table;
  }

  private boolean isIntact(String table, String path) {
    try {
      return intactPathsByTable
          .computeIfAbsent(convertRealPath(table), this::listIntactPaths)
          .contains(tableStore.normalizePath(convertRealPath(path)));
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      // The current version is unknown, as of a catalog's table or one outside the user's grants.
      return false;
    }
  }

  /** Returns the path for {@code tableStore}, whose data root may be a symbolic link. */
  private String convertRealPath(String path) {
    return tableStore instanceof LocalStore(DataRoot root) && root.isConfined()
        ? "./" + root.resolvePath(".").relativize(Path.of(path))
        : path;
  }

  private Set<String> listIntactPaths(String table) {
    TableSource source = TableDirectories.findTable(tableStore, table);
    return source == null
        ? Set.of()
        : source.planTable(TableOptions.DEFAULT).files().stream()
            .filter(file -> file.deletes().isEmpty())
            .map(ShardFile::getPath)
            .collect(Collectors.toSet());
  }
}
