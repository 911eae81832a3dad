package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.NamedFiles;
import dev.keymine.storage.PathAliasResolver;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files that {@code patterns} match under a worker's data root, each file once for each
 * of its partitions.
 *
 * @param table selects the partitions of a streaming sink that must be whole, and the linked files
 *     whose partition must be unambiguous; omits no file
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
    Map<String, List<String>> aliasesByPath = new LinkedHashMap<>();
    PathAliasResolver resolver = new PathAliasResolver(dataRoot, table);
    Result result =
        expandPatterns(
            dataRoot,
            paths -> {
              Map<String, List<String>> pathsByShard = resolver.groupPaths(paths);
              aliasesByPath.putAll(pathsByShard);
              return pathsByShard.keySet();
            });
    if (TableDirectories.namesOneFile(patterns, result.paths())) {
      NamedFiles.checkLocalFiles(dataRoot, result.paths());
    } else {
      TableDirectories.checkLocalFiles(dataRoot, aliasesByPath, table);
    }
    return result;
  }

  /** Lists the files for a caller that takes no rows from them. */
  public Result listUnchecked(DataRoot dataRoot) {
    return expandPatterns(dataRoot, paths -> List.of(paths.getFirst()));
  }

  /** {@code pathSelector} maps all paths of one file to those that are listed. */
  private Result expandPatterns(
      DataRoot dataRoot, Function<List<String>, Collection<String>> pathSelector) {
    Map<Path, Set<String>> paths = new LinkedHashMap<>();
    List<String> unmatchedPatterns = new ArrayList<>();
    List<String> unmatchedDirectories = new ArrayList<>();
    for (String pattern : patterns) {
      DataRoot.Expansion expansion = dataRoot.expandPattern(pattern);
      List<List<String>> matches = expansion.pathsByFile();
      if (matches.isEmpty()) {
        unmatchedPatterns.add(pattern);
      } else {
        expansion.unmatchedDirectories().stream()
            .limit(MAX_DIRECTORY_COUNT)
            .forEach(unmatchedDirectories::add);
      }
      for (List<String> aliases : matches) {
        paths
            .computeIfAbsent(
                dataRoot.resolveFile(aliases.getFirst()), _ -> LinkedHashSet.newLinkedHashSet(1))
            .addAll(aliases);
      }
      InputErrors.checkFileCount(paths.size());
    }
    List<String> listedPaths = new ArrayList<>();
    for (Set<String> filePaths : paths.values()) {
      listedPaths.addAll(pathSelector.apply(List.copyOf(filePaths)));
    }
    InputErrors.checkFileCount(listedPaths.size());
    return new Result(listedPaths, unmatchedPatterns, unmatchedDirectories);
  }
}
