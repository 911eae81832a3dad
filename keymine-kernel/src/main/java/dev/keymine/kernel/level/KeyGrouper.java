package dev.keymine.kernel.level;

import dev.keymine.common.Hashes;
import java.util.Arrays;

/** Groups rows by exact keys, most of which occur once. Reusable. */
final class KeyGrouper {
  static final int MAX_CAPACITY = Character.MAX_VALUE;
  static final int BYTES_PER_ROW = 64;

  /** With at least 8 slots for each row, a new key rarely costs a mispredicted branch. */
  private static final int SPARE_SLOT_BITS = 3;

  /** The caller writes the key of each row here. */
  final long[] keys;

  /** One more than the index of a <em>leader</em>, the first row with its key; or 0. */
  private final char[] slots;

  /** For each other row, its leader in the high half and its own index in the low half. */
  private final int[] followers;

  /** The leaders with a follower. */
  private final char[] groupLeaders;

  /** By leader, its followers and then their write position. All are 0 between calls. */
  private final int[] counts;

  KeyGrouper(int capacity) {
    keys = new long[capacity];
    slots = new char[1 << countSlotBits(capacity)];
    followers = new int[capacity];
    groupLeaders = new char[capacity];
    counts = new int[capacity];
  }

  private static int countSlotBits(int rowCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(rowCount) + SPARE_SLOT_BITS;
  }

  /** Returns the groups of the first {@code count} of {@code rows}, without single rows. */
  RowGroups groupRows(int[] rows, int count) {
    int followerCount = findFollowers(count);
    return gatherGroups(rows, followerCount, countFollowers(followerCount));
  }

  private int findFollowers(int count) {
    int shift = Long.SIZE - countSlotBits(count);
    int mask = (int) (-1L >>> shift);
    Arrays.fill(slots, 0, mask + 1, (char) 0);
    int followerCount = 0;
    for (int row = 0; row < count; row++) {
      long key = keys[row];
      int slot = (int) ((key * Hashes.MULTIPLIER) >>> shift);
      int entry = slots[slot];
      while (entry != 0 && keys[entry - 1] != key) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      if (entry == 0) {
        slots[slot] = (char) (row + 1);
      } else {
        followers[followerCount++] = (entry - 1) << Character.SIZE | row;
      }
    }
    return followerCount;
  }

  /** Returns the number of groups. */
  private int countFollowers(int followerCount) {
    int groupCount = 0;
    for (int i = 0; i < followerCount; i++) {
      int leader = followers[i] >>> Character.SIZE;
      if (counts[leader]++ == 0) {
        groupLeaders[groupCount++] = (char) leader;
      }
    }
    return groupCount;
  }

  private RowGroups gatherGroups(int[] rows, int followerCount, int groupCount) {
    int[] grouped = new int[groupCount + followerCount];
    int[] bounds = new int[groupCount + 1];
    int position = 0;
    for (int group = 0; group < groupCount; group++) {
      char leader = groupLeaders[group];
      int count = counts[leader];
      grouped[position++] = rows[leader];
      counts[leader] = position;
      position += count;
      bounds[group + 1] = position;
    }
    for (int i = 0; i < followerCount; i++) {
      grouped[counts[followers[i] >>> Character.SIZE]++] = rows[(char) followers[i]];
    }
    for (int group = 0; group < groupCount; group++) {
      counts[groupLeaders[group]] = 0;
    }
    return new RowGroups(grouped, bounds);
  }
}
