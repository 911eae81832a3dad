package dev.keymine.storage.file;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Expands one glob a segment at a time, so that every directory passes the resolver before it is
 * listed. An entry that cannot be read or named is an error, because skipping it could drop shards.
 */
public final class GlobExpander {
  /** Hadoop marks the directory {@code NAME} of an object store with {@code NAME_$folder$}. */
  public static final String DIRECTORY_MARKER_SUFFIX = "_$folder$";

  static final String ANY_DIRECTORIES = "**";

  /** Bounds the listing of nested links, whose paths multiply. */
  private static final int MAX_ALIAS_COUNT = 1_000_000;

  /**
   * The number of nested links through which expanded directories are entered again. A chain of
   * links between siblings would otherwise exceed the kernel's limit for one path. The files of
   * those directories are already listed, so only additional paths are omitted.
   */
  private static final int MAX_ALIAS_LINK_DEPTH = 4;

  /**
   * One expansion of a path. A directory is expanded again only through another link, which may lie
   * in a table, or with other partition values.
   *
   * @param lastLink the last symbolic link of the path, in its real directory
   * @param partitions the {@code name=value} segments of the path
   */
  private record Visit(
      Path realPath, int remainingSegmentCount, @Nullable Path lastLink, Set<String> partitions) {}

  private final UnaryOperator<Path> resolver;

  /** The paths of each file in the order of the traversal, by its real path. */
  private final Map<Path, Set<String>> files = new HashMap<>();

  private final Set<Visit> visits = new HashSet<>();

  /**
   * The real directories that are being expanded, each with the number of segments that remain.
   * Ends symbolic link cycles.
   */
  private final Set<Map.Entry<Path, Integer>> activeDirectories = new HashSet<>();

  /** The same for those whose expansion has ended at least once. */
  private final Set<Map.Entry<Path, Integer>> expandedDirectories = new HashSet<>();

  /** The number of segments from the pattern's first wildcard to its end. */
  private int globSegmentCount;

  private int aliasCount;
  private int aliasLinkDepth;

  /** The first path of each directory that {@link SegmentGlob#matchesDirectory} would accept. */
  private final Map<Path, String> directoriesByRealPath = new LinkedHashMap<>();

  private final Set<String> traversedDirectories = new LinkedHashSet<>();

  /** {@code resolver} returns the real path, or throws if the path may not be read. */
  GlobExpander(UnaryOperator<Path> resolver) {
    this.resolver = resolver;
  }

  DataRoot.Expansion expandPattern(Path pattern) {
    List<String> segments = new ArrayList<>();
    pattern.forEach(segment -> segments.add(segment.toString()));
    globSegmentCount = (int) segments.stream().dropWhile(name -> !hasWildcard(name)).count();
    expandSegments(null, Objects.requireNonNullElse(pattern.getRoot(), Path.of("")), segments);
    return new DataRoot.Expansion(
        files.values().stream()
            .map(List::copyOf)
            .sorted(Comparator.comparing(paths -> paths.getFirst()))
            .toList(),
        List.copyOf(directoriesByRealPath.values()),
        List.copyOf(traversedDirectories));
  }

