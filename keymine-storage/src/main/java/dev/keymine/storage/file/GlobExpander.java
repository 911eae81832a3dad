package dev.keymine.storage.file;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.PatternSyntaxException;

/**
 * Expands one glob a segment at a time, so that every directory passes the resolver before it is
 * listed. An unreadable directory is an error, because skipping it would drop shards.
 */
public final class GlobExpander {
  static final String ANY_DIRECTORIES = "**";

  private final UnaryOperator<Path> resolver;

  /** By real path, so that a file with several names is listed once. */
  private final Map<Path, String> files = new HashMap<>();

  /**
   * Real directories, each with the number of segments that remained. Ends symbolic link cycles.
   */
  private final Set<String> visits = new HashSet<>();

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
    Path realPath = resolver.apply(path);
    if (Files.isDirectory(realPath)) {
      enteredDirectories.put(path, realPath);
    }
    expandResolvedPath(path, realPath, segments);
  }

  private void expandSegments(Path path, List<String> segments) {
    expandResolvedPath(path, resolver.apply(path), segments);
  }

  private void expandResolvedPath(Path path, Path realPath, List<String> segments) {
    if (!Files.isDirectory(realPath)) {
      // A dangling link is listed, so that opening it fails.
      if (segments.isEmpty() && Files.exists(realPath, LinkOption.NOFOLLOW_LINKS)) {
        files.putIfAbsent(realPath, path.toString());
      }
      return;
    }
    if (!visits.add(segments.size() + ":" + realPath)) {
      return;
    }
    String segment = segments.isEmpty() ? ANY_DIRECTORIES : segments.getFirst();
    List<String> rest = segments.isEmpty() ? segments : segments.subList(1, segments.size());
    if (segment.equals(ANY_DIRECTORIES)) {
      if (!segments.isEmpty()) {
        expandSegments(path, rest);
      }
      for (String name : listNames(realPath, "*")) {
        if (segments.isEmpty() || Files.isDirectory(realPath.resolve(name))) {
          expandEntry(path.resolve(name), segments);
        }
      }
    } else if (!hasWildcard(segment) || Files.exists(realPath.resolve(segment))) {
      expandSegments(path.resolve(segment), rest);
    } else {
      checkRecursion(segment);
      for (String name : listNames(realPath, segment)) {
        expandEntry(path.resolve(name), rest);
      }
    }
  }

  static void checkRecursion(String segment) {
    if (segment.contains(ANY_DIRECTORIES) && !segment.equals(ANY_DIRECTORIES)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'**' must be a whole path segment, as in **/*.csv: " + segment);
    }
  }

  static KeymineException createSyntaxError(String glob, PatternSyntaxException failure) {
    return new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid glob '" + glob + "': " + failure.getDescription(),
        failure);
  }

  public static boolean hasWildcard(String segment) {
    return segment.contains("*")
        || segment.contains("?")
        || segment.contains("[")
        || segment.contains("{");
  }

  private static Set<String> listNames(Path directory, String glob) {
    Set<String> names = new TreeSet<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        if (!isMetadata(name) || isMetadata(glob)) {
          names.add(name);
        }
      }
    } catch (IOException e) {
      throw InputErrors.createUnavailable(directory, e);
    } catch (DirectoryIteratorException e) {
      throw InputErrors.createUnavailable(directory, Objects.requireNonNull(e.getCause()));
    } catch (PatternSyntaxException e) {
      throw createSyntaxError(glob, e);
    }
    return names;
  }

  /** Follows Spark, for which {@code _name=value} is a partition directory. */
  static boolean isMetadata(String name) {
    return name.startsWith(".")
        || name.endsWith(".crc")
        || (name.startsWith("_") && !name.contains("="));
  }
}
