package dev.keymine.storage;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Determines the partitions of a file that has several paths. Neither the order of the paths nor
 * the filter affects a partition value. Not thread-safe.
 */
public final class PathAliasResolver {
  /** Unlike {@code day=latest}, a link {@code day=2} may be a partition with unchanged rows. */
  private static final Pattern NON_ALIAS_NAME = Pattern.compile("[^=]+=.*\\d.*|\\.\\.?");

  private static final Pattern NUMBERED_NAME = Pattern.compile("[^=]+=[vV]?\\d.*");

  private static final Pattern CONVENTIONAL_ALIAS_NAME =
      Pattern.compile("[^=]+=(?i:latest|current|newest|last|previous|head)");

  private final DataRoot root;
  private final TableOptions options;
  private final Map<Path, List<Path>> locationsByDirectory = new HashMap<>();
  private final Map<Path, Path> realPathsByDirectory = new HashMap<>();

  public PathAliasResolver(DataRoot root, TableOptions options) {
    this.root = root;
    this.options = options;
  }

  /**
   * Groups the {@code paths} of one file by the path of their shard. There are several shards only
   * if several partitions each have their own link to the file, as in a content-addressed store.
   * Throws {@code INVALID_INPUT} if the partition of a selected file is ambiguous, or if the filter
   * selects only some paths of a shard.
   */
  public Map<String, List<String>> groupPaths(List<String> paths) {
    if (paths.size() == 1
        || paths.stream().map(PartitionDirectories::parsePartition).distinct().count() == 1) {
      return Map.of(paths.getFirst(), paths);
    }
    List<String> candidates = removePartialPaths(removeAliases(paths));
    Map<Map<String, Set<String>>, String> shardsByPartition = new HashMap<>();
    Map<String, String> shardsByPath = new LinkedHashMap<>();
    Map<Path, String> shardsByEntry = new HashMap<>();
    for (String path : candidates) {
      String shard =
          shardsByPartition.computeIfAbsent(PartitionDirectories.parsePartition(path), _ -> path);
      shardsByPath.put(path, shard);
      shardsByEntry.putIfAbsent(resolveEntry(Path.of(path)), shard);
    }
    Map<String, List<String>> pathsByShard = new LinkedHashMap<>();
    for (String path : paths) {
      // The shards whose directory entries the path resolves through, nearest first.
      List<String> targets =
          root.listLocations(path).reversed().stream()
              .map(location -> shardsByEntry.get(Path.of(location.entryPath())))
              .filter(Objects::nonNull)
              .toList();
      String shard = shardsByPath.get(path);
      if (shard == null) {
        shard = targets.isEmpty() ? candidates.getFirst() : targets.getFirst();
      } else {
        for (String target : targets) {
          checkBothExcluded(path, target);
        }
        if (!listColumnNames(path).equals(listColumnNames(candidates.getFirst()))) {
          checkBothExcluded(path, candidates.getFirst());
        }
      }
      for (String target : targets) {
        if (hasEqualColumnValues(shard, target)) {
          shard = target;
        }
      }
      pathsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(path);
    }
    pathsByShard.values().forEach(this::checkFilter);
    List<String> selectedShards =
        pathsByShard.keySet().stream().filter(path -> !hasFilterResult(path, false)).toList();
    checkNoAliasShard(selectedShards);
    checkNoConventionalAlias(selectedShards);
    checkDisjointPartitions(selectedShards);
    return pathsByShard;
  }

