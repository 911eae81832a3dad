package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.NamedFiles;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.LocalStore;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files that {@code patterns} match under a worker's data root, each file once.
 *
 * @param table selects the partitions of a streaming sink that must be whole, and filters no path
 * @param scope the files that links may lead to; null for all
 */
public record ListFiles(List<String> patterns, TableOptions table, @Nullable ReadScope scope)
    implements Request<ListFiles.Result> {
  /** Bounds the reply. One unmatched directory is enough for a refusal. */
  private static final int MAX_DIRECTORY_COUNT = 10;

  public ListFiles(List<String> patterns) {
    this(patterns, TableOptions.DEFAULT, null);
  }

  /** The files in pattern order, and the patterns and directories without a match. */
  public record Result(
      List<String> paths, List<String> unmatchedPatterns, List<String> unmatchedDirectories) {}

  /** Lists the files, and refuses those that must not be read as plain files. */
  public Result listUnder(DataRoot dataRoot) {
    Map<Path, String> paths = new LinkedHashMap<>();
    Result result = expandPatterns(dataRoot, paths);
    checkFiles(dataRoot, paths);
    return result;
  }

  /** Lists the files for a caller that takes no rows from them. */
  public Result listUnchecked(DataRoot dataRoot) {
    return expandPatterns(dataRoot, new LinkedHashMap<>());
  }

  /** Also adds each file to {@code paths}, under its real path. */
  private Result expandPatterns(DataRoot dataRoot, Map<Path, String> paths) {
    List<String> unmatchedPatterns = new ArrayList<>();
    List<String> unmatchedDirectories = new ArrayList<>();
    for (String pattern : patterns) {
      DataRoot.Expansion expansion = dataRoot.expandPattern(pattern);
      List<String> matches = expansion.paths();
      if (matches.isEmpty()) {
        unmatchedPatterns.add(pattern);
      } else {
        expansion.unmatchedDirectories().stream()
            .limit(MAX_DIRECTORY_COUNT)
            .forEach(unmatchedDirectories::add);
      }
      for (String path : matches) {
        paths.putIfAbsent(dataRoot.resolveFile(path), path);
      }
      InputErrors.checkFileCount(paths.size());
    }
    return new Result(List.copyOf(paths.values()), unmatchedPatterns, unmatchedDirectories);
  }

  private void checkFiles(DataRoot dataRoot, Map<Path, String> paths) {
    if (TableDirectories.namesOneFile(patterns, List.copyOf(paths.values()))) {
      NamedFiles.checkLocalFiles(dataRoot, paths);
    } else {
      // A data root may itself lie in a table.
      FileStore store = new LocalStore(DirectoryDataRoot.createUnconfined());
      List<String> realPaths = paths.keySet().stream().map(Path::toString).toList();
      // The filter is about the names of links, so it may not apply to their targets.
      boolean isFilterValid =
          paths.entrySet().stream()
              .allMatch(path ->
                  PartitionDirectories.hasDirectoriesOf(path.getKey().toString(), path.getValue()));
      TableDirectories.checkPlainFiles(
          store, realPaths, isFilterValid ? table : table.withoutFilter());
      if (!realPaths.isEmpty()) {
        TableDirectories.checkNotIcebergData(store, realPaths.getFirst());
      }
    }
  }
}
