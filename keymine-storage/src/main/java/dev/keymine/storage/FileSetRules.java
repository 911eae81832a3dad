package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.FileListing.Finding;
import dev.keymine.storage.spi.FileListing.Kind;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileSelection;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether plain files are one whole table, for local commands, the workers' disks and S3
 * alike. The user must state the table, and no name or marker may show that a load is incomplete or
 * doubled. The contents are compared after the scan.
 */
public final class FileSetRules {
  private static final String NAME_EACH_FILE =
      "pass the path of each of them with --expect-shards N";

  private static final String UNFINISHED_COPY =
      "a copy is running, or has failed; wait until it ends. If the other files are the whole table, delete this file, or "
          + NAME_EACH_FILE;

  /** The directories of a Hive or Impala transactional table. */
  private static final Pattern TRANSACTION_DIRECTORY =
      Pattern.compile("(?:^|/)(?:base_\\d+|(?:delete_)?delta_\\d+_\\d+(?:_\\d+)?)(?:_v\\d+)?(?=/)");

  private final FileSelection selection;
  private final TableOptions options;
  private final Set<String> lastSegments;
  private final List<String> unfilteredPaths;

  /** The files that the partition filter selects, once for each worker that has the path. */
  private final List<String> selectedPaths;

  private final Set<String> distinctPaths;
  private final Set<String> nameTypes;
  private final Set<String> shardDirectories;
  private final Set<Integer> shardDepths;
  private final List<Finding> findings;
  private final DatabricksCommits commits;
  private final Set<String> committedDirectories;
  private final Set<String> pathsWithShardHeader;

  /** Whether a shell would have passed a path, if it has expanded a wildcard to the patterns. */
  private final Predicate<String> matchesShellWildcard;

  private FileSetRules(FileSelection selection, Collection<FileListing> listings) {
    this.selection = selection;
    options = selection.options();
    lastSegments =
        selection.patterns().stream().map(FilePaths::getName).collect(Collectors.toSet());
    findings = listFindings(listings);
    commits = new DatabricksCommits(findings);
    unfilteredPaths =
        commits.omitObsoletePaths(
            listings.stream().flatMap(listing -> listing.paths().stream()).toList());
    selectedPaths = PartitionDirectories.filterPaths(unfilteredPaths, options);
    distinctPaths = new TreeSet<>(selectedPaths);
    nameTypes =
        unfilteredPaths.stream()
            .flatMap(FileExtensions::streamSimilarTypes)
            .collect(Collectors.toSet());
    shardDirectories =
        unfilteredPaths.stream().map(FilePaths::getDirectory).collect(Collectors.toSet());
    shardDepths = shardDirectories.stream().map(FilePaths::getDepth).collect(Collectors.toSet());
    committedDirectories = listFindingPaths(Kind.COMMITTED_DIRECTORY);
    Set<String> shardHeaders =
        findings.stream()
            .filter(finding -> finding.kind() == Kind.SHARD_HEADER)
            .map(Finding::otherPath)
            .collect(Collectors.toSet());
    pathsWithShardHeader =
        findings.stream()
            .filter(finding ->
                finding.kind() == Kind.HIDDEN_HEADER && shardHeaders.contains(finding.otherPath()))
            .map(Finding::path)
            .collect(Collectors.toSet());
    matchesShellWildcard = createShellMatcher();
  }

  private static List<Finding> listFindings(Collection<FileListing> listings) {
    return listings.stream().flatMap(listing -> listing.findings().stream()).toList();
  }

  private Predicate<String> createShellMatcher() {
    if (selection.patterns().size() == 1
        || isInS3()
        || selection.patterns().stream().anyMatch(this::isGlob)) {
      return _ -> false;
    }
    Set<String> directories =
        unfilteredPaths.stream()
            .filter(this::isNamed)
            .map(FilePaths::getDirectory)
            .collect(Collectors.toSet());
    ShellWildcard wildcard =
        new ShellWildcard(selection.patterns(), listFindingPaths(Kind.UNLISTED_FILE));
    return path -> directories.contains(FilePaths.getDirectory(path)) && wildcard.matchesPath(path);
  }

