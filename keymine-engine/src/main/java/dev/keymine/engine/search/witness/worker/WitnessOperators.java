package dev.keymine.engine.search.witness.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Memory;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@link FindWitnesses}. It keeps no state between requests. */
public final class WitnessOperators {
  private static final int MIN_PREFIX_ROW_COUNT = 2048;
  private static final int PREFIX_GROWTH_BITS = 3;

  private final WorkerContext context;
  private final ShuffleOperators shuffles;

  public WitnessOperators(WorkerContext context, ShuffleOperators shuffles) {
    this.context = context;
    this.shuffles = shuffles;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(FindWitnesses.class, this::findWitnesses);
  }

  private FindWitnesses.Reply findWitnesses(FindWitnesses request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    Compute compute = context.getCompute(request.tag());
    Memory memory = context.getMemory(request.tag());
    long bytesPerRow =
        LocalRows.getBytesPerRow(request)
            + (long) WitnessFinder.BYTES_PER_ROW
                * Math.min(compute.getThreadCount(), request.queries().size());
    long rowCapacity =
        (long) ((double) MemoryBudget.of(memory).getBytes(Use.WITNESS_ROWS) / bytesPerRow);
    int rowCount =
        (int) Math.min(Math.min(request.maxRowCount(), rowCapacity), Chunk.countRows(chunks));
    WitnessFinder.@Nullable Witness[] witnesses =
        new WitnessFinder.Witness[request.queries().size()];
    // Most queries are settled by a short prefix of the rows.
    int shift = 0;
    long workCount = 0;
    while (rowCount >> (shift + PREFIX_GROWTH_BITS) >= MIN_PREFIX_ROW_COUNT) {
      shift += PREFIX_GROWTH_BITS;
    }
    for (; shift >= 0 && listOpenQueries(witnesses).length > 0; shift -= PREFIX_GROWTH_BITS) {
      long bytes = (rowCount >> shift) * bytesPerRow;
      memory.reserve(bytes);
      try {
        LocalRows table = new LocalRows(request, chunks, rowCount >> shift, compute);
        runOpenQueries(request.queries(), witnesses, table, compute);
        workCount += table.getWorkCount();
      } finally {
        memory.release(bytes);
      }
    }
    return createReply(witnesses, workCount);
  }

  private static int[] listOpenQueries(WitnessFinder.@Nullable Witness[] witnesses) {
    IntStream.Builder indexes = IntStream.builder();
    for (int i = 0; i < witnesses.length; i++) {
      WitnessFinder.Witness witness = witnesses[i];
      if (witness == null || !witness.conclusive()) {
        indexes.add(i);
      }
    }
    return indexes.build().toArray();
  }

  private static void runOpenQueries(
      List<FindWitnesses.Query> queries,
      WitnessFinder.@Nullable Witness[] witnesses,
      LocalRows table,
      Compute compute) {
    int[] indexes = listOpenQueries(witnesses);
    compute.runWithStates(
        indexes.length,
        () -> new WitnessFinder(table),
        (finder, i) ->
            witnesses[indexes[i]] =
                finder.findWitness(queries.get(indexes[i]), witnesses[indexes[i]]));
  }

  private static FindWitnesses.Reply createReply(
      WitnessFinder.@Nullable Witness[] witnesses, long workCount) {
    IntStream.Builder queryIndexes = IntStream.builder();
    List<ColumnSet> agreeSets = new ArrayList<>();
    for (int i = 0; i < witnesses.length; i++) {
      WitnessFinder.Witness witness = witnesses[i];
      if (witness != null) {
        for (ColumnSet agreeSet : witness.closeSets()) {
          queryIndexes.add(i);
          agreeSets.add(agreeSet);
        }
      }
    }
    return new FindWitnesses.Reply(queryIndexes.build().toArray(), agreeSets, workCount);
  }
}
