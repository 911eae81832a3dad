package dev.keymine.storage.file;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.nio.file.FileSystems;
import java.util.BitSet;
import java.util.regex.PatternSyntaxException;

/**
 * One path segment in the JDK's glob syntax. A match takes time proportional to the product of the
 * lengths of the glob and the name, where the JDK's regular expression backtracks exponentially.
 */
final class NameGlob {
  private final int[] glob;

  /** Throws {@code INVALID_ARGUMENT} if {@code segment} is malformed. */
  NameGlob(String segment) {
    if (segment.contains(GlobExpander.ANY_DIRECTORIES)
        && !segment.equals(GlobExpander.ANY_DIRECTORIES)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'**' must be a whole path segment, as in **/*.csv: " + segment);
    }
    try {
      // Checks the syntax, on which the methods below rely.
      var _ = FileSystems.getDefault().getPathMatcher("glob:" + segment);
    } catch (PatternSyntaxException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid glob '" + segment + "': " + e.getDescription(), e);
    }
    glob = segment.codePoints().toArray();
  }

  @SuppressWarnings("ThreadPriorityCheck")
  boolean matchesName(String name) {
    if (Thread.currentThread().isInterrupted()) {
      throw new KeymineException(ErrorCode.CANCELLED, "The listing was interrupted");
    }
    // A listing does not unmount a virtual thread, and heartbeats share its carriers.
    Thread.yield();
    int[] text = name.codePoints().toArray();
    // Bit n is set if the glob so far matches the first n code points of the name.
    BitSet ends = new BitSet();
    ends.set(0);
    BitSet groupStarts = null;
    BitSet groupEnds = new BitSet();
    for (int i = 0; i < glob.length && (groupStarts != null || !ends.isEmpty()); i++) {
      if (glob[i] == '{') {
        groupStarts = (BitSet) ends.clone();
        groupEnds = new BitSet();
      } else if (groupStarts != null && glob[i] == ',') {
        groupEnds.or(ends);
        ends = (BitSet) groupStarts.clone();
      } else if (groupStarts != null && glob[i] == '}') {
        ends.or(groupEnds);
        groupStarts = null;
      } else if (glob[i] == '*') {
        if (!ends.isEmpty()) {
          ends.set(ends.nextSetBit(0), text.length + 1);
        }
      } else {
        int lastIndex = findLastIndex(i);
        BitSet next = new BitSet();
        for (int n = ends.nextSetBit(0); n >= 0 && n < text.length; n = ends.nextSetBit(n + 1)) {
          next.set(n + 1, matchesCodePoint(i, lastIndex, text[n]));
        }
        ends = next;
        i = lastIndex;
      }
    }
    return ends.get(text.length);
  }

  /** Returns where the bracket expression, escape or single character at {@code index} ends. */
  private int findLastIndex(int index) {
    int lastIndex = glob[index] == '\\' ? index + 1 : index;
    while (glob[index] == '[' && glob[lastIndex] != ']') {
      lastIndex++;
    }
    return lastIndex;
  }

  private boolean matchesCodePoint(int index, int lastIndex, int codePoint) {
    if (glob[index] != '[') {
      return glob[index] == '?' || glob[lastIndex] == codePoint;
    }
    boolean negated = glob[index + 1] == '!';
    for (int i = index + (negated ? 2 : 1); i < lastIndex; i++) {
      int lowest = glob[i];
      if (glob[i + 1] == '-' && i + 2 < lastIndex) {
        i += 2;
      }
      if (codePoint >= lowest && codePoint <= glob[i]) {
        return !negated;
      }
    }
    return negated;
  }
}