  /**
   * Returns the files of each worker that has any, without those that a marker on any worker has
   * removed, or that the partition filter of {@code options} rejects.
   */
  public static Map<String, List<String>> selectPaths(
      Map<String, FileListing> listingsByWorker, TableOptions options) {
    DatabricksCommits commits = new DatabricksCommits(listFindings(listingsByWorker.values()));
    Map<String, List<String>> pathsByWorker = new LinkedHashMap<>();
    listingsByWorker.forEach((workerId, listing) ->
        pathsByWorker.put(
            workerId,
            PartitionDirectories.filterPaths(commits.omitObsoletePaths(listing.paths()), options)));
    pathsByWorker.values().removeIf(List::isEmpty);
    return pathsByWorker;
  }

  /** Throws {@code INVALID_INPUT} unless the {@code listings} of all workers pass every rule. */
  public static void checkFiles(FileSelection selection, Collection<FileListing> listings) {
    TableLogs.checkListings(selection.patterns(), listings, selection.options());
    new FileSetRules(selection, listings).checkRules();
  }

  private void checkRules() {
    boolean namesEachFile =
        distinctPaths.stream().allMatch(this::isNamed)
            && selection.patterns().stream().noneMatch(this::isGlob);
    boolean hasCount = selection.hasShardCount();
    PartitionSpellings.checkSpellings(selection, selectedPaths, unfilteredPaths);
    // A count alone does not suffice, since a copy could stand in for a missing shard.
    boolean allowsCopies = hasCount && selection.acceptsEqualFiles();
    // Paths alone do not suffice, since a shell may have expanded a wildcard.
    boolean isManifest =
        namesEachFile
            && (hasCount || (distinctPaths.size() == 1 && selection.patterns().size() == 1));
    for (String path : distinctPaths) {
      if (path.endsWith(FileListing.PARTIAL_COPY_SUFFIX)) {
        checkFinding(new Finding(Kind.PARTIAL_COPY, path), /* isManifest= */ false);
      }
    }
    for (Finding finding : findings) {
      if (!PartitionDirectories.isExcluded(finding.path(), options)) {
        checkFinding(finding, isManifest);
      }
    }
    if (!isManifest) {
      distinctPaths.forEach(this::checkCommitted);
      checkNotTransactional();
    }
    // Any worker may have its own file at a path, but a key names one object.
    boolean namesEachObject = namesEachFile && isInS3();
    Set<String> temporaryPaths = FileExtensions.findTemporaryPaths(distinctPaths);
    if (!allowsCopies && !namesEachObject) {
      checkNoCopy();
      checkExtensions(temporaryPaths, namesEachFile, isManifest);
    }
    checkNoTemporaryName(temporaryPaths, isManifest || namesEachObject);
    if (!hasCount) {
      NumberedFiles numberedFiles =
          new NumberedFiles(lastSegments, distinctPaths, matchesShellWildcard);
      boolean namesStateCount =
          numberedFiles.checkCountedSets(
              selection.hasDistinctEqualFiles() ? selectedPaths : distinctPaths);
      numberedFiles.checkPartNumbers(
          directory -> commits.hasCommit(directory) || hasSuccessMarker(directory));
      if (!namesStateCount && !namesEachObject) {
        checkOptedOut();
      }
    }
  }

