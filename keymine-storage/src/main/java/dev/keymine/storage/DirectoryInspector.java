package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.file.SegmentGlob;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.FileListing.Finding;
import dev.keymine.storage.spi.FileListing.Kind;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.TableOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads what writers leave beside their data files, on disk and in S3. It omits the files that are
 * certainly no part of the table, and reports everything else as a {@link Finding}, since only the
 * listings of all workers together decide. A directory is empty or ends with a slash. Not
 * thread-safe.
 */
final class DirectoryInspector {
  private static final String TEMPORARY_NAME = "_temporary";
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final Set<String> PARQUET_SUMMARY_NAMES = Set.of("_metadata", "_common_metadata");
  private static final int MAX_CONCURRENT_MARKERS = 16;

  /** The directories of tools that may lie beside those of a table, with copies of its files. */
  private static final Pattern TOOL_DIRECTORY =
      Pattern.compile("\\.(?:ipynb_checkpoints|git|Trash.*)");

  /** From 1.5, DuckDB writes {@code name=NULL} only for the text. */
  private static final Pattern NULL_WRITER =
      Pattern.compile("DuckDB( version v(0|1\\.[0-4])\\..*)?");

  /** The entries that are not matches of the patterns. */
  interface Entries {
    /** Returns the names in {@code directory} that satisfy {@link #isInspectedName}. */
    Collection<String> listNames(String directory);

    /** Returns whether the entry at {@code path}, which {@link #listNames} has, is a directory. */
    boolean isDirectory(String path);

    /**
     * Passes the path of each file below {@code directory}, which has no final slash, to {@code
     * visitor}. Enters only the subdirectories whose paths satisfy {@code filter}.
     */
    void visitFiles(String directory, Predicate<String> filter, Consumer<String> visitor);

    /** Returns the size of a file that the patterns match. */
    long getSizeBytes(String path);

    /** Returns whether the patterns match the file at {@code path} under any of its paths. */
    boolean isListed(String path);
  }

  private final FileStore store;
  private final Entries entries;
  private final TableOptions options;
  private final Set<String> patterns;
  private final List<SegmentGlob> globs = new ArrayList<>();
  private final Set<String> markerPaths = new HashSet<>();
  private final Set<Finding> findings = new LinkedHashSet<>();
  private final Map<String, Collection<String>> namesByDirectory = new LinkedHashMap<>();
  private final Set<String> jobDirectories = new HashSet<>();

  private List<String> matchedPaths = List.of();
  private boolean hasReportedShardHeader;

  /** The depth of the deepest match. A worker without a match has no limit. */
  private int maxDepth = Integer.MAX_VALUE;

  DirectoryInspector(
      FileStore store, Entries entries, List<String> patterns, TableOptions options) {
    this.store = store;
    this.entries = entries;
    this.options = options;
    this.patterns = Set.copyOf(patterns);
  }

  static boolean isInspectedName(String name) {
    return isUnfinishedName(name) || (GlobExpander.isMetadata(name) && !name.endsWith(".crc"));
  }

  /**
   * Returns the listing of the matches {@code paths}.
   *
   * @param directories where the patterns could have matched a file
   * @param namedDirectories those in which a pattern names a file, here or on another worker
   */
  FileListing inspectFiles(
      List<String> paths, Collection<String> directories, Set<String> namedDirectories) {
    Map<String, List<String>> pathsByDirectory = new LinkedHashMap<>();
    Stream.concat(directories.stream(), namedDirectories.stream())
        .forEach(directory -> pathsByDirectory.put(directory, new ArrayList<>()));
    for (String path : paths) {
      if (isMarker(path)) {
        markerPaths.add(path);
      } else {
        pathsByDirectory
            .computeIfAbsent(FilePaths.getDirectory(path), _ -> new ArrayList<>())
            .add(path);
      }
    }
    matchedPaths = paths;
    maxDepth = paths.stream().mapToInt(FilePaths::getDepth).max().orElse(maxDepth);
    Set<String> globPatterns = new HashSet<>(patterns);
    paths.forEach(globPatterns::remove);
    globPatterns.forEach(pattern -> globs.add(new SegmentGlob(splitPath(pattern))));

    pathsByDirectory.keySet().removeIf(path -> PartitionDirectories.isExcluded(path, options));
    pathsByDirectory.keySet().forEach(path -> namesByDirectory.put(path, entries.listNames(path)));
    pathsByDirectory.forEach((directory, files) ->
        inspectDirectory(directory, files, namedDirectories.contains(directory)));
    readJobMarkers(Set.copyOf(paths));
    if (!paths.isEmpty() && !FileReference.isS3Path(paths.getFirst())) {
      // Another worker may have a hidden file and no shard.
      reportShardHeader();
    }
    return new FileListing(
        new DatabricksCommits(findings)
            .omitObsoletePaths(paths.stream().filter(path -> !markerPaths.contains(path)).toList()),
        List.copyOf(findings));
  }