  /** Expands a directory entry that a wildcard or a recursion selected. */
  private void expandEntry(Visit parent, Path path, List<String> segments) {
    boolean isAlias =
        expandedDirectories.contains(Map.entry(parent.realPath(), parent.remainingSegmentCount()));
    if (isAlias && ++aliasCount > MAX_ALIAS_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Symbolic links add more than the limit of %d paths to the same files and directories, such as %s; pass a pattern that omits the links"
              .formatted(MAX_ALIAS_COUNT, path));
    }
    expandPath(parent, path, segments, /* selected= */ true);
  }

  private void expandSegments(@Nullable Visit parent, Path path, List<String> segments) {
    expandPath(parent, path, segments, /* selected= */ false);
  }

  private void expandPath(
      @Nullable Visit parent, Path path, List<String> segments, boolean selected) {
    Path realPath = resolver.apply(path);
    // A dangling link that matches is listed, so that opening it fails.
    BasicFileAttributes attributes =
        segments.isEmpty()
            ? FileStatus.findEntryAttributes(realPath, path)
            : FileStatus.findAttributes(realPath, path);
    if (attributes == null) {
      if (selected) {
        throw InputErrors.createUnavailable(
            path, new IOException("it was listed, but does not exist"));
      }
    } else if (attributes.isDirectory()) {
      Map.Entry<Path, Integer> directory = Map.entry(realPath, segments.size());
      Visit visit = createVisit(parent, path, realPath, segments.size());
      boolean isAliasLink =
          parent != null
              && !Objects.equals(parent.lastLink(), visit.lastLink())
              && expandedDirectories.contains(directory);
      int parentLinkDepth = aliasLinkDepth;
      int linkDepth = parentLinkDepth + (isAliasLink ? 1 : 0);
      if (linkDepth <= MAX_ALIAS_LINK_DEPTH
          && !activeDirectories.contains(directory)
          && visits.add(visit)) {
        activeDirectories.add(directory);
        aliasLinkDepth = linkDepth;
        expandDirectory(path, visit, segments);
        aliasLinkDepth = parentLinkDepth;
        activeDirectories.remove(directory);
        expandedDirectories.add(directory);
      }
    } else if (segments.isEmpty()) {
      checkDecodable(path);
      files.computeIfAbsent(realPath, _ -> LinkedHashSet.newLinkedHashSet(1)).add(path.toString());
    }
  }

  private static Visit createVisit(
      @Nullable Visit parent, Path path, Path realPath, int remainingSegmentCount) {
    Path lastLink = parent == null ? null : parent.lastLink();
    if (parent != null && !parent.realPath().equals(realPath)) {
      Path entry = parent.realPath().resolve(path.getFileName()).normalize();
      lastLink = entry.equals(realPath) ? lastLink : entry;
    }
    Set<String> partitions = new HashSet<>();
    for (Path name : path) {
      if (name.toString().contains("=")) {
        partitions.add(name.toString());
      }
    }
    return new Visit(realPath, remainingSegmentCount, lastLink, Set.copyOf(partitions));
  }

  private void expandDirectory(Path path, Visit visit, List<String> segments) {
    Path realPath = visit.realPath();
    String segment = segments.isEmpty() ? ANY_DIRECTORIES : segments.getFirst();
    List<String> rest = segments.isEmpty() ? segments : segments.subList(1, segments.size());
    String directory = path.toString().replaceFirst("(?<=[^/])$", "/");
    traversedDirectories.add(directory);
    if (hasWildcard(segment) || segments.size() < globSegmentCount) {
      directoriesByRealPath.putIfAbsent(realPath, directory);
    }
    if (segment.equals(ANY_DIRECTORIES)) {
      if (!segments.isEmpty()) {
        expandSegments(visit, path, rest);
      }
      for (Path name : listNames(path, realPath, name -> !isMetadata(name))) {
        if (segments.isEmpty()
            || FileStatus.isDirectory(realPath.resolve(name), path.resolve(name))) {
          expandEntry(visit, path.resolve(name), segments);
        }
      }
    } else if (!hasWildcard(segment) || !listNames(path, realPath, segment::equals).isEmpty()) {
      expandSegments(visit, path.resolve(segment), rest);
    } else {
      NameGlob glob = new NameGlob(segment);
      for (Path name :
          listNames(
              path,
              realPath,
              name -> (!isMetadata(name) || isMetadata(segment)) && glob.matchesName(name))) {
        expandEntry(visit, path.resolve(name), rest);
      }
    }
  }

  /** Shards are named by strings, so a path whose bytes do not survive decoding cannot be one. */
  private static void checkDecodable(Path path) {
    boolean decodable;
    try {
      decodable = Path.of(path.toString()).equals(path);
    } catch (InvalidPathException e) {
      decodable = false;
    }
    if (!decodable) {
      throw InputErrors.createInvalidInput(
          path,
          "the path is not valid %s; rename the file or directory"
              .formatted(System.getProperty("native.encoding")));
    }
  }

  public static boolean hasWildcard(String segment) {
    return segment.contains("*")
        || segment.contains("?")
        || segment.contains("[")
        || segment.contains("{");
  }

  /** Returns the names as paths, which keep the bytes that a string cannot represent. */
  private static List<Path> listNames(Path path, Path realPath, Predicate<String> filter) {
    List<Path> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(realPath)) {
      for (Path entry : entries) {
        if (filter.test(entry.getFileName().toString())) {
          names.add(entry.getFileName());
        }
      }
    } catch (IOException e) {
      throw InputErrors.createUnavailable(path, e);
    } catch (DirectoryIteratorException e) {
      throw InputErrors.createUnavailable(path, Objects.requireNonNull(e.getCause()));
    }
    names.sort(Comparator.comparing(Path::toString));
    return names;
  }

  /** Follows Spark, for which {@code _name=value} is a partition directory. */
  public static boolean isMetadata(String name) {
    return name.startsWith(".")
        || name.endsWith(DIRECTORY_MARKER_SUFFIX)
        || ((name.startsWith("_") || name.endsWith(".crc")) && !name.contains("="));
  }
}