  private void checkFinding(Finding finding, boolean isManifest) {
    String reason =
        switch (finding.kind()) {
          case COMMITTED_DIRECTORY, UNLISTED_FILE, JOB_MARKER, REMOVED_FILE -> null;
          case TABLE_LOG, STREAMING_LOG, LOGGED_FILE, MISSING_LOGGED_FILE -> null;
          case HIDDEN_HEADER, SHARD_HEADER -> null;
          case TEMPORARY_DIRECTORY ->
              isManifest
                  ? null
                  : "a job is writing this table, or has failed; wait until it ends. If the other files are the whole table, delete this directory, or "
                      + NAME_EACH_FILE;
          case PARTIAL_COPY -> isManifest ? null : UNFINISHED_COPY;
          case TEMPORARY_FILE, TEMPORARY_SIBLING ->
              !isManifest && isPendingShard(finding) ? UNFINISHED_COPY : null;
          case ADDED_FILE ->
              matchesShellWildcard.test(finding.path()) ? describeMissingFile(finding) : null;
          case MISSING_FILE -> describeMissingFile(finding);
          case OMITTED_FILE, DOT_DIRECTORY_FILE ->
              isOmittedShard(finding)
                  ? "this data file would be omitted, because a name in its path starts with '_' or '.'; pass its path too, or exclude it with a quoted pattern that has [!_.]* for that name"
                  : null;
          case HIDDEN_FILE ->
              !isManifest
                      && resemblesShard(finding.path())
                      && matchesShellWildcard.test(finding.path())
                  ? "a shell's wildcard omits this data file, because its name starts with '.'; pass its path too, or --expect-shards N to read the others"
                  : null;
          case AMBIGUOUS_NULL -> describeNullPartition(finding.otherPath());
          case SHARED_INODE ->
              selection.hasShardCount() && selection.hasDistinctEqualFiles()
                  ? null
                  : "a link makes this the same file as %s, which has other partition values; pass a pattern that matches only one of them, or --expect-shards N with --equal-files distinct if each partition has these rows"
                      .formatted(finding.otherPath());
        };
    if (reason != null) {
      throw InputErrors.createInvalidInput(finding.path(), reason);
    }
  }

  private boolean resemblesShard(String path) {
    return nameTypes.contains(FileExtensions.parseNameType(path))
        || pathsWithShardHeader.contains(path);
  }

  /** A dot directory has data only where the table has directories, with files at that depth. */
  private boolean isOmittedShard(Finding finding) {
    return resemblesShard(finding.path())
        && (finding.kind() == Kind.OMITTED_FILE
            || (!shardDirectories.contains(FilePaths.getDirectory(finding.otherPath()))
                && shardDepths.contains(FilePaths.getDepth(finding.path()))));
  }

  /**
   * Returns whether an omitted temporary file would be a further shard under its final name, which
   * its worker lacks. A file of that name on another worker has its rows only as a replica.
   */
  private boolean isPendingShard(Finding finding) {
    String finalPath = finding.otherPath();
    boolean hasReplicas = selection.acceptsEqualFiles() && !selection.hasDistinctEqualFiles();
    return resemblesShard(finalPath)
        && !(hasReplicas && distinctPaths.contains(finalPath))
        && !distinctPaths.contains(finding.path())
        && (finding.kind() == Kind.TEMPORARY_FILE || matchesShellWildcard.test(finalPath));
  }

  /** A load may be checked before its files are renamed, if the user states all of them. */
  private void checkNoTemporaryName(Set<String> paths, boolean statesEachFile) {
    if (!paths.isEmpty() && !(statesEachFile && paths.size() == distinctPaths.size())) {
      throw InputErrors.createInvalidInput(
          paths.iterator().next(),
          "the name is that of a file that is still being written; wait until it is renamed. If it is complete, rename it");
    }
  }

  /** As with a copy, a shell's wildcard may have named the deviating file with the others. */
  private void checkExtensions(
      Set<String> temporaryPaths, boolean namesEachFile, boolean isManifest) {
    FileExtensions.findDeviatingPaths(distinctPaths)
        .forEach((path, example) -> {
          if (!temporaryPaths.contains(path) && (namesEachFile ? !isManifest : !isNamed(path))) {
            throw InputErrors.createInvalidInput(
                path,
                "the extension differs from that of %s, so this may be an unfinished transfer, a backup or no data file; remove it or exclude it with a glob. If it is a shard, pass %s"
                    .formatted(example, namesEachFile ? "--expect-shards N" : "its path too"));
          }
        });
  }

  private @Nullable String describeMissingFile(Finding finding) {
    return selection.hasShardCount()
            || distinctPaths.contains(finding.path())
            || commits.isObsolete(finding.path())
        ? null
        : "the file is missing, although %s lists it; restore it, or pass --expect-shards N to read the others"
            .formatted(finding.otherPath());
  }

