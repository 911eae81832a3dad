package dev.keymine.storage.file;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Matches paths that are already listed, with the results that {@link GlobExpander} would give. */
public final class SegmentGlob {
  private final List<String> segments;
  private final List<NameGlob> matchers = new ArrayList<>();

  public SegmentGlob(List<String> segments) {
    this.segments = segments;
    for (String segment : segments) {
      matchers.add(new NameGlob(segment));
    }
  }

  /**
   * Returns whether the glob matches the file with these path segments, or a directory above it.
   */
  public boolean matchesPath(List<String> names) {
    // Bit i is set if the first i segments can have consumed the names so far.
    BitSet states = new BitSet();
    states.set(0);
    for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
      String name = names.get(nameIndex);
      BitSet next = new BitSet();
      for (int i = states.nextSetBit(0); i >= 0; i = states.nextSetBit(i + 1)) {
        if (i == segments.size() || segments.get(i).equals(GlobExpander.ANY_DIRECTORIES)) {
          next.set(i, next.get(i) || !GlobExpander.isMetadata(name));
          states.set(Math.min(i + 1, segments.size()));
        } else if (matchesName(i, name)) {
          next.set(i + 1);
        }
      }
      states = next;
    }
    return states.get(segments.size());
  }

  private boolean matchesName(int segmentIndex, String name) {
    String segment = segments.get(segmentIndex);
    return segment.equals(name)
        || (matchers.get(segmentIndex).matchesName(name)
            && (!GlobExpander.isMetadata(name) || GlobExpander.isMetadata(segment)));
  }
}
