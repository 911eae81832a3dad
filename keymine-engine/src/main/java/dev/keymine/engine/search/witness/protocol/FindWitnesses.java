package dev.keymine.engine.search.witness.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks a worker for a maximal witness against each query, among the first rows of its own shards.
 * The absence of a witness proves nothing.
 *
 * @param columns the bits on which two rows of the table may agree
 * @param columnIndexes the table index of each member of {@code columns}, in ascending bit order
 * @param codeBits the width of the codes of each of {@code columnIndexes}
 * @param maxRowCount the most rows to read; a small memory pool lowers it
 */
public record FindWitnesses(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    ColumnSet columns,
    int[] columnIndexes,
    int[] codeBits,
    boolean nullsDistinct,
    int maxRowCount,
    List<Query> queries)
    implements Request<FindWitnesses.Reply> {
  /**
   * The candidate {@code lhs -> rhsBit}.
   *
   * @param allowed a superset of {@code lhs}: the columns on which a witness may agree
   */
  public record Query(ColumnSet lhs, int rhsBit, ColumnSet allowed) {}

  /**
   * {@code agreeSets[i]} is the agree set of two rows that violate query {@code queryIndexes[i]}.
   *
   * @param workCount what the request has cost, in the unit of the regions' work
   */
  public record Reply(int[] queryIndexes, List<ColumnSet> agreeSets, long workCount) {}
}
