package dev.keymine.storage;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.file.LocalStore;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.FileListing.Finding;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The plain files that patterns match under a data root. Not thread-safe. */
public final class LocalListing implements DirectoryInspector.Entries {
  /**
   * Some FUSE file systems give all files one inode number, so the size and time must match too.
   */
  private record Inode(Object key, long sizeBytes, FileTime modifiedTime) {}

  private final DataRoot root;
  private final List<String> patterns;
  private final Map<Path, Set<String>> pathsByRealPath = new LinkedHashMap<>();
  private final Set<String> directories = new LinkedHashSet<>();
  private final Set<String> traversedDirectories = new LinkedHashSet<>();
  private final List<String> unmatchedPatterns = new ArrayList<>();

  /** Expands {@code patterns}. */
  public LocalListing(DataRoot root, List<String> patterns) {
    this.root = root;
    this.patterns = patterns;
    for (String pattern : patterns) {
      DataRoot.Expansion expansion = root.expandPattern(pattern);
      if (expansion.pathsByFile().isEmpty()) {
        unmatchedPatterns.add(pattern);
        addTableDirectory(root.normalizePath(pattern));
      }
      directories.addAll(expansion.directories());
      traversedDirectories.addAll(expansion.traversedDirectories());
      for (List<String> paths : expansion.pathsByFile()) {
        pathsByRealPath
            .computeIfAbsent(
                root.resolveFile(paths.getFirst()), _ -> LinkedHashSet.newLinkedHashSet(1))
            .addAll(paths);
      }
      InputErrors.checkFileCount(pathsByRealPath.size());
    }
  }

  public List<String> getUnmatchedPatterns() {
    return unmatchedPatterns;
  }

  /** Returns one path of each match, for a caller that takes no rows from them. */
  public List<String> listMatches() {
    return pathsByRealPath.values().stream().map(paths -> paths.iterator().next()).toList();
  }

  /**
   * Lists each file once for each of its partitions, and refuses the files of a table format.
   *
   * @param options selects the partitions that are inspected; omits no file
   */
  public FileListing listFiles(TableOptions options) {
    Map<String, List<String>> aliasesByPath = new LinkedHashMap<>();
    List<Finding> findings = new ArrayList<>();
    Map<Inode, List<Set<String>>> filesByInode = new LinkedHashMap<>();
    Map<String, Long> sizesByPath = new HashMap<>();
    pathsByRealPath.forEach((realPath, paths) -> {
      Inode inode = readInode(realPath);
      filesByInode.computeIfAbsent(inode, _ -> new ArrayList<>(1)).add(sortPaths(realPath, paths));
      paths.forEach(path -> sizesByPath.put(path, inode.sizeBytes()));
    });
    filesByInode.values().forEach(files -> selectPaths(files, aliasesByPath, findings));
    InputErrors.checkFileCount(aliasesByPath.size());
    List<String> paths = List.copyOf(aliasesByPath.keySet());
    if (TableDirectories.namesOneFile(patterns, paths)) {
      NamedFiles.checkLocalFiles(root, paths);
      return new FileListing(paths, readLogs(_ -> false), List.of(getSizeBytes(paths.getFirst())));
    }
    Set<String> namedDirectories = listNamedDirectories(paths);
    List<String> unfinishedPartitions = listUnfinishedPartitions(namedDirectories);
    directories.addAll(unfinishedPartitions);
    DirectoryInspector inspector =
        new DirectoryInspector(
            new LocalStore(root),
            this,
            Stream.concat(patterns.stream(), unfinishedPartitions.stream()).toList(),
            options);
    FileListing listing = inspector.inspectFiles(paths, directories, namedDirectories);
    aliasesByPath.keySet().retainAll(Set.copyOf(listing.paths()));
    for (String path : TableDirectories.checkLocalFiles(root, aliasesByPath, options)) {
      findings.add(new Finding(FileListing.Kind.MISSING_LOGGED_FILE, path));
    }
    findings.addAll(readLogs(inspector::matchesPattern));
    findings.addAll(listing.findings());
    for (String path : listUnlistedPaths(namedDirectories)) {
      findings.add(new Finding(FileListing.Kind.UNLISTED_FILE, path));
    }
    return new FileListing(
        listing.paths(), findings, listing.paths().stream().map(sizesByPath::get).toList());
  }

