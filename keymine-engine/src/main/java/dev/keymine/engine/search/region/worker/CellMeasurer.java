package dev.keymine.engine.search.region.worker;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.MeasureCell;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.RequestRouter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/** Answers {@link MeasureCell} on a holder. It keeps no state. */
public record CellMeasurer(WorkerContext context, ShuffleOperators shuffles) {
  public void registerHandlers(RequestRouter router) {
    router.register(MeasureCell.class, this::measureCell);
  }

  private MeasureCell.Reply measureCell(MeasureCell request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    List<long[]> examples = new CopyOnWriteArrayList<>();
    LongAdder selectedRowCount = new LongAdder();
    context
        .getCompute(request.tag())
        .runAll(
            chunks.size(),
            i -> {
              RowSelection rows = new RowSelection(List.of(chunks.get(i)));
              rows.selectAll(chunks.get(i));
              request.scope().forEach(rows::apply);
              selectedRowCount.add(rows.getRowCount());
              long[][] candidates = readCandidates(rows, request.columnIndexes(), examples);
              synchronized (examples) {
                Arrays.stream(candidates).forEach(row -> MeasureCell.offerExample(examples, row));
              }
            });
    return new MeasureCell.Reply(
        List.copyOf(examples), selectedRowCount.sum(), Chunk.countRows(chunks));
  }

  /** Returns examples of {@code rows} for the columns in which {@code examples} do not vary yet. */
  private static long[][] readCandidates(
      RowSelection rows, int[] columnIndexes, List<long[]> examples) {
    int rowCount = rows.getRowCount();
    boolean[] dropped = rows.getDropped();
    Arrays.fill(dropped, Math.min(2, rowCount), rowCount, true);
    for (int field = 0; field < columnIndexes.length && rowCount > 2; field++) {
      if (MeasureCell.isConstant(examples, field)) {
        long[] codes = rows.readColumn(columnIndexes[field]);
        int row = 1;
        while (row < rowCount && codes[row] == codes[0]) {
          row++;
        }
        dropped[row % rowCount] = false;
      }
    }
    rows.removeDropped();
    long[][] candidates = new long[rows.getRowCount()][columnIndexes.length];
    for (int field = 0; field < columnIndexes.length && candidates.length > 0; field++) {
      long[] codes = rows.readColumn(columnIndexes[field]);
      for (int row = 0; row < candidates.length; row++) {
        candidates[row][field] = codes[row];
      }
    }
    return candidates;
  }
}
