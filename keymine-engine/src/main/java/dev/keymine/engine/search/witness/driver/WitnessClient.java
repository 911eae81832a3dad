package dev.keymine.engine.search.witness.driver;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.List;

/** Asks all shard holders for maximal witnesses, and adds them to the cover. */
final class WitnessClient {
  private final JobContext job;
  private final EncodedTable table;
  private final StageRunner stages;
  private final SearchState state;

  /** The bits on which two rows may agree. */
  final ColumnSet columns;

  WitnessClient(JobContext job, EncodedTable table, StageRunner stages, SearchState state) {
    this.job = job;
    this.table = table;
    this.stages = stages;
    this.state = state;
    columns = state.universe.without(ItemBlock.KEY_BIT).minus(state.space.uniqueColumns());
  }

  /** Runs {@code queries} on at most {@code maxRowCount} rows of each worker. */
  List<FindWitnesses.Reply> runQueries(List<FindWitnesses.Query> queries, int maxRowCount) {
    int[] columnIndexes = state.space.getRepresentatives(columns, table.getEncoding());
    List<FindWitnesses.Reply> replies =
        job.statistics.measureTime(
            "witness_microseconds",
            () ->
                stages.queryTable(shardIndexes ->
                    new FindWitnesses(
                        job.tag,
                        table.getDataId(),
                        shardIndexes,
                        columns,
                        columnIndexes,
                        table.getCodeBits(columnIndexes),
                        job.options.nullsDistinct(),
                        Math.min(maxRowCount, job.config.witnessRowCount()),
                        queries)));
    job.statistics.addCount("witness_queries", queries.size());
    SetList agreeSets = new SetList(columns.words().length);
    for (FindWitnesses.Reply reply : replies) {
      reply.agreeSets().forEach(agreeSet -> agreeSets.add(agreeSet.words()));
    }
    state.addAgreeSets(agreeSets.toArrays());
    return replies;
  }
}