  /** Another worker may have files below a directory of which this one has only the log. */
  private List<Finding> readLogs(Predicate<String> matchesPattern) {
    // A grant may cover a partition, and not the log above it.
    FileStore store = new LocalStore(DirectoryDataRoot.createUnconfined());
    return traversedDirectories.stream()
        .flatMap(directory ->
            TableLogs.readLog(
                store, root.resolvePath(directory + ".").toString(), directory, matchesPattern)
                .stream())
        .toList();
  }

  /** A worker may have the markers above the partitions of {@code pattern}, and none of those. */
  private void addTableDirectory(String pattern) {
    int index = pattern.indexOf('=');
    String prefix =
        pattern.substring(0, index < 0 ? pattern.length() : index).split("[*?\\[{]", 2)[0];
    if (!prefix.equals(pattern) && isDirectory(FilePaths.getDirectory(prefix) + ".")) {
      directories.add(FilePaths.getDirectory(prefix));
    }
  }

  /** Returns the directories of named files, if a shell may have expanded the patterns. */
  private Set<String> listNamedDirectories(List<String> paths) {
    if (patterns.size() == 1) {
      return Set.of();
    }
    Set<String> names = patterns.stream().map(FilePaths::getName).collect(Collectors.toSet());
    return Stream.concat(
            paths.stream().filter(path -> names.contains(FilePaths.getName(path))),
            unmatchedPatterns.stream()
                .filter(pattern -> !GlobExpander.hasWildcard(pattern))
                .map(root::normalizePath))
        .map(FilePaths::getDirectory)
        .distinct()
        .filter(directory -> isDirectory(directory + "."))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Returns the partitions that a shell's wildcard has omitted for lack of a finished file: the
   * siblings of several {@code namedDirectories}, unless another sibling shows a selection.
   */
  private List<String> listUnfinishedPartitions(Set<String> namedDirectories) {
    Map<String, Long> countsByPrefix =
        namedDirectories.stream()
            .filter(directory -> PartitionDirectories.findPartitionParent(directory) != null)
            .map(directory -> directory.substring(0, directory.lastIndexOf('=') + 1))
            .collect(Collectors.groupingBy(prefix -> prefix, Collectors.counting()));
    return countsByPrefix.entrySet().stream()
        .filter(entry -> entry.getValue() > 1)
        .flatMap(entry ->
            DirectoryInspector.readIfGranted(
                () -> listUnfinishedSiblings(entry.getKey(), namedDirectories), List.<String>of())
                .stream())
        .toList();
  }

  private List<String> listUnfinishedSiblings(String prefix, Set<String> namedDirectories) {
    String parent = FilePaths.getDirectory(prefix);
    List<String> siblings = new ArrayList<>();
    for (String name : readNames(parent, entry -> (parent + entry).startsWith(prefix))) {
      String directory = parent + name + "/";
      if (!namedDirectories.contains(directory) && Files.isDirectory(root.resolvePath(directory))) {
        List<String> names =
            readNames(
                directory,
                entry ->
                    DirectoryInspector.isUnfinishedName(entry) || !GlobExpander.isMetadata(entry));
        if (!names.stream().allMatch(DirectoryInspector::isUnfinishedName)) {
          return List.of();
        }
        if (!names.isEmpty()) {
          siblings.add(directory);
        }
      }
    }
    return siblings;
  }

  private Set<String> listUnlistedPaths(Set<String> namedDirectories) {
    Set<String> listedPaths = new HashSet<>(patterns);
    pathsByRealPath.values().forEach(listedPaths::addAll);
    List<String> unlistedPaths =
        namedDirectories.stream()
            .flatMap(directory ->
                readNames(directory, name -> !GlobExpander.isMetadata(name)).stream()
                    .map(name -> directory + name))
            .filter(path -> !listedPaths.contains(path))
            .toList();
    return unlistedPaths.isEmpty()
        ? Set.of()
        : new ShellWildcard(patterns, unlistedPaths).listDecisivePaths();
  }

  /** A dangling link counts as a file if its name has a dot, and is otherwise an error. */
  @Override
  public boolean isDirectory(String path) {
    Path realPath = root.resolvePath(path);
    boolean isDanglingFile =
        FilePaths.getName(path).contains(".") && Files.isSymbolicLink(realPath);
    return !isDanglingFile && new LocalStore(root).isDirectory(path);
  }

  /** Markers and numbered sets know a file by its own name, so that precedes the names of links. */
  private static Set<String> sortPaths(Path realPath, Set<String> paths) {
    return paths.size() == 1
        ? paths
        : paths.stream()
            .sorted(Comparator.comparing(path -> !realPath.endsWith(FilePaths.getName(path))))
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Selects a path for each partition of one inode. A path with only some of another's partition
   * values, as {@code current -> day=2} gives, states nothing new and is an alias.
   *
   * @param files the paths of each hard link
   */
  private static void selectPaths(
      List<Set<String>> files, Map<String, List<String>> aliasesByPath, List<Finding> findings) {
    Map<Integer, Set<Set<String>>> partitionsBySize =
        files.stream()
            .flatMap(Set::stream)
            .map(PartitionDirectories::parsePartition)
            .collect(Collectors.groupingBy(Set::size, Collectors.toSet()));
    Map<Set<String>, String> pathsByPartition = new LinkedHashMap<>();
    for (Set<String> paths : files) {
      List<String> aliases = List.copyOf(paths);
      Set<Set<String>> selectedPartitions = new LinkedHashSet<>();
      for (String path : paths) {
        Set<String> partition = PartitionDirectories.parsePartition(path);
        boolean isAlias =
            partitionsBySize.entrySet().stream()
                .filter(entry -> entry.getKey() > partition.size())
                .flatMap(entry -> entry.getValue().stream())
                .anyMatch(other -> other.containsAll(partition));
        if (!isAlias && selectedPartitions.add(partition)) {
          aliasesByPath.put(path, aliases);
          pathsByPartition.putIfAbsent(partition, path);
        }
      }
    }
    List<String> paths = List.copyOf(pathsByPartition.values());
    for (int i = 0; paths.size() > 1 && i < paths.size(); i++) {
      findings.add(
          new Finding(FileListing.Kind.SHARED_INODE, paths.get(i), paths.get(i == 0 ? 1 : 0)));
    }
  }

  private static Inode readInode(Path realPath) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(realPath, BasicFileAttributes.class);
      return new Inode(
          Objects.requireNonNullElse(attributes.fileKey(), realPath),
          attributes.size(),
          attributes.lastModifiedTime());
    } catch (IOException e) {
      throw InputErrors.createUnavailable(realPath, e);
    }
  }

