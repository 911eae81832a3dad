package dev.keymine.storage.file;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Matches paths that are already listed, with the results that {@link GlobExpander} would give. */
public final class SegmentGlob {
  private final List<String> segments;
  private final List<NameGlob> matchers = new ArrayList<>();

  /**
   * The listed paths that end with a segment's own text, which is then no pattern in that
   * directory.
   */
  private final Set<List<String>> literalPaths = new HashSet<>();

  public SegmentGlob(List<String> segments) {
    this.segments = segments;
    for (String segment : segments) {
      matchers.add(new NameGlob(segment));
    }
  }

  /** Notes that a file exists. Paths that matched before this call may no longer match. */
  public void addPath(List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      if (GlobExpander.hasWildcard(names.get(i)) && segments.contains(names.get(i))) {
        literalPaths.add(names.subList(0, i + 1));
      }
    }
  }

  /**
   * Returns whether the glob matches the file with these path segments, or a directory above it.
   */
  public boolean matchesPath(List<String> names) {
    return computeStates(names, /* matchesHidden= */ false).get(segments.size());
  }

  /**
   * Like {@link #matchesPath}, if wildcards also matched names such as {@code _a} and {@code .a}.
   */
  public boolean matchesHiddenPath(List<String> names) {
    return computeStates(names, /* matchesHidden= */ true).get(segments.size());
  }

  /** Returns whether {@link #matchesHiddenPath} can hold for {@code names} or a path below it. */
  public boolean matchesHiddenPrefix(List<String> names) {
    return !computeStates(names, /* matchesHidden= */ true).isEmpty();
  }

  /**
   * Returns whether a wildcard or a recursion selects entries of the directory {@code names}, or
   * has led to it. So it does for a partition, and for the parent of the last segment.
   */
  public boolean matchesDirectory(List<String> names) {
    boolean isPartition = !names.isEmpty() && names.getLast().contains("=");
    return computeStates(names, /* matchesHidden= */ false).stream()
        .anyMatch(index ->
            isPartition
                || index >= segments.size() - 1
                || segments.subList(0, index + 1).stream().anyMatch(GlobExpander::hasWildcard));
  }

  /** Bit i of the result is set if the first i segments can consume {@code names}. */
  private BitSet computeStates(List<String> names, boolean matchesHidden) {
    BitSet states = new BitSet();
    states.set(0);
    for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
      String name = names.get(nameIndex);
      boolean isHidden = !matchesHidden && GlobExpander.isMetadata(name);
      BitSet next = new BitSet();
      for (int i = states.nextSetBit(0); i >= 0; i = states.nextSetBit(i + 1)) {
        if (i == segments.size() || segments.get(i).equals(GlobExpander.ANY_DIRECTORIES)) {
          next.set(i, next.get(i) || !isHidden);
          states.set(Math.min(i + 1, segments.size()));
        } else if (matchesName(i, names.subList(0, nameIndex), name, isHidden)) {
          next.set(i + 1);
        }
      }
      states = next;
    }
    return states;
  }

  private boolean matchesName(
      int segmentIndex, List<String> directory, String name, boolean isHidden) {
    String segment = segments.get(segmentIndex);
    return segment.equals(name)
        || (matchers.get(segmentIndex).matchesName(name)
            && (!isHidden || GlobExpander.isMetadata(segment))
            && !literalPaths.contains(
                Stream.concat(directory.stream(), Stream.of(segment)).toList()));
  }
}