  /**
   * Removes the paths that reach a listed partition directory under another name, as {@code
   * day=1/next/a.csv} does, or through another partition, as {@code day=1/table/day=2/a.csv} does.
   */
  private List<String> removeAliases(List<String> paths) {
    Set<Path> partitionEntries = new HashSet<>();
    for (String path : paths) {
      listAncestors(path).stream()
          .filter(directory -> directory.getFileName().toString().indexOf('=') > 0)
          // A partition that was moved to another disk keeps its name there.
          .flatMap(directory ->
              listLocations(directory).stream()
                  .filter(location -> location.endsWith(directory.getFileName())))
          .forEach(partitionEntries::add);
    }
    Predicate<String> isAlias =
        path ->
            PartitionDirectories.parsePartition(path).values().stream()
                    .anyMatch(values -> values.size() > 1)
                || listAncestors(path).stream()
                    .flatMap(directory -> listAliasTargets(directory).stream())
                    .anyMatch(partitionEntries::contains);
    List<String> remainingPaths = paths.stream().filter(isAlias.negate()).toList();
    return remainingPaths.isEmpty() ? paths : remainingPaths;
  }

  /** Returns the direct and indirect link targets of {@code directory} that have another name. */
  private List<Path> listAliasTargets(Path directory) {
    Path name = directory.getFileName();
    return NON_ALIAS_NAME.matcher(name.toString()).matches()
        ? List.of()
        : listLocations(directory).stream().filter(target -> !target.endsWith(name)).toList();
  }

  private List<Path> listLocations(Path directory) {
    return locationsByDirectory.computeIfAbsent(
        directory,
        _ ->
            root.listLocations(directory.toString()).stream()
                .map(location -> Path.of(location.path()))
                .toList());
  }

  /** Removes the paths whose partition values are a proper subset of those of another path. */
  private static List<String> removePartialPaths(List<String> paths) {
    List<Set<String>> columnSets =
        paths.stream().map(PathAliasResolver::listColumnNames).distinct().toList();
    Set<Map<String, Set<String>>> subsets = new HashSet<>();
    for (String path : paths) {
      for (Set<String> columnNames : columnSets) {
        Map<String, Set<String>> partition = PartitionDirectories.parsePartition(path);
        if (partition.keySet().retainAll(columnNames)) {
          subsets.add(partition);
        }
      }
    }
    return paths.stream()
        .filter(path -> !subsets.contains(PartitionDirectories.parsePartition(path)))
        .toList();
  }

  /** Refuses two paths with conflicting partition values, unless the filter excludes both. */
  private void checkBothExcluded(String path, String otherPath) {
    if (!hasEqualColumnValues(path, otherPath)
        && (!hasFilterResult(path, false) || !hasFilterResult(otherPath, false))) {
      throw createAmbiguityError(path, otherPath);
    }
  }

  /** Refuses to read one file both as {@code day=2} and as {@code day=latest}. */
  private void checkNoAliasShard(List<String> shards) {
    Map<String, String> numberedPathsByColumn = new HashMap<>();
    Map<String, String> aliasPathsByColumn = new LinkedHashMap<>();
    for (String path : shards) {
      PartitionDirectories.parsePartition(path)
          .forEach((columnName, directories) -> {
            for (String directory : directories) {
              if (NUMBERED_NAME.matcher(directory).matches()) {
                numberedPathsByColumn.putIfAbsent(columnName, path);
              } else if (!NON_ALIAS_NAME.matcher(directory).matches()
                  && !directory.endsWith("=" + PartitionDirectories.NULL_VALUE)) {
                aliasPathsByColumn.putIfAbsent(columnName, path);
              }
            }
          });
    }
    aliasPathsByColumn.forEach((columnName, path) -> {
      String numberedPath = numberedPathsByColumn.get(columnName);
      if (numberedPath != null && !numberedPath.equals(path)) {
        throw createAmbiguityError(path, numberedPath);
      }
    });
  }

  /** Refuses to read one file both below {@code build=latest} and outside it. */
  private static void checkNoConventionalAlias(List<String> shards) {
    for (String path : shards) {
      if (!listConventionalAliases(path).equals(listConventionalAliases(shards.getFirst()))) {
        throw createAmbiguityError(path, shards.getFirst());
      }
    }
  }

  private static Set<String> listConventionalAliases(String path) {
    return PartitionDirectories.parsePartition(path).values().stream()
        .flatMap(Set::stream)
        .filter(CONVENTIONAL_ALIAS_NAME.asMatchPredicate())
        .collect(Collectors.toSet());
  }

