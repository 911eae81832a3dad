package dev.keymine.engine.search.region.worker;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.MeasureGroups;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers {@link MeasureGroups} on a shard holder. It keeps no state. */
public record GroupMeasurer(WorkerContext context, ShuffleOperators shuffles) {
  public void registerHandlers(RequestRouter router) {
    router.register(MeasureGroups.class, this::measureGroups);
  }

  private MeasureGroups.Reply measureGroups(MeasureGroups request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    Map<Long, long[]> codesByKey = new HashMap<>();
    context
        .getCompute(request.tag())
        .runAll(
            chunks.size(),
            i -> {
              Map<Long, long[]> groups = measureChunk(request, chunks.get(i));
              synchronized (codesByKey) {
                groups.forEach((key, codes) -> MeasureGroups.addGroup(codesByKey, key, codes));
              }
            });
    return new MeasureGroups.Reply(codesByKey, Chunk.countRows(chunks));
  }

  private static Map<Long, long[]> measureChunk(MeasureGroups request, Chunk chunk) {
    RowSelection rows = new RowSelection(List.of(chunk));
    rows.selectAll(chunk);
    request.scope().forEach(rows::apply);
    rows.computeKeys(request.key(), /* dropNulls= */ false);
    long[] keys = rows.getKeys();
    Map<Long, Integer> groupsByKey = new HashMap<>();
    List<Integer> firstRows = new ArrayList<>();
    int[] groups = new int[rows.getRowCount()];
    int rowCount = 0;
    // One group beyond the limit shows that the reply is incomplete.
    for (;
        rowCount < groups.length && firstRows.size() <= MeasureGroups.MAX_GROUP_COUNT;
        rowCount++) {
      groups[rowCount] = groupsByKey.computeIfAbsent(keys[rowCount], _ -> firstRows.size());
      if (groups[rowCount] == firstRows.size()) {
        firstRows.add(rowCount);
      }
    }

    long[][] codesByGroup = new long[firstRows.size()][request.columnIndexes().length];
    long[] groupCodes = new long[firstRows.size()];
    for (int field = 0; field < request.columnIndexes().length && rowCount > 0; field++) {
      long[] codes = rows.readColumn(request.columnIndexes()[field]);
      Arrays.setAll(groupCodes, group -> codes[firstRows.get(group)]);
      for (int row = 0; row < rowCount; row++) {
        if (groupCodes[groups[row]] != codes[row]) {
          groupCodes[groups[row]] = MeasureGroups.VARYING;
        }
      }
      for (int group = 0; group < groupCodes.length; group++) {
        codesByGroup[group][field] = groupCodes[group];
      }
    }
    Map<Long, long[]> codesByKey = new HashMap<>();
    groupsByKey.forEach((key, group) -> codesByKey.put(key, codesByGroup[group]));
    return codesByKey;
  }
}
