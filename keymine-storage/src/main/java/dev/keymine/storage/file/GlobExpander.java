package dev.keymine.storage.file;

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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Expands one glob a segment at a time, so that every directory passes the resolver before it is
 * listed. An entry that cannot be read or named is an error, because skipping it could drop shards.
 */
public final class GlobExpander {
  static final String ANY_DIRECTORIES = "**";

  private final UnaryOperator<Path> resolver;

  /** By real path, so that a file with several names is listed once. */
  private final Map<Path, String> files = new HashMap<>();

  /**
   * Real directories, each with the number of segments that remained. Ends symbolic link cycles.
   */
  private final Set<Map.Entry<Path, Integer>> visits = new HashSet<>();

  /** The real path of each directory that a wildcard or a recursion selected. */
  private final Map<Path, Path> enteredDirectories = new TreeMap<>();

  /** {@code resolver} returns the real path, or throws if the path may not be read. */
  GlobExpander(UnaryOperator<Path> resolver) {
    this.resolver = resolver;
  }

  DataRoot.Expansion expandPattern(Path pattern) {
    List<String> segments = new ArrayList<>();
    pattern.forEach(segment -> segments.add(segment.toString()));
    expandSegments(Objects.requireNonNullElse(pattern.getRoot(), Path.of("")), segments);
    return new DataRoot.Expansion(
        List.copyOf(new TreeSet<>(files.values())), listUnmatchedDirectories());
  }

  private List<String> listUnmatchedDirectories() {
    // Both the listed and the real path count, since a link may give a directory a second name.
    Set<Path> ancestors = new HashSet<>();
    files.forEach((realPath, path) -> {
      addAncestors(realPath, ancestors);
      addAncestors(Path.of(path), ancestors);
    });
    return enteredDirectories.entrySet().stream()
        .filter(
            entry -> !ancestors.contains(entry.getKey()) && !ancestors.contains(entry.getValue()))
        .map(entry -> entry.getKey().toString())
        .toList();
  }

  private static void addAncestors(Path file, Set<Path> ancestors) {
    Path parent = file.getParent();
    while (parent != null && ancestors.add(parent)) {
      parent = parent.getParent();
    }
  }

  /** Expands a directory entry that a wildcard or a recursion selected. */
  private void expandEntry(Path path, List<String> segments) {
    expandPath(path, segments, /* selected= */ true);
  }

  private void expandSegments(Path path, List<String> segments) {
    expandPath(path, segments, /* selected= */ false);
  }

  private void expandPath(Path path, List<String> segments, boolean selected) {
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
      if (selected) {
        enteredDirectories.put(path, realPath);
      }
      if (visits.add(Map.entry(realPath, segments.size()))) {
        expandDirectory(path, realPath, segments);
      }
    } else if (segments.isEmpty()) {
      checkDecodable(path);
      files.putIfAbsent(realPath, path.toString());
    }
  }

  private void expandDirectory(Path path, Path realPath, List<String> segments) {
    String segment = segments.isEmpty() ? ANY_DIRECTORIES : segments.getFirst();
    List<String> rest = segments.isEmpty() ? segments : segments.subList(1, segments.size());
    if (segment.equals(ANY_DIRECTORIES)) {
      if (!segments.isEmpty()) {
        expandSegments(path, rest);
      }
      for (Path name : listNames(path, realPath, name -> !isMetadata(name))) {
        if (segments.isEmpty()
            || FileStatus.isDirectory(realPath.resolve(name), path.resolve(name))) {
          expandEntry(path.resolve(name), segments);
        }
      }
    } else if (!hasWildcard(segment) || !listNames(path, realPath, segment::equals).isEmpty()) {
      expandSegments(path.resolve(segment), rest);
    } else {
      NameGlob glob = new NameGlob(segment);
      for (Path name :
          listNames(
              path,
              realPath,
              name -> (!isMetadata(name) || isMetadata(segment)) && glob.matchesName(name))) {
        expandEntry(path.resolve(name), rest);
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
  static boolean isMetadata(String name) {
    return name.startsWith(".")
        || ((name.startsWith("_") || name.endsWith(".crc")) && !name.contains("="));
  }
}
