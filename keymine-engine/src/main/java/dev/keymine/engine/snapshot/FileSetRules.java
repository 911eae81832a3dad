package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.FilePaths;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.FileListing.Finding;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableOptions;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether plain files are one whole table, for local commands, the workers' disks and S3
 * alike. The user must state the table, and no name or marker may show that a load is incomplete or
 * doubled. {@link ShardGrouping} compares the contents after the scan.
 */
public final class FileSetRules {
  private static final String NAME_EACH_FILE =
      "pass the path of each of them with --expect-shards N";

  /** The directories of a Hive or Impala transactional table. */
  private static final Pattern TRANSACTION_DIRECTORY =
      Pattern.compile("(?:^|/)(?:base_\\d+|(?:delete_)?delta_\\d+_\\d+(?:_\\d+)?)(?:_v\\d+)?(?=/)");

  /**
   * What a copy has after its original's name, as in {@code a.csv.bak} and {@code a.csv~}. A number
   * alone marks a rotated file, with rows of its own.
   */
  private static final Pattern COPY_SUFFIX = Pattern.compile("(?=[.~_-]).*[~\\p{Alpha}].*");

  /** The same before the extension, as in {@code a_old.csv} and {@code a - Copy (2).csv}. */
  private static final Pattern COPY_INFIX =
      Pattern.compile("[ ._-][\\p{L} ._-]*\\p{L}(?: \\(?\\d+\\)?)?| ?\\([^()]+\\)");

  private static final Pattern EXTENSIONS = Pattern.compile("(?:\\.\\p{Alpha}\\p{Alnum}*){1,3}");

  private final SnapshotDefinition definition;
  private final TableOptions options;
  private final Set<String> lastSegments;
  private final List<String> unfilteredPaths;

  /** The files that the partition filter selects, once for each worker that has the path. */
  private final List<String> selectedPaths;

  private final Set<String> distinctPaths;
  private final List<Finding> findings;

  private FileSetRules(SnapshotDefinition definition, Collection<FileListing> listings) {
    this.definition = definition;
    options = definition.inputOptions().table();
    lastSegments =
        definition.patterns().stream().map(FilePaths::getName).collect(Collectors.toSet());
    unfilteredPaths = listings.stream().flatMap(listing -> listing.paths().stream()).toList();
    selectedPaths = PartitionDirectories.filterPaths(unfilteredPaths, options);
    distinctPaths = new TreeSet<>(selectedPaths);
    findings = listings.stream().flatMap(listing -> listing.findings().stream()).toList();
  }

  /** Throws {@code INVALID_INPUT} unless the {@code listings} of all workers pass every rule. */
  public static void checkFiles(SnapshotDefinition definition, Collection<FileListing> listings) {
    new FileSetRules(definition, listings).checkRules();
  }

  private void checkRules() {
    boolean namesEachFile =
        distinctPaths.stream().allMatch(this::isNamed)
            && definition.patterns().stream().noneMatch(this::isGlob);
    boolean hasCount = definition.hasShardCount();
    PartitionSpellings.checkSpellings(definition, selectedPaths, unfilteredPaths);
    // A count alone does not suffice, since a copy could stand in for a missing shard.
    boolean allowsCopies = hasCount && definition.equalFiles() != EqualFiles.REFUSE;
    // Paths alone do not suffice, since a shell may have expanded a wildcard.
    boolean isManifest = namesEachFile && (hasCount || distinctPaths.size() == 1);
    for (String path : distinctPaths) {
      if (path.endsWith(FileListing.PARTIAL_COPY_SUFFIX)) {
        checkFinding(new Finding(FileListing.Kind.PARTIAL_COPY, path), /* isManifest= */ false);
      }
    }
    for (Finding finding : findings) {
      if (!PartitionDirectories.isExcluded(finding.path(), options)) {
        checkFinding(finding, isManifest);
      }
    }
    if (!isManifest) {
      checkNotTransactional();
    }
    if (!allowsCopies) {
      distinctPaths.stream().filter(path -> !isNamed(path)).forEach(this::checkNotCopy);
    }
    if (!hasCount) {
      NumberedFiles numberedFiles =
          new NumberedFiles(
              listFindingPaths(FileListing.Kind.EXPANDED_WILDCARD).isEmpty()
                  ? lastSegments
                  : Set.of("*"),
              distinctPaths);
      boolean namesStateCount =
          numberedFiles.checkCountedSets(
              definition.equalFiles() == EqualFiles.DISTINCT ? selectedPaths : distinctPaths);
      numberedFiles.checkPartNumbers(listFindingPaths(FileListing.Kind.COMMITTED_DIRECTORY));
      // Any worker may have its own file at a path, but a key names one object.
      boolean namesEachObject =
          namesEachFile && FileReference.isS3Path(definition.patterns().getFirst());
      if (!namesStateCount && !namesEachObject) {
        checkOptedOut();
      }
    }
  }