  /**
   * Refuses two shards of one file that differ in no common column, as {@code day=1} and {@code
   * region=eu} do: they may be two views of the same rows.
   */
  private static void checkDisjointPartitions(List<String> shards) {
    Map<Set<String>, List<String>> pathsByColumns =
        shards.stream().collect(Collectors.groupingBy(PathAliasResolver::listColumnNames));
    pathsByColumns.forEach((columnNames, paths) ->
        pathsByColumns.forEach((otherColumnNames, otherPaths) -> {
          Map<Map<String, Set<String>>, String> pathsByValues = new HashMap<>();
          paths.forEach(path -> pathsByValues.put(projectPartition(path, otherColumnNames), path));
          for (String otherPath : otherPaths) {
            String path = pathsByValues.get(projectPartition(otherPath, columnNames));
            if (path != null && !path.equals(otherPath)) {
              throw createAmbiguityError(path, otherPath);
            }
          }
        }));
  }

  private static Map<String, Set<String>> projectPartition(String path, Set<String> columnNames) {
    Map<String, Set<String>> partition = PartitionDirectories.parsePartition(path);
    partition.keySet().retainAll(columnNames);
    return partition;
  }

  private static KeymineException createAmbiguityError(String path, String otherPath) {
    return InputErrors.createInvalidInput(
        path,
        "its partition values differ from those of %s, which is the same file; pass a pattern that matches only one of the paths, or replace the symbolic link with a copy if both partitions have these rows"
            .formatted(otherPath));
  }

  /** Compares the directories that {@code options.partitionColumns()} makes columns. */
  private boolean hasEqualColumnValues(String path, String otherPath) {
    Map<String, Set<String>> partition = PartitionDirectories.parsePartition(path);
    Map<String, Set<String>> otherPartition = PartitionDirectories.parsePartition(otherPath);
    List<String> columnNames = options.partitionColumns();
    return columnNames == null
        ? partition.equals(otherPartition)
        : columnNames.stream()
            .allMatch(name -> Objects.equals(partition.get(name), otherPartition.get(name)));
  }

  private void checkFilter(List<String> paths) {
    List<String> acceptedPaths =
        paths.stream().filter(path -> hasFilterResult(path, true)).toList();
    List<String> rejectedPaths =
        paths.stream().filter(path -> hasFilterResult(path, false)).toList();
    if (!acceptedPaths.isEmpty() && !rejectedPaths.isEmpty()) {
      throw InputErrors.createInvalidInput(
          acceptedPaths.getFirst(),
          "--where selects this path but not %s, which is the same file; remove the symbolic link, or pass a pattern that matches only one of the paths"
              .formatted(rejectedPaths.getFirst()));
    }
  }

  private boolean hasFilterResult(String path, boolean isAccepted) {
    try {
      return PartitionDirectories.filterPaths(List.of(path), options).contains(path) == isAccepted;
    } catch (KeymineException _) {
      // A link such as "latest" has no partition value. For the path of a shard, the caller's
      // filter throws this exception again.
      return false;
    }
  }

  /** Resolves the links in all but the last segment of {@code path}. */
  private Path resolveEntry(Path path) {
    return realPathsByDirectory
        .computeIfAbsent(
            Objects.requireNonNullElse(path.getParent(), Path.of(".")),
            parent -> root.resolvePath(parent.toString()))
        .resolve(path.getFileName());
  }

  private static List<Path> listAncestors(String path) {
    List<Path> ancestors = new ArrayList<>();
    for (Path parent = Path.of(path).getParent();
        parent != null && parent.getFileName() != null;
        parent = parent.getParent()) {
      ancestors.add(parent);
    }
    return ancestors;
  }

  private static Set<String> listColumnNames(String path) {
    return PartitionDirectories.parsePartition(path).keySet();
  }
}
