package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Cuts a partition that is larger than a chunk into chunks, by radix-sorting one array of row
 * offsets in place. The children of a group use the group's range in turn, and all threads share
 * each pass over it. Memory is therefore {@link #BYTES_PER_ROW} at any depth and thread count.
 *
 * <p>Tasks must not wait, so each step takes the continuation that runs when it has ended.
 */
public final class GroupSplitter {
  public static final int BYTES_PER_ROW = 2 * Integer.BYTES + 1;

  private static final int BUCKET_COUNT = 1 << Byte.SIZE;
  private static final int CHUNKS_PER_SLICE = 8;

  private final ValidationRound round;
  private final RowComparator comparator;
  private final ValidationLimits limits;
  private final int partition;
  private final long[] records;
  private final int[] rows;
  private final int[] sortedRows;
  private final byte[] digits;

  /** Positions in {@link #rows}, whose codes are equal outside {@code unknownColumns}. */
  private record Range(int start, int end, ColumnSet unknownColumns) {
    int getLength() {
      return end - start;
    }
  }

  private interface SliceTask {
    void processSlice(int sliceIndex, Range slice);
  }

  GroupSplitter(ValidationRound round, int partition, long[] records, int rowCount) {
    this.round = round;
    this.partition = partition;
    this.records = records;
    comparator = round.comparator;
    limits = round.limits;
    rows = Groups.createSingle(rowCount, comparator.getWordCount()).rows;
    sortedRows = new int[rowCount];
    digits = new byte[rowCount];
  }

  void validatePartition(Workspace workspace, SplitNode root) {
    validateRange(
        workspace, root, new Range(0, rows.length, round.task.sentColumns()), 0, () -> {});
  }

  /**
   * Validates rows that agree on the path of the node's parent, and on the lowest {@code
   * equalBitCount} bits of its column. That count is 0 only for a root.
   */
  private void validateRange(
      Workspace workspace, SplitNode node, Range range, int equalBitCount, Runnable continuation) {
    if (range.getLength() <= limits.getMaxChunkRowCount()) {
      Groups chunk = Groups.createSingle(Arrays.copyOfRange(rows, range.start, range.end));
      continuation.run();
      node.validateChunk(workspace, records, chunk);
      return;
    }
    long[][] sliceSets = new long[countSlices(range)][round.task.candidates().wordCount()];
    processSlices(
        range,
        (index, slice) ->
            comparator.computeCommonSet(
                records,
                rows,
                Math.max(range.start, slice.start - 1),
                slice.end,
                range.unknownColumns.words(),
                sliceSets[index]),
        () -> {
          ColumnSet common = new ColumnSet(sliceSets[0]);
          for (long[] sliceSet : sliceSets) {
            common = common.intersect(new ColumnSet(sliceSet));
          }
          if (equalBitCount == 0 || common.contains(node.getColumn())) {
            validateGroup(
                node,
                new Range(range.start, range.end, range.unknownColumns.minus(common)),
                common,
                continuation);
          } else {
            splitRange(node, range, equalBitCount, continuation);
          }
        });
  }

  /** Validates a large group whose rows agree on {@code common}, which contains the path. */
  private void validateGroup(SplitNode node, Range group, ColumnSet common, Runnable continuation) {
    List<SplitNode> children =
        node.listChildren(
            new RowSource(records, group.getLength(), i -> rows[group.start + i]), common.words());
    if (node.refutesOwn(common.words())) {
      round.markUnfinished(partition);
      processSlices(
          group,
          (_, slice) ->
              round.sampleViolations(
                  node::refutesOwn,
                  records,
                  rows,
                  Math.max(group.start, slice.start - 1),
                  slice.end),
          () -> validateChildren(children, group, common, continuation));
    } else {
      validateChildren(children, group, common, continuation);
    }
  }

  private void validateChildren(
      List<SplitNode> children, Range group, ColumnSet common, Runnable continuation) {
    if (children.isEmpty()) {
      continuation.run();
      return;
    }
    SplitNode child = children.getFirst();
    List<SplitNode> siblings = children.subList(1, children.size());
    Runnable next =
        () -> round.fork(partition, _ -> validateChildren(siblings, group, common, continuation));
    if (common.contains(child.getColumn())) {
      validateGroup(child, group, common, next);
    } else {
      splitRange(child, group, 0, next);
    }
  }

  /** Sorts {@code range} by the next byte of the node's column, and validates the buckets. */
  private void splitRange(SplitNode node, Range range, int equalBitCount, Runnable continuation) {
    if (equalBitCount >= comparator.getCodeBits(node.getColumn())) {
      // Equal codes that do not agree are NULLs that equal nothing.
      continuation.run();
      return;
    }
    int[][] positions = new int[countSlices(range)][BUCKET_COUNT];
    processSlices(
        range,
        (index, slice) -> countDigits(node.getColumn(), equalBitCount, slice, positions[index]),
        () -> {
          boolean lastByte = equalBitCount + Byte.SIZE >= comparator.getCodeBits(node.getColumn());
          List<Range> parts =
              assignPositions(
                  range,
                  positions,
                  lastByte ? range.unknownColumns.without(node.getColumn()) : range.unknownColumns);
          processSlices(
              range,
              (index, slice) -> scatterRows(slice, positions[index]),
              () -> {
                System.arraycopy(sortedRows, range.start, rows, range.start, range.getLength());
                forkParts(node, parts, equalBitCount + Byte.SIZE, continuation);
              });
        });
  }

  private void countDigits(int column, int shift, Range slice, int[] counts) {
    comparator.readDigits(records, rows, slice.start, slice.end, column, shift, digits);
    for (int i = slice.start; i < slice.end; i++) {
      counts[digits[i] & 0xFF]++;
    }
  }

  /**
   * Turns the counts by slice and bucket into start positions. Returns the buckets, with small
   * neighbours merged into chunks.
   */
  private List<Range> assignPositions(Range range, int[][] positions, ColumnSet unknownColumns) {
    List<Range> parts = new ArrayList<>();
    int partStart = range.start;
    int position = range.start;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      int bucketStart = position;
      for (int[] slicePositions : positions) {
        int count = slicePositions[bucket];
        slicePositions[bucket] = position;
        position += count;
      }
      if (position - partStart > limits.getMaxChunkRowCount() / 2 && bucketStart > partStart) {
        parts.add(new Range(partStart, bucketStart, unknownColumns));
        partStart = bucketStart;
      }
    }
    parts.add(new Range(partStart, range.end, unknownColumns));
    return parts;
  }

  private void scatterRows(Range slice, int[] positions) {
    for (int i = slice.start; i < slice.end; i++) {
      sortedRows[positions[digits[i] & 0xFF]++] = rows[i];
    }
  }

  private void forkParts(
      SplitNode node, List<Range> parts, int equalBitCount, Runnable continuation) {
    Runnable countDown = createCountdown(parts.size(), continuation);
    for (Range part : parts) {
      round.fork(
          partition, workspace -> validateRange(workspace, node, part, equalBitCount, countDown));
    }
  }

  private int countSlices(Range range) {
    return Math.ceilDiv(range.getLength(), CHUNKS_PER_SLICE * round.task.limits().chunkRowCount());
  }

  private void processSlices(Range range, SliceTask task, Runnable continuation) {
    int sliceCount = countSlices(range);
    if (sliceCount == 1) {
      task.processSlice(0, range);
      continuation.run();
      return;
    }
    long length = range.getLength();
    Runnable countDown = createCountdown(sliceCount, continuation);
    for (int i = 0; i < sliceCount; i++) {
      int index = i;
      Range slice =
          new Range(
              range.start + (int) (length * i / sliceCount),
              range.start + (int) (length * (i + 1) / sliceCount),
              range.unknownColumns);
      round.fork(
          partition,
          _ -> {
            task.processSlice(index, slice);
            countDown.run();
          });
    }
  }

  /** Returns an action whose call number {@code count} runs {@code continuation}. */
  private static Runnable createCountdown(int count, Runnable continuation) {
    AtomicInteger remainingCount = new AtomicInteger(count);
    return () -> {
      if (remainingCount.decrementAndGet() == 0) {
        continuation.run();
      }
    };
  }
}