  private void checkFinding(Finding finding, boolean isManifest) {
    String reason =
        switch (finding.kind()) {
          case COMMITTED_DIRECTORY, EXPANDED_WILDCARD -> null;
          case TEMPORARY_DIRECTORY ->
              isManifest
                  ? null
                  : "a job is writing this table, or has failed; wait until it ends. If the other files are the whole table, delete this directory, or "
                      + NAME_EACH_FILE;
          case PARTIAL_COPY ->
              isManifest
                  ? null
                  : "a copy is running, or has failed; wait until it ends. If the other files are the whole table, delete this file, or "
                      + NAME_EACH_FILE;
          case UNCOMMITTED_FILE ->
              isManifest
                  ? null
                  : "the file is uncommitted: the Databricks job of %s is running, or has failed; wait until it ends. If the other files are the whole table, delete that job's files, or %s"
                      .formatted(finding.otherPath(), NAME_EACH_FILE);
          case MISSING_FILE ->
              definition.hasShardCount() || distinctPaths.contains(finding.path())
                  ? null
                  : "the file is missing, although %s lists it; restore it, or pass --expect-shards N to read the others"
                      .formatted(finding.otherPath());
          case OMITTED_FILE ->
              "this data file would be omitted, because a name in its path starts with '_' or '.'; pass its path too, or exclude it with a pattern that has [!_.]* for that name";
          case AMBIGUOUS_NULL -> describeNullPartition(finding.otherPath());
          case SHARED_INODE ->
              definition.hasShardCount() && definition.equalFiles() == EqualFiles.DISTINCT
                  ? null
                  : "a link makes this the same file as %s, which has other partition values; pass a pattern that matches only one of them, or --expect-shards N with --equal-files distinct if each partition has these rows"
                      .formatted(finding.otherPath());
        };
    if (reason != null) {
      throw InputErrors.createInvalidInput(finding.path(), reason);
    }
  }

  private @Nullable String describeNullPartition(String columnName) {
    List<String> columnNames =
        PartitionDirectories.detectNames(definition.patterns(), unfilteredPaths);
    return columnNames.contains(columnName)
        ? "DuckDB up to 1.4 writes %1$s=NULL for NULL and for that text; rename the directory to %1$s=__HIVE_DEFAULT_PARTITION__, or pass --partition-columns %2$s to read the text"
            .formatted(columnName, String.join(",", columnNames))
        : null;
  }

  private Set<String> listFindingPaths(FileListing.Kind kind) {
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
      if (!(isOneDirectory || definition.hasShardCount())
          || definition.patterns().stream()
              .noneMatch(pattern -> ("/" + pattern + "/").contains(segment))) {
        throw InputErrors.createInvalidInput(
            directory,
            "this appears to be a directory of a Hive transactional (ACID) table, which keeps superseded and aborted writes; export the table with Hive, or pass the path of each current directory with --expect-shards N");
      }
    }
  }

  /** Refuses a name that is that of another file of its directory, with some text added. */
  private void checkNotCopy(String path) {
    String directory = FilePaths.getDirectory(path);
    String name = FilePaths.getName(path);
    Set<String> originalNames = new HashSet<>();
    for (int end = name.indexOf('.', 1); end > 0; end = name.indexOf('.', end + 1)) {
      String extensions = name.substring(end);
      for (int start = 1; start < end && EXTENSIONS.matcher(extensions).matches(); start++) {
        if (!Character.isLetterOrDigit(name.charAt(start))
            && distinctPaths.contains(directory + name.substring(0, start) + extensions)
            && COPY_INFIX.matcher(name.substring(start, end)).matches()) {
          originalNames.add(name.substring(0, start) + extensions);
        }
      }
    }
    for (int end = name.indexOf('.') + 2; end < name.length(); end++) {
      String prefix = name.substring(0, end);
      if (!Character.isLetterOrDigit(name.charAt(end))
          && distinctPaths.contains(directory + prefix)
          && EXTENSIONS.matcher(prefix.substring(Math.max(0, prefix.lastIndexOf('.')))).matches()
          && COPY_SUFFIX.matcher(name.substring(end)).matches()) {
        originalNames.add(prefix);
      }
    }
    if (!originalNames.isEmpty()) {
      throw InputErrors.createInvalidInput(
          path,
          "the name suggests a copy of %s, whose rows would count twice; remove it or exclude it with a glob. If it is a shard, pass its path too, or --expect-shards N with --equal-files distinct"
              .formatted(directory + originalNames.iterator().next()));
    }
  }

  private void checkOptedOut() {
    if (definition.expectedShardCount() != SnapshotDefinition.ANY_SHARD_COUNT) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "Nothing states which files %s must have (%d found), so a lost or an extra file would go unnoticed; pass --expect-shards N with the number that the load wrote%s, or --expect-shards any to take the files that exist"
              .formatted(
                  String.join(", ", definition.patterns()),
                  selectedPaths.size(),
                  FileReference.isS3Path(definition.patterns().getFirst())
                      ? ""
                      : ", a --manifest"));
    }
  }

  private boolean isGlob(String pattern) {
    return GlobExpander.hasWildcard(pattern) && !distinctPaths.contains(pattern);
  }

  /** Compares only the last segment, since a worker lists paths relative to its data root. */
  private boolean isNamed(String path) {
    return lastSegments.contains(FilePaths.getName(path));
  }
}
