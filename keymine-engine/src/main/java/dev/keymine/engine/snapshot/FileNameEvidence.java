package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.GlobExpander;
import dev.keymine.storage.file.SegmentGlob;
import dev.keymine.storage.spi.InputErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Refuses files whose names show that a shard is missing, or that one is a copy of another. */
public final class FileNameEvidence {
  /** As in {@code part-00002-of-00006.csv}, which Beam, TensorFlow and Hugging Face write. */
  private static final Pattern NUMBERED_NAME =
      Pattern.compile("(.*\\D|)(\\d{1,6})([-_]of[-_](\\d{1,6})(?:\\D.*)?)");

  /** As in {@code a - Copy (2).csv} and {@code a_old.csv}. */
  private static final Pattern MARKED_NAME =
      Pattern.compile("(.+?)[ ._-]{1,3}(?i:copy|bak|backup|orig|old)(?: \\(?\\d+\\)?)?(\\..+)");

  private static final Pattern NAME_WITH_EXTENSION = Pattern.compile(".+\\.\\p{Alpha}\\p{Alnum}*");

  /**
   * As in {@code a.csv.bak}, {@code a.csv~} and {@code a.csv.gz}. A number alone marks a rotated
   * file, with rows of its own.
   */
  private static final Pattern COPY_SUFFIX = Pattern.compile("(?=[.~_-]).*[~\\p{Alpha}].*");

  /** The files whose names differ only in their index, which counts from 0 or 1. */
  private record NumberedSet(String prefix, String suffix, int size) {}

  private FileNameEvidence() {}

  /**
   * Throws {@code INVALID_INPUT} unless {@code definition} shows that its user means these {@code
   * paths}.
   */
  public static void checkNames(SnapshotDefinition definition, Collection<String> paths) {
    Set<String> distinctPaths = new TreeSet<>(paths);
    Set<String> lastSegments =
        definition.patterns().stream().map(FileNameEvidence::getName).collect(Collectors.toSet());
    boolean hasCount = definition.expectedShardCount() > 0;
    if (!hasCount) {
      checkNumberedSets(lastSegments, distinctPaths);
    }
    // A count alone does not suffice, since a copy could stand in for a missing shard.
    if (!hasCount || definition.equalFiles() == SnapshotDefinition.EqualFiles.REFUSE) {
      for (String path : distinctPaths) {
        if (!lastSegments.contains(getName(path))) {
          checkNotCopy(path, distinctPaths);
        }
      }
    }
  }

  /** A set may be spread over directories, and several directories may each have a whole set. */
  private static void checkNumberedSets(Set<String> lastSegments, Set<String> paths) {
    Map<NumberedSet, NavigableMap<Integer, Integer>> countsBySet = new LinkedHashMap<>();
    Map<NumberedSet, Integer> digitCounts = new LinkedHashMap<>();
    for (String path : paths) {
      Matcher name = NUMBERED_NAME.matcher(getName(path));
      if (name.matches()) {
        NumberedSet set =
            new NumberedSet(name.group(1), name.group(3), Integer.parseInt(name.group(4)));
        countsBySet
            .computeIfAbsent(set, _ -> new TreeMap<>())
            .merge(Integer.valueOf(name.group(2)), 1, Integer::sum);
        digitCounts.merge(set, name.group(2).length(), Math::min);
      }
    }
    if (countsBySet.isEmpty()) {
      return;
    }
    List<SegmentGlob> globs = listNameGlobs(lastSegments, paths);
    countsBySet.forEach((set, counts) -> {
      if (counts.lastKey() > set.size()) {
        return;
      }
      int firstIndex = counts.lastKey() == set.size() && counts.firstKey() > 0 ? 1 : 0;
      int copyCount = Collections.max(counts.values());
      // Bounds the work for names that state a large size.
      int endIndex = firstIndex + Math.min(set.size(), counts.size() + 100);
      for (int index = firstIndex; index < endIndex; index++) {
        String name =
            set.prefix()
                + String.format(Locale.ROOT, "%0" + digitCounts.get(set) + "d", index)
                + set.suffix();
        if (counts.getOrDefault(index, 0) < copyCount
            && globs.stream().anyMatch(glob -> glob.matchesPath(List.of(name)))) {
          throw InputErrors.createInvalidInput(
              name,
              "the file is missing, although the names of the others state %d files; restore it, or pass each file's path or --expect-shards to read the others"
                  .formatted(set.size()));
        }
      }
    });
  }

  /**
   * Returns what a file's name must match. A pattern that matches no file's name is a directory.
   */
  private static List<SegmentGlob> listNameGlobs(Set<String> lastSegments, Set<String> paths) {
    Set<String> names = paths.stream().map(FileNameEvidence::getName).collect(Collectors.toSet());
    List<SegmentGlob> globs = new ArrayList<>();
    for (String segment : lastSegments) {
      if (!names.contains(segment)) {
        List<String> segments = GlobExpander.hasWildcard(segment) ? List.of(segment) : List.of();
        SegmentGlob glob = new SegmentGlob(segments);
        globs.add(
            names.stream().anyMatch(name -> glob.matchesPath(List.of(name)))
                ? glob
                : new SegmentGlob(List.of()));
      }
    }
    return globs;
  }

  private static void checkNotCopy(String path, Set<String> paths) {
    String name = getName(path);
    String directory = path.substring(0, path.length() - name.length());
    Matcher marked = MARKED_NAME.matcher(name);
    if (marked.matches() && paths.contains(directory + marked.group(1) + marked.group(2))) {
      throw createCopyError(path, directory + marked.group(1) + marked.group(2));
    }
    for (int end = name.indexOf('.') + 2; end < name.length(); end++) {
      if (!Character.isLetterOrDigit(name.charAt(end))
          && paths.contains(directory + name.substring(0, end))
          && NAME_WITH_EXTENSION.matcher(name.substring(0, end)).matches()
          && COPY_SUFFIX.matcher(name.substring(end)).matches()) {
        throw createCopyError(path, directory + name.substring(0, end));
      }
    }
  }

  private static KeymineException createCopyError(String path, String originalPath) {
    return InputErrors.createInvalidInput(
        path,
        "the name suggests a copy of %s, whose rows would count twice; remove it or exclude it with a glob. If it is a shard, pass its path too, or --expect-shards with --equal-files distinct"
            .formatted(originalPath));
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
