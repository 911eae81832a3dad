package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.file.SegmentGlob;
import dev.keymine.storage.s3.S3Store;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The CSV or Parquet objects that {@code s3://} patterns match, by the rules of local patterns. */
record ObjectListing(S3Store store, List<String> patterns) implements TableSource {
  @Override
  public Plan planTable(TableOptions options) {
    Map<String, FileReference> files = new TreeMap<>();
    for (String pattern : patterns) {
      List<FileReference> matches = expandPattern(store.normalizePath(pattern));
      if (matches.isEmpty()) {
        throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "No data file matches " + pattern);
      }
      matches.forEach(file -> files.put(file.path(), file));
      InputErrors.checkFileCount(files.size());
    }
    List<String> paths = List.copyOf(files.keySet());
    if (!TableDirectories.namesOneFile(patterns, paths)) {
      TableDirectories.checkPlainFiles(store, listTableCandidates());
    }
    return new Plan(
        Kind.FILES,
        null,
        null,
        null,
        PartitionDirectories.filterPaths(paths, options).stream()
            .map(path ->
                ShardFile.ofWholeFile(
                    Objects.requireNonNull(files.get(path)), options.s3Endpoint()))
            .toList());
  }

  /** Returns, for each pattern, a path in its last directory without a wildcard. */
  private List<String> listTableCandidates() {
    return patterns.stream()
        .map(pattern -> getLiteralDirectory(store.normalizePath(pattern)) + "/*")
        .distinct()
        .toList();
  }

  private static String getLiteralDirectory(String pattern) {
    return Arrays.stream(pattern.split("/", -1))
        .takeWhile(segment -> !GlobExpander.hasWildcard(segment))
        .collect(Collectors.joining("/"));
  }

  private List<FileReference> expandPattern(String pattern) {
    String directory = getLiteralDirectory(pattern);
    List<String> segments =
        directory.equals(pattern)
            ? List.of()
            : List.of(pattern.substring(directory.length() + 1).split("/", -1));
    SegmentGlob glob = new SegmentGlob(segments);
    List<FileReference> matches = new ArrayList<>();
    Set<String> tableDirectories = new TreeSet<>();
    store.visitTree(
        directory,
        entry -> {
          String tableDirectory = TableDirectories.findMarkedDirectory(entry.file().path());
          if (tableDirectory != null) {
            tableDirectories.add(tableDirectory + "/");
          }
          if (glob.matchesPath(List.of(entry.name().split("/", -1)))) {
            matches.add(entry.file());
            InputErrors.checkFileCount(matches.size());
          }
        });
    for (String tableDirectory : tableDirectories) {
      for (FileReference file : matches) {
        if (file.path().startsWith(tableDirectory)) {
          TableDirectories.checkPlainFiles(store, List.of(file.path()));
        }
      }
    }
    FileReference named = matches.isEmpty() ? store.findFile(pattern) : null;
    return named == null ? matches : List.of(named);
  }
}
