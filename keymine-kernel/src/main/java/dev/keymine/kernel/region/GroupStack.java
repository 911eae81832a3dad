package dev.keymine.kernel.region;

import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The groups of one partition that are left to split. A row is the offset of its record. */
final class GroupStack {
  /** For the vectors of a kernel, and for the rows that a split discards. */
  private static final int PADDING_ROW_COUNT = 2 * SearchKernel.BLOCK_WORD_COUNT;

  final int partition;

  /** The rows of the groups, whose ranges ascend with their positions in the stack. */
  int[] rows;

  private final List<Group> groups = new ArrayList<>();

  /** The records of the groups that start at {@link #copyStart} or later. */
  private @Nullable RecordArray copy;

  private int copyStart = Integer.MAX_VALUE;

  /**
   * The rows from {@code start} to {@code end}, which are to be split by the branches of {@code
   * node} from {@code branchIndex} to {@code endBranchIndex}.
   *
   * @param constants some of the columns on which all rows agree
   * @param shift the codes of the first of those branches are equal below this bit
   * @param newEnd the rows below this offset are new, and their pairs are still to be listed
   * @param partnerCount if not 0, all rows but this many first ones agree on the right-hand sides
   */
  record Group(
      PlanNode node,
      int branchIndex,
      int endBranchIndex,
      int start,
      int end,
      ColumnSet constants,
      int shift,
      int newEnd,
      int partnerCount) {
    int getSize() {
      return end - start;
    }

    Branch getBranch() {
      return node.plan.branches().get(branchIndex);
    }

    Group selectBranches(int from, int to) {
      return new Group(node, from, to, start, end, constants, 0, newEnd, partnerCount);
    }

    /** Returns the branches from {@code from} on, for which the new pairs have been listed. */
    Group selectOldPairs(int from) {
      return new Group(node, from, endBranchIndex, start, end, constants, 0, 0, 0);
    }

    /** Returns some of the rows, copied to another range, for only the first branch. */
    Group createPiece(int from, int to, int equalBits) {
      return new Group(
          node, branchIndex, branchIndex + 1, from, to, constants, equalBits, newEnd, 0);
    }

    /**
     * Returns the rows from {@code from} to {@code to}, which start with {@code count} partners.
     */
    Group selectRows(int from, int to, int count) {
      return new Group(
          node, branchIndex, endBranchIndex, from, to, constants, shift, newEnd, count);
    }

    private Group moveRows(int from, int movedNewEnd) {
      return new Group(
          node,
          branchIndex,
          endBranchIndex,
          from,
          from + getSize(),
          constants,
          shift,
          movedNewEnd,
          partnerCount);
    }

    private long estimateWork() {
      return (long) getSize() * (endBranchIndex - branchIndex);
    }
  }

  GroupStack(int partition, int[] rows) {
    this.partition = partition;
    this.rows = rows;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  void push(Group group) {
    groups.add(group);
  }

  Group pop() {
    Group group = groups.removeLast();
    if (group.start < copyStart) {
      copy = null;
      copyStart = Integer.MAX_VALUE;
    }
    return group;
  }

  /** Returns the copy that has the rows of the last popped group, if it has left its partition. */
  @Nullable RecordArray getCopy() {
    return copy;
  }

  /**
   * Returns the last popped {@code group} with the rows behind it, which are in {@code records}.
   */
  Group startCopy(RecordArray records, Group group, int newEnd) {
    copy = records;
    copyStart = group.end;
    return group.moveRows(copyStart, newEnd);
  }

  /** Copies the new rows of {@code group} to {@code target} until it is full, and counts them. */
  int copyNewRows(Group group, int[] target) {
    int count = 0;
    for (int i = group.start; i < group.end; i++) {
      if (rows[i] < group.newEnd && count < target.length) {
        target[count++] = rows[i];
      }
    }
    return count;
  }

  /** Returns {@link #rows}, with room for a second copy of {@code group} and padding behind it. */
  int[] reserveCopy(Group group) {
    int end = group.end + group.getSize() + PADDING_ROW_COUNT;
    if (end > rows.length) {
      rows = Arrays.copyOf(rows, end + end / 4);
    }
    return rows;
  }

  /**
   * Moves about half of the work to a new stack, unless that has fewer than {@code minRowCount}
   * rows. A move copies the rows, so it takes at most {@code maxGroupSize} of them in all. A larger
   * group stays, with those below it.
   */
  @Nullable GroupStack splitOffHalf(int minRowCount, long maxGroupSize) {
    int firstIndex = groups.size();
    while (firstIndex > 0 && groups.get(firstIndex - 1).getSize() <= maxGroupSize) {
      firstIndex--;
    }
    return moveHalf(groups.subList(firstIndex, groups.size()), minRowCount, maxGroupSize);
  }

  private @Nullable GroupStack moveHalf(List<Group> movable, int minRowCount, long maxRowCount) {
    long remainingWork = 0;
    for (Group group : movable) {
      remainingWork += group.estimateWork();
    }
    remainingWork /= 2;
    if (remainingWork < minRowCount) {
      return null;
    }
    GroupStack other = new GroupStack(partition, new int[0]);
    int movedCount = 0;
    long copiedRowCount = 0;
    while (remainingWork > 0) {
      Group group = movable.get(movedCount);
      copiedRowCount += group.getSize();
      if (copiedRowCount > maxRowCount) {
        break;
      }
      int middle = (group.branchIndex + group.endBranchIndex) / 2;
      if (group.estimateWork() > remainingWork && middle > group.branchIndex) {
        movable.set(movedCount, group.selectBranches(group.branchIndex, middle));
        other.pushCopy(group.selectBranches(middle, group.endBranchIndex), this);
        break;
      }
      if (movedCount == movable.size() - 1) {
        break;
      }
      other.pushCopy(group, this);
      remainingWork -= group.estimateWork();
      movedCount++;
    }
    movable.subList(0, movedCount).clear();
    return other.isEmpty() ? null : other;
  }

  private void pushCopy(Group group, GroupStack source) {
    Group moved = group.moveRows(isEmpty() ? 0 : groups.getLast().end, group.newEnd);
    if (copy == null && group.start >= source.copyStart) {
      copy = source.copy;
      copyStart = moved.start;
      Objects.requireNonNull(copy).shared = true;
    }
    System.arraycopy(source.rows, group.start, reserveCopy(moved), moved.start, group.getSize());
    push(moved);
  }
}
