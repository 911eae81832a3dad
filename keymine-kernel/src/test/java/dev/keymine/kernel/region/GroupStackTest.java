package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.kernel.region.GroupStack.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rows that a thread takes over from another fit its part of the round's reservation. */
class GroupStackTest {
  private static final int GROUP_SIZE = 100;
  private static final int ROW_COUNT = 10_000;
  private static final int MAX_SHARED_ROW_COUNT = 500;

  @Test
  @SuppressWarnings("NullAway") // A move reads neither the node nor the constants of a group.
  void limitsTheRowsOfAllMovedGroupsTogether() {
    GroupStack stack = new GroupStack(0, IntStream.range(0, ROW_COUNT).toArray());
    for (int start = 0; start < ROW_COUNT; start += GROUP_SIZE) {
      stack.push(new Group(null, 0, 1, start, start + GROUP_SIZE, null, 0, 0, 0));
    }

    GroupStack other = Objects.requireNonNull(stack.splitOffHalf(1, MAX_SHARED_ROW_COUNT));

    List<Integer> rows = drainRows(other);
    assertThat(rows.size()).isEqualTo(MAX_SHARED_ROW_COUNT);
    rows.addAll(drainRows(stack));
    assertThat(rows.stream().sorted()).isEqualTo(IntStream.range(0, ROW_COUNT).boxed().toList());
  }

  private static List<Integer> drainRows(GroupStack stack) {
    List<Integer> rows = new ArrayList<>();
    while (!stack.isEmpty()) {
      Group group = stack.pop();
      for (int i = group.start(); i < group.end(); i++) {
        rows.add(stack.rows[i]);
      }
    }
    return rows;
  }
}
