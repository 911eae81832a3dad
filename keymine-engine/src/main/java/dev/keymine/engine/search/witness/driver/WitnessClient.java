package dev.keymine.engine.search.witness.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.List;

/** Asks all shard holders for maximal witnesses, and adds them to the cover. */
final class WitnessClient {
  private final ClusterSession session;
  private final SearchState state;

  /** The bits on which two rows may agree. */
  final ColumnSet columns;

  WitnessClient(ClusterSession session, SearchState state) {
    this.session = session;
    this.state = state;
    columns = state.universe.without(ItemBlock.KEY_BIT).minus(state.space.uniqueColumns());
  }

  /** Runs {@code queries} on at most {@code maxRowCount} rows of each worker. */
  List<FindWitnesses.Reply> runQueries(List<FindWitnesses.Query> queries, int maxRowCount) {
    int[] columnIndexes = state.space.getRepresentatives(columns, session.table.getEncoding());
    List<FindWitnesses.Reply> replies =
        session.statistics.measureTime(
            "witness_microseconds",
            () ->
                session.stages.queryTable(shardIndexes ->
                    new FindWitnesses(
                        session.tag,
                        session.table.getDataId(),
                        shardIndexes,
                        columns,
                        columnIndexes,
                        session.table.getCodeBits(columnIndexes),
                        session.options.nullsDistinct(),
                        Math.min(maxRowCount, session.config.witnessRowCount()),
                        queries)));
    session.statistics.addCount("witness_queries", queries.size());
    SetList agreeSets = new SetList(columns.words().length);
    for (FindWitnesses.Reply reply : replies) {
      reply.agreeSets().forEach(agreeSet -> agreeSets.add(agreeSet.words()));
    }
    state.addAgreeSets(agreeSets.toArrays());
    return replies;
  }
}