  /** A shell's {@code *} names markers too. An empty {@code day=1} stands for that directory. */
  private boolean isMarker(String path) {
    String name = FilePaths.getName(path);
    return isMarkerName(name)
        || (name.indexOf('=') > 0
            && FileExtensions.parseExtension(name).isEmpty()
            && entries.getSizeBytes(path) == 0);
  }

  static boolean isMarkerName(String name) {
    return name.equals(SUCCESS_NAME)
        || PARQUET_SUMMARY_NAMES.contains(name)
        || name.endsWith(GlobExpander.DIRECTORY_MARKER_SUFFIX)
        || DatabricksCommits.MARKER_NAME.matcher(name).matches();
  }

  /** Returns whether a job or a transfer uses {@code name} until it is complete. */
  static boolean isUnfinishedName(String name) {
    return name.equals(TEMPORARY_NAME)
        || name.endsWith(FileListing.PARTIAL_COPY_SUFFIX)
        || FileExtensions.findFinalPath(name) != null;
  }

  private void inspectDirectory(String directory, List<String> paths, boolean isNamedDirectory) {
    int temporaryIndex = ("/" + directory).indexOf("/" + TEMPORARY_NAME + "/");
    if (temporaryIndex >= 0) {
      findings.add(
          new Finding(
              Kind.TEMPORARY_DIRECTORY, directory.substring(0, temporaryIndex) + TEMPORARY_NAME));
    }
    inspectJobDirectory(directory);
    if (options.partitionColumns() == null && !paths.isEmpty()) {
      inspectNullPartitions(paths.getFirst());
    }
    boolean hasNamedFile = isNamedDirectory || paths.stream().anyMatch(patterns::contains);
    for (String name : namesByDirectory.getOrDefault(directory, List.of())) {
      String path = directory + name;
      if (name.endsWith(FileListing.PARTIAL_COPY_SUFFIX)) {
        String finalPath =
            path.substring(0, path.length() - FileListing.PARTIAL_COPY_SUFFIX.length());
        if ((hasNamedFile || entries.isListed(path) || matchesPattern(finalPath))
            && findFile(path).isPresent()) {
          findings.add(new Finding(Kind.PARTIAL_COPY, path));
        }
      } else {
        inspectTemporaryFile(path, isNamedDirectory);
        if (GlobExpander.isMetadata(name) && mayHaveData(path)) {
          inspectHiddenEntry(path, /* isBesideShards= */ !paths.isEmpty(), isNamedDirectory);
        }
      }
    }
  }

  private void inspectTemporaryFile(String path, boolean isNamedDirectory) {
    String finalPath = FileExtensions.findFinalPath(path);
    if (finalPath != null) {
      boolean isMatch = matchesPattern(finalPath);
      if ((isMatch || isNamedDirectory)
          && !readIfGranted(() -> entries.isListed(finalPath), false)
          && mayBeUnlistedFile(path, /* minSizeBytes= */ 0)) {
        findings.add(
            new Finding(isMatch ? Kind.TEMPORARY_FILE : Kind.TEMPORARY_SIBLING, path, finalPath));
      }
    }
  }

  private void inspectNullPartitions(String path) {
    for (String partition : PartitionDirectories.parsePartition(path)) {
      if (partition.endsWith("=NULL")) {
        String columnName = partition.substring(0, partition.indexOf('='));
        DataFile file = store.openFile(store.getFile(path));
        if (ShardReaders.isParquet(file)
            && NULL_WRITER.matcher(ParquetSchemas.readWriterName(file)).matches()
            && !ParquetSchemas.readStoredNames(file).contains(columnName)) {
          findings.add(new Finding(Kind.AMBIGUOUS_NULL, path, columnName));
        }
      }
    }
  }

