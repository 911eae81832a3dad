package dev.keymine.engine.rule.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.rule.protocol.FindGroupRows;
import dev.keymine.engine.shuffle.worker.TupleIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Executes {@link FindGroupRows}. A hash finds a row's group, and their codes decide. */
final class GroupRowFinder {
  private final FindGroupRows request;
  private final FindGroupRows.Groups groups;
  private final Map<Integer, Integer> requestIndexByShard = new HashMap<>();

  private final TupleIndex groupIndex;

  // By group: the shard of its last returned row, and how many rows of that shard were returned.
  private final int[] lastShardIndexes;
  private final int[] shardRowCounts;

  GroupRowFinder(FindGroupRows request) {
    this.request = request;
    groups = request.groups();
    for (int shardIndex : request.shardIndexes()) {
      requestIndexByShard.put(shardIndex, requestIndexByShard.size());
    }
    // Most rows are in no group, and a sparse table rejects them at the first slot.
    int slotCount = Math.max(1 << 16, Integer.highestOneBit(groups.count()) * 4);
    groupIndex = new TupleIndex(groups.lhsCodes(), groups.count(), slotCount);
    lastShardIndexes = new int[groups.count()];
    shardRowCounts = new int[groups.count()];
  }

  /** Searches {@code chunks}, which are the request's shards, until the reply is full. */
  FindGroupRows.Reply findRows(List<Chunk> chunks, Compute compute) {
    long[] firstRowIndexes = Chunk.listFirstRows(chunks);
    int[] pending =
        IntStream.range(0, chunks.size())
            .filter(i ->
                firstRowIndexes[i] + chunks.get(i).getRowCount() > getStartRowIndex(chunks.get(i)))
            .toArray();
    LongStream.Builder found = LongStream.builder();
    int rowCount = 0;
    int stepSize = 2 * compute.getThreadCount();
    for (int start = 0; start < pending.length; start += stepSize) {
      int[] step = Arrays.copyOfRange(pending, start, Math.min(pending.length, start + stepSize));
      long[][] rowsByChunk = new long[step.length][];
      compute.runAll(
          step.length,
          i -> rowsByChunk[i] = searchChunk(chunks.get(step[i]), firstRowIndexes[step[i]]));
      for (long[] rows : rowsByChunk) {
        for (int offset = 0; offset < rows.length; offset += groups.getRowLength()) {
          if (rowCount == request.rowLimit()) {
            return createReply(found, findRequestIndex((int) rows[offset]), rows[offset + 1]);
          }
          if (admitRow((int) rows[offset], (int) rows[offset + 2])) {
            for (int field = 0; field < groups.getRowLength(); field++) {
              found.add(rows[offset + field]);
            }
            rowCount++;
          }
        }
      }
    }
    return createReply(found, request.shardIndexes().length - 1, FindGroupRows.END_OF_SHARD);
  }

  /** Returns a reply that ends before {@code nextRowIndex} of the shard at {@code requestIndex}. */
  private FindGroupRows.Reply createReply(
      LongStream.Builder rows, int requestIndex, long nextRowIndex) {
    long[] nextRowIndexes = request.startRowIndexes().clone();
    Arrays.fill(nextRowIndexes, 0, requestIndex, FindGroupRows.END_OF_SHARD);
    nextRowIndexes[requestIndex] = nextRowIndex;
    return new FindGroupRows.Reply(rows.build().toArray(), request.shardIndexes(), nextRowIndexes);
  }

  private boolean admitRow(int shardIndex, int group) {
    if (lastShardIndexes[group] != shardIndex) {
      lastShardIndexes[group] = shardIndex;
      shardRowCounts[group] = 0;
    }
    boolean admitted =
        shardRowCounts[group] < groups.shardRowLimit()
            || (groups.majorityCodes().length > 0 && !groups.hasMajority(group));
    shardRowCounts[group] += admitted ? 1 : 0;
    return admitted;
  }

  private long[] searchChunk(Chunk chunk, long firstRowIndex) {
    long[][] lhsCodes = readColumns(chunk, groups.item().lhs());
    long[][] rhsCodes = readColumns(chunk, groups.item().listRhsColumns());
    long[] rows = new long[groups.getRowLength()];
    int length = 0;
    int rowCount = chunk.getRowCount();
    for (int row = (int) Math.max(0, getStartRowIndex(chunk) - firstRowIndex);
        row < rowCount;
        row++) {
      int group = groupIndex.findTuple(lhsCodes, row);
      if (group >= 0) {
        rows = length < rows.length ? rows : Arrays.copyOf(rows, 2 * length);
        rows[length] = chunk.shardIndex();
        rows[length + 1] = firstRowIndex + row;
        rows[length + 2] = group;
        for (int i = 0; i < rhsCodes.length; i++) {
          rows[length + FindGroupRows.ROW_HEADER_LENGTH + i] = rhsCodes[i][row];
        }
        length +=
            groups.skipsMajority() && groups.isInMajority(rows, length) ? 0 : groups.getRowLength();
      }
    }
    return Arrays.copyOf(rows, length);
  }

  private static long[][] readColumns(Chunk chunk, int[] columnIndexes) {
    long[][] codes = new long[columnIndexes.length][chunk.getRowCount()];
    for (int i = 0; i < codes.length; i++) {
      chunk.shard().readCodes(chunk.chunkIndex(), columnIndexes[i], codes[i]);
    }
    return codes;
  }

  private long getStartRowIndex(Chunk chunk) {
    return request.startRowIndexes()[findRequestIndex(chunk.shardIndex())];
  }

  private int findRequestIndex(int shardIndex) {
    return Objects.requireNonNull(requestIndexByShard.get(shardIndex));
  }
}
