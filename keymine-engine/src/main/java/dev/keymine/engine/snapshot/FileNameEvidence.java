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
import org.jspecify.annotations.Nullable;

/** Refuses files whose names show that a shard is missing, or that one is a copy of another. */
public final class FileNameEvidence {
  /** As in {@code part-00002-of-00006.csv}, which Beam, TensorFlow and Hugging Face write. */
  private static final Pattern NUMBERED_NAME =
      Pattern.compile("(.*\\D|)(\\d{1,6})([-_]of[-_](\\d{1,6}))(\\D.*|)");

  /** As in {@code week_1_of_2026} and {@code day_1_of_202603}. */
  private static final Pattern YEAR_OR_MONTH = Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])?");

  private static final int MAX_DAY_OF_YEAR = 366;

  /** As in {@code a - Copy (2).csv} and {@code a_old.csv}. */
  private static final Pattern MARKED_NAME =
      Pattern.compile("(.+?)[ ._-]{1,3}(?i:copy|bak|backup|orig|old)(?: \\(?\\d+\\)?)?(\\..+)");

  private static final Pattern NAME_WITH_EXTENSION = Pattern.compile(".+\\.\\p{Alpha}\\p{Alnum}*");

  /**
   * As in {@code a.csv.bak}, {@code a.csv~} and {@code a.csv.gz}. A number alone marks a rotated
   * file, with rows of its own.
   */
  private static final Pattern COPY_SUFFIX = Pattern.compile("(?=[.~_-]).*[~\\p{Alpha}].*");

  /** The files whose names differ only in their index, and in the suffix after the size. */
  private record NumberedSet(String prefix, String sizeText, int size) {}

  private record NumberedName(int index, int digitCount, String suffix) {}

  /** How often each index of a set occurs. Indexes count from 0 or 1. */
  private static final class IndexCounts {
    private final NavigableMap<Integer, Integer> counts = new TreeMap<>();
    private final int firstIndex;
    private final int endIndex;
    private final int copyCount;

    /** {@code defaultFirstIndex} applies if no name has the index 0 or {@code size}. */
    IndexCounts(List<NumberedName> names, int size, int defaultFirstIndex) {
      names.forEach(name -> counts.merge(name.index(), 1, Integer::sum));
      firstIndex = counts.firstKey() == 0 ? 0 : counts.lastKey() == size ? 1 : defaultFirstIndex;
      endIndex = firstIndex + size;
      copyCount = Collections.max(counts.values());
    }

    boolean isMissing(int index) {
      return index >= firstIndex && index < endIndex && counts.getOrDefault(index, 0) < copyCount;
    }
  }

  private FileNameEvidence() {}

  /**
   * Throws {@code INVALID_INPUT} unless {@code definition} shows that its user means these {@code
   * paths}. A path occurs once for each worker that has it.
   *
   * @param unfilteredPaths {@code paths}, and those that the filter on partitions omits
   */
  public static void checkNames(
      SnapshotDefinition definition, Collection<String> paths, Collection<String> unfilteredPaths) {
    Set<String> distinctPaths = new TreeSet<>(paths);
    Set<String> lastSegments =
        definition.patterns().stream().map(FileNameEvidence::getName).collect(Collectors.toSet());
    boolean hasCount = definition.expectedShardCount() > 0;
    if (!hasCount) {
      boolean isDistinct = definition.equalFiles() == SnapshotDefinition.EqualFiles.DISTINCT;
      checkNumberedSets(
          lastSegments,
          isDistinct ? paths : distinctPaths,
          isDistinct ? unfilteredPaths : Set.copyOf(unfilteredPaths));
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
  private static void checkNumberedSets(
      Set<String> lastSegments, Collection<String> paths, Collection<String> unfilteredPaths) {
    Map<NumberedSet, List<NumberedName>> namesBySet = groupNumberedNames(paths);
    if (namesBySet.isEmpty()) {
      return;
    }
    Map<NumberedSet, List<NumberedName>> unfilteredNamesBySet = groupNumberedNames(unfilteredPaths);
    List<SegmentGlob> globs = listNameGlobs(lastSegments, paths);
    namesBySet.forEach((set, names) -> {
      String missingName = findMissingName(set, names, globs);
      List<NumberedName> unfilteredNames = unfilteredNamesBySet.getOrDefault(set, names);
      // Without a repeated index, the omitted partitions may have the rest of the same set.
      if (missingName != null
          && unfilteredNames.stream().map(NumberedName::index).distinct().count()
              == unfilteredNames.size()) {
        missingName = findMissingName(set, unfilteredNames, globs);
      }
      if (missingName != null) {
        throw InputErrors.createInvalidInput(
            missingName,
            "the file is missing, although the names of the others state %d files; restore it, or pass each file's path or --expect-shards to read the others"
                .formatted(set.size()));
      }
    });
  }

  private static Map<NumberedSet, List<NumberedName>> groupNumberedNames(Collection<String> paths) {
    Map<NumberedSet, List<NumberedName>> namesBySet = new LinkedHashMap<>();
    for (String path : paths) {
      Matcher name = NUMBERED_NAME.matcher(getName(path));
      if (name.matches()) {
        namesBySet
            .computeIfAbsent(
                new NumberedSet(name.group(1), name.group(3), Integer.parseInt(name.group(4))),
                _ -> new ArrayList<>())
            .add(
                new NumberedName(
                    Integer.parseInt(name.group(2)), name.group(2).length(), name.group(5)));
      }
    }
    return namesBySet;
  }

  /**
   * A suffix may name one of several sets, or one file, as a hash does. So an index is missing only
   * if both readings lack it.
   */
  private static @Nullable String findMissingName(
      NumberedSet set, List<NumberedName> names, List<SegmentGlob> globs) {
    IndexCounts all = new IndexCounts(names, set.size(), /* defaultFirstIndex= */ 0);
    int digitCount = names.stream().mapToInt(NumberedName::digitCount).min().orElseThrow();
    String sizeDigits = set.sizeText().substring("-of-".length());
    boolean isDate =
        YEAR_OR_MONTH.matcher(sizeDigits).matches()
            && digitCount < sizeDigits.length()
            && all.counts.lastKey() <= MAX_DAY_OF_YEAR;
    if (isDate || all.counts.lastKey() > set.size()) {
      return null;
    }
    Map<String, IndexCounts> countsBySuffix = new TreeMap<>();
    names.stream()
        .collect(Collectors.groupingBy(NumberedName::suffix))
        .forEach((suffix, group) ->
            countsBySuffix.put(suffix, new IndexCounts(group, set.size(), all.firstIndex)));
    // Sets that count from 0 and from 1 are not one set, and would fill each other's gaps.
    boolean hasSeveralSets =
        countsBySuffix.size() < names.size()
            && all.firstIndex == 0
            && all.counts.lastKey() == set.size();
    // Bounds the work for names that state a large size.
    int endIndex = Math.min(set.size() + 1, all.firstIndex + all.counts.size() + 100);
    for (int index = all.firstIndex; index < endIndex; index++) {
      if (!hasSeveralSets && !all.isMissing(index)) {
        continue;
      }
      String stem =
          set.prefix()
              + String.format(Locale.ROOT, "%0" + digitCount + "d", index)
              + set.sizeText();
      for (Map.Entry<String, IndexCounts> entry : countsBySuffix.entrySet()) {
        String name = stem + entry.getKey();
        if (entry.getValue().isMissing(index)
            && globs.stream().anyMatch(glob -> glob.matchesPath(List.of(name)))) {
          return countsBySuffix.size() == 1 ? name : stem + "*";
        }
      }
    }
    return null;
  }

  /**
   * Returns what a file's name must match. A pattern that matches no file's name is a directory.
   */
  private static List<SegmentGlob> listNameGlobs(
      Set<String> lastSegments, Collection<String> paths) {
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