  /**
   * Reports the {@code _temporary}, {@code _SUCCESS} or streaming log of a job that writes to
   * {@code directory}. These lie above the partition directories.
   */
  private void inspectJobDirectory(String directory) {
    if (!jobDirectories.add(directory)) {
      return;
    }
    Collection<String> names = namesByDirectory.get(directory);
    if ((names == null || names.contains(TEMPORARY_NAME))
        && isDirectory(directory + TEMPORARY_NAME)) {
      findings.add(new Finding(Kind.TEMPORARY_DIRECTORY, directory + TEMPORARY_NAME));
    }
    boolean hasSuccess =
        names == null
            ? hasSuccessFile(directory)
            : names.contains(SUCCESS_NAME) || names.contains(StreamingSink.LOG.substring(1));
    if (hasSuccess) {
      findings.add(new Finding(Kind.COMMITTED_DIRECTORY, directory));
    }
    String parent = PartitionDirectories.findPartitionParent(directory);
    if (parent != null) {
      inspectJobDirectory(parent);
    }
  }

  /**
   * S3 denies the request without a permission to list. A false result can only cause a refusal.
   */
  private boolean hasSuccessFile(String directory) {
    try {
      return store.findFile(directory + SUCCESS_NAME) != null;
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      return false;
    }
  }

  /** macOS and Emacs keep {@code ._NAME} and {@code .#NAME} beside a file. */
  private static boolean mayHaveData(String path) {
    String name = FilePaths.getName(path);
    return !name.startsWith("._")
        && !name.startsWith(".#")
        && !name.equals(TEMPORARY_NAME)
        && !("/" + path).endsWith(StreamingSink.LOG)
        && !TOOL_DIRECTORY.matcher(name).matches();
  }

  /**
   * Reports the files at or below {@code path} that the patterns omit only for a hidden name: one
   * of each type, depth and header, since only another worker may have a shard that resembles it.
   */
  private void inspectHiddenEntry(String path, boolean isBesideShards, boolean isNamedDirectory) {
    if (!matchesHiddenPrefix(path)) {
      if (isNamedDirectory
          && FilePaths.getName(path).startsWith(".")
          && mayHaveUnlistedRows(path)) {
        reportHiddenFiles(List.of(new Finding(Kind.HIDDEN_FILE, path)));
      }
      return;
    }
    boolean isDirectory = readIfGranted(() -> entries.isDirectory(path), false);
    if (isDirectory && isBesideShards && FilePaths.getName(path).startsWith(".")) {
      return;
    }
    Set<List<Object>> reportedTypes = new HashSet<>();
    List<Finding> omittedFiles = new ArrayList<>();
    Consumer<String> visitor =
        file -> {
          String dotDirectory = findDotDirectory(file, FilePaths.getDirectory(path).length());
          Finding omitted =
              dotDirectory.isEmpty()
                  ? new Finding(Kind.OMITTED_FILE, file)
                  : new Finding(Kind.DOT_DIRECTORY_FILE, file, dotDirectory);
          if ((mayHaveHeader(file) || !reportedTypes.contains(computeType(omitted, "")))
              && mayHaveData(file)
              && matchesPattern(file)
              && !PartitionDirectories.isExcluded(file, options)
              && mayHaveUnlistedRows(file)) {
            reportedTypes.add(computeType(omitted, ""));
            omittedFiles.add(omitted);
          }
        };
    if (isDirectory) {
      entries.visitFiles(
          path,
          directory ->
              mayHaveData(directory)
                  && matchesHiddenPrefix(directory)
                  && (FilePaths.getDepth(directory) < maxDepth
                      || !isInDotDirectory(directory, path)),
          visitor);
    } else {
      visitor.accept(path);
    }
    reportHiddenFiles(omittedFiles);
  }

  /** Reads every header, since notes and empty files can lie beside data of the same name type. */
  private void reportHiddenFiles(List<Finding> files) {
    List<String> hashes =
        Futures.mapConcurrently(
            files,
            MAX_CONCURRENT_MARKERS,
            file ->
                mayHaveHeader(file.path()) ? hashHeader(file.path(), /* needsRows= */ true) : "");
    Set<List<Object>> reportedTypes = new HashSet<>();
    for (int i = 0; i < files.size(); i++) {
      if (reportedTypes.add(computeType(files.get(i), hashes.get(i)))) {
        findings.add(files.get(i));
        if (tryReportHeader(Kind.HIDDEN_HEADER, files.get(i).path(), hashes.get(i))) {
          reportShardHeader();
        }
      }
    }
  }

