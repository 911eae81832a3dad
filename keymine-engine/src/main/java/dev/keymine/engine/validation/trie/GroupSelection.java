package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.Groups;
import java.util.Arrays;

/** The groups of a partition that are to be refined, each with the columns constant in it. */
final class GroupSelection {
  final Groups groups;
  private final int setWordCount;
  private int[] groupIndexes = {};
  private long[] commonSets = {};
  private int count;

  GroupSelection(Groups groups, int setWordCount) {
    this.groups = groups;
    this.setWordCount = setWordCount;
  }

  void add(int groupIndex, long[] commonSet) {
    if (count == groupIndexes.length) {
      groupIndexes = Arrays.copyOf(groupIndexes, 2 * count + 16);
      commonSets = Arrays.copyOf(commonSets, groupIndexes.length * setWordCount);
    }
    for (int w = 0; w < setWordCount; w++) {
      commonSets[count * setWordCount + w] = commonSet[w];
    }
    groupIndexes[count++] = groupIndex;
  }

  int getCount() {
    return count;
  }

  int getGroupIndex(int position) {
    return groupIndexes[position];
  }

  /** Returns whether all of {@code columns} are constant in the group at {@code position}. */
  boolean areConstant(int position, long[] columns) {
    long varying = columns[0] & ~commonSets[position * setWordCount];
    for (int w = 1; w < setWordCount; w++) {
      varying |= columns[w] & ~commonSets[position * setWordCount + w];
    }
    return varying == 0;
  }

  boolean isConstant(int position, int column) {
    return (commonSets[position * setWordCount + (column >>> 6)] >>> column & 1) != 0;
  }
}