  private void checkCommitted(String path) {
    String startMarker = commits.findUncommittedJob(path);
    if (startMarker != null) {
      throw InputErrors.createInvalidInput(
          path,
          "the file is uncommitted: the Databricks job of %s is running, or has failed; wait until it ends. If the other files are the whole table, delete that job's files, or %s"
              .formatted(startMarker, NAME_EACH_FILE));
    }
  }

  private boolean hasSuccessMarker(String directory) {
    String parent = PartitionDirectories.findPartitionParent(directory);
    return committedDirectories.contains(directory) || (parent != null && hasSuccessMarker(parent));
  }

  private @Nullable String describeNullPartition(String columnName) {
    List<String> columnNames =
        PartitionDirectories.detectNames(selection.patterns(), unfilteredPaths);
    return columnNames.contains(columnName)
        ? "DuckDB up to 1.4 writes %1$s=NULL for NULL and for that text; rename the directory to %1$s=__HIVE_DEFAULT_PARTITION__, or pass --partition-columns %2$s to read the text"
            .formatted(columnName, String.join(",", columnNames))
        : null;
  }

  private Set<String> listFindingPaths(Kind kind) {
    return findings.stream()
        .filter(finding -> finding.kind() == kind)
        .map(Finding::path)
        .collect(Collectors.toSet());
  }

  /** Only the metastore knows which directories are current, so the user must name them. */
  private void checkNotTransactional() {
    Set<String> directories = new TreeSet<>();
    for (String path : distinctPaths) {
      Matcher directory = TRANSACTION_DIRECTORY.matcher(path);
      while (directory.find()) {
        directories.add(path.substring(0, directory.end()));
      }
    }
    // A table that was converted keeps its earlier files beside these directories.
    boolean isOneDirectory =
        directories.size() == 1
            && distinctPaths.stream().allMatch(TRANSACTION_DIRECTORY.asPredicate());
    for (String directory : directories) {
      String segment = "/" + FilePaths.getName(directory) + "/";
      if (!isOneDirectory && segment.startsWith("/delete_")) {
        throw InputErrors.createInvalidInput(
            directory,
            "this appears to hold the deletions of a Hive transactional (ACID) table, whose other directories still have those rows; export the table with Hive, or run a major compaction");
      }
      if (!(isOneDirectory || selection.hasShardCount())
          || selection.patterns().stream()
              .noneMatch(pattern -> ("/" + pattern + "/").contains(segment))) {
        throw InputErrors.createInvalidInput(
            directory,
            "this appears to be a directory of a Hive transactional (ACID) table, which keeps superseded and aborted writes; export the table with Hive, or pass the path of each current directory with --expect-shards N");
      }
    }
  }

  /** A shell's wildcard names a copy with its original, so only a copy named alone is accepted. */
  private void checkNoCopy() {
    CopyNames copyNames = new CopyNames(distinctPaths);
    for (String path : distinctPaths) {
      for (String original : copyNames.listOriginals(path)) {
        if (!isNamed(path) || isNamed(original)) {
          throw InputErrors.createInvalidInput(
              path,
              "the name suggests a copy of %s, whose rows would count twice; remove it or exclude it with a glob. If it is a shard, pass %s--expect-shards N with --equal-files distinct"
                  .formatted(original, isNamed(original) ? "" : "its path too, or "));
        }
      }
    }
  }

  private void checkOptedOut() {
    if (!selection.acceptsAnyCount()) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "Nothing states which files %s must have (%d found), so a lost or an extra file would go unnoticed; pass --expect-shards N with the number that the load wrote%s, or --expect-shards any to take the files that exist"
              .formatted(
                  String.join(", ", selection.patterns()),
                  selectedPaths.size(),
                  isInS3() ? "" : ", a --manifest"));
    }
  }

  private boolean isInS3() {
    return FileReference.isS3Path(selection.patterns().getFirst());
  }

  private boolean isGlob(String pattern) {
    return GlobExpander.hasWildcard(pattern) && !distinctPaths.contains(pattern);
  }

  /** Compares only the last segment, since a worker lists paths relative to its data root. */
  private boolean isNamed(String path) {
    return lastSegments.contains(FilePaths.getName(path));
  }
}