  /** The leader judges files of equal type alike. */
  private static List<Object> computeType(Finding file, String headerHash) {
    String path = file.path();
    return List.of(
        FileExtensions.parseNameType(path), FilePaths.getDepth(path), file.otherPath(), headerHash);
  }

  private static boolean mayHaveHeader(String path) {
    return !isMarkerName(FilePaths.getName(path)) && FileExtensions.hasFormatName(path);
  }

  private void reportShardHeader() {
    if (!hasReportedShardHeader) {
      hasReportedShardHeader = true;
      var _ =
          matchedPaths.stream()
              .filter(path -> !markerPaths.contains(path))
              .filter(path -> !PartitionDirectories.isExcluded(path, options))
              .anyMatch(path ->
                  tryReportHeader(
                      Kind.SHARD_HEADER, path, hashHeader(path, /* needsRows= */ false)));
    }
  }

  private String hashHeader(String path, boolean needsRows) {
    return FileHeaders.hashHeader(
        () -> findFile(path).map(store::openFile).orElse(null), needsRows);
  }

  /** Returns whether the file at {@code path} has a header. */
  private boolean tryReportHeader(Kind kind, String path, String hash) {
    if (!hash.isEmpty()) {
      findings.add(new Finding(kind, path, hash));
    }
    return !hash.isEmpty();
  }

  /** Returns whether {@code path} is, or lies in, a dot directory from {@code hiddenPath} down. */
  static boolean isInDotDirectory(String path, String hiddenPath) {
    return !findDotDirectory(path + "/", FilePaths.getDirectory(hiddenPath).length()).isEmpty();
  }

  /**
   * Returns the first directory of {@code path} from {@code startIndex} whose name starts with a
   * dot, without a final slash, or the empty string.
   */
  private static String findDotDirectory(String path, int startIndex) {
    int nameIndex = ("/" + path).indexOf("/.", startIndex);
    int endIndex = nameIndex < 0 ? -1 : path.indexOf('/', nameIndex);
    return endIndex < 0 ? "" : path.substring(0, endIndex);
  }

  private boolean matchesHiddenPrefix(String path) {
    List<String> names = splitPath(path);
    return globs.stream().anyMatch(glob -> glob.matchesHiddenPrefix(names));
  }

  private boolean mayHaveUnlistedRows(String path) {
    return mayBeUnlistedFile(path, /* minSizeBytes= */ 1);
  }

  /** A dangling link counts, and is ignored later unless it has the extension of a shard. */
  private boolean mayBeUnlistedFile(String path, long minSizeBytes) {
    try {
      return !readIfGranted(() -> entries.isListed(path), true)
          && findFile(path).filter(file -> file.sizeBytes() >= minSizeBytes).isPresent();
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
        throw e;
      }
      return true;
    }
  }

  private void readJobMarkers(Set<String> listedPaths) {
    List<String> paths = new ArrayList<>();
    namesByDirectory.forEach((directory, names) ->
        names.stream()
            .filter(DatabricksCommits.MARKER_NAME.asMatchPredicate())
            .forEach(name -> paths.add(directory + name)));
    for (List<Finding> marker :
        Futures.mapConcurrently(
            paths, MAX_CONCURRENT_MARKERS, path -> DatabricksCommits.readMarker(store, path))) {
      findings.addAll(marker);
      for (Finding file : marker) {
        if (file.kind() == Kind.ADDED_FILE
            && !listedPaths.contains(file.path())
            && matchesPattern(file.path())) {
          findings.add(new Finding(Kind.MISSING_FILE, file.path(), file.otherPath()));
        }
      }
    }
  }

  /** Returns whether a glob, a directory or the name of an absent file matches {@code path}. */
  boolean matchesPattern(String path) {
    List<String> names = splitPath(path);
    return globs.stream().anyMatch(glob -> glob.matchesHiddenPath(names));
  }

  private List<String> splitPath(String path) {
    return Stream.of(store.normalizePath(path).split("/", -1))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .toList();
  }

  private boolean isDirectory(String path) {
    return readIfGranted(() -> store.isDirectory(path), false);
  }

  private Optional<FileReference> findFile(String path) {
    return readIfGranted(() -> Optional.ofNullable(store.findFile(path)), Optional.empty());
  }

  /** A grant may cover a partition, and not the table's directory above it. */
  static <T> T readIfGranted(Supplier<T> read, T deniedResult) {
    try {
      return read.get();
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return deniedResult;
    }
  }
}
