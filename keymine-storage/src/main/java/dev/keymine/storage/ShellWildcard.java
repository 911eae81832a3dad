package dev.keymine.storage;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The wildcards {@code PREFIX*SUFFIX} from which a shell may have expanded a list of paths: those
 * that match each listed name, and no unlisted file of the directory.
 */
final class ShellWildcard {
  /** How much of the patterns' common prefix and common suffix a name has. */
  private record Overlap(int prefixLength, int suffixLength) {}

  private final String firstName;
  private final Overlap commonOverlap;
  private final Map<String, Map<Overlap, String>> unlistedPathsByDirectory = new HashMap<>();

  /** {@code patterns} is not empty. */
  ShellWildcard(List<String> patterns, Collection<String> unlistedPaths) {
    firstName = FilePaths.getName(patterns.getFirst());
    Overlap overlap = new Overlap(firstName.length(), firstName.length());
    for (String pattern : patterns) {
      overlap = measureOverlap(pattern, overlap);
    }
    commonOverlap = overlap;
    for (String path : unlistedPaths) {
      unlistedPathsByDirectory
          .computeIfAbsent(FilePaths.getDirectory(path), _ -> new HashMap<>())
          .putIfAbsent(measureOverlap(path, commonOverlap), path);
    }
  }

  /** Returns a subset of the unlisted paths that excludes the same wildcards as all of them. */
  Set<String> listDecisivePaths() {
    return unlistedPathsByDirectory.values().stream()
        .flatMap(paths -> paths.values().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether one of the wildcards would have matched a file at {@code path}. */
  boolean matchesPath(String path) {
    Overlap overlap = measureOverlap(path, commonOverlap);
    return unlistedPathsByDirectory
        .getOrDefault(FilePaths.getDirectory(path), Map.of())
        .keySet()
        .stream()
        .noneMatch(other ->
            other.prefixLength() >= overlap.prefixLength()
                && other.suffixLength() >= overlap.suffixLength());
  }

  private Overlap measureOverlap(String path, Overlap maximum) {
    String name = FilePaths.getName(path);
    int prefixLength = 0;
    while (prefixLength < Math.min(maximum.prefixLength(), name.length())
        && name.charAt(prefixLength) == firstName.charAt(prefixLength)) {
      prefixLength++;
    }
    int suffixLength = 0;
    while (suffixLength < Math.min(maximum.suffixLength(), name.length())
        && name.charAt(name.length() - 1 - suffixLength)
            == firstName.charAt(firstName.length() - 1 - suffixLength)) {
      suffixLength++;
    }
    return new Overlap(prefixLength, suffixLength);
  }
}