  @Override
  public Collection<String> listNames(String directory) {
    return readNames(directory, DirectoryInspector::isInspectedName);
  }

  private List<String> readNames(String directory, Predicate<String> filter) {
    try (Stream<Path> entries = Files.list(root.resolvePath(directory + "."))) {
      return entries.map(entry -> entry.getFileName().toString()).filter(filter).sorted().toList();
    } catch (AccessDeniedException _) {
      // The user has named each file here, since the expansion of a wildcard would have failed.
      return List.of();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(directory, e);
    } catch (UncheckedIOException e) {
      throw InputErrors.createUnavailable(directory, Objects.requireNonNull(e.getCause()));
    }
  }

  @Override
  public void visitFiles(String directory, Predicate<String> filter, Consumer<String> visitor) {
    Set<Path> visitedDirectories = new HashSet<>();
    Deque<String> pendingPaths = new ArrayDeque<>(List.of(directory));
    while (!pendingPaths.isEmpty()) {
      String path = pendingPaths.remove();
      try {
        if (!DirectoryInspector.readIfGranted(() -> isDirectory(path), false)) {
          visitor.accept(path);
        } else if (filter.test(path) && visitedDirectories.add(root.resolvePath(path))) {
          new LocalStore(root).listNames(path).forEach(name -> pendingPaths.add(path + "/" + name));
        }
      } catch (KeymineException e) {
        // Tools leave private directories and dangling links.
        boolean isDenied = e.getCause() instanceof AccessDeniedException;
        boolean isToolEntry =
            DirectoryInspector.isInDotDirectory(path, directory)
                || (!isDenied && !resemblesDataDirectory(path));
        if (!isToolEntry || !InputErrors.isLastingFailure(e)) {
          throw e;
        }
        if (!isDenied) {
          visitor.accept(path);
        }
      }
    }
  }

  /**
   * Returns whether the patterns enter a directory with the depth and name type of {@code path}.
   */
  private boolean resemblesDataDirectory(String path) {
    String nameType = FileExtensions.parseNameType(path);
    int depth = FilePaths.getDepth(path) + 1;
    return traversedDirectories.stream()
        .filter(directory -> FilePaths.getDepth(directory) == depth)
        .map(directory -> directory.substring(0, directory.length() - 1))
        .anyMatch(
            directory -> FileExtensions.streamSimilarTypes(directory).anyMatch(nameType::equals));
  }

  @Override
  public long getSizeBytes(String path) {
    return new LocalStore(root).getFile(path).sizeBytes();
  }

  @Override
  public boolean isListed(String path) {
    return pathsByRealPath.containsKey(root.resolvePath(path));
  }
}
