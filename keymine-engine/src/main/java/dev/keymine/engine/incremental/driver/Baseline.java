package dev.keymine.engine.incremental.driver;

import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.incremental.protocol.ColumnMapping;
import dev.keymine.lattice.PackedSets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a finished search leaves for the next job on the same table, besides the witnesses that the
 * workers have logged. It holds no value of the table.
 *
 * @param codeBits by table column, the width of its codes under {@code encodingId}
 * @param shardRowsIds by shard index, {@link ShardContent#computeRowsId}
 * @param chunks the negative cover, in the bits of {@code mapping}: each item within the job's
 *     options that a pair of those shards' rows refutes, one of these sets refutes too
 * @param digestColumnIndexes the table columns of each kind of digest that its witnesses have
 * @param distinctCounts by the ascending bits of a left-hand side, the number of its values
 */
public record Baseline(
    String jobId,
    String encodingId,
    int[] codeBits,
    List<String> shardRowsIds,
    long[] shardRowCounts,
    List<PackedSets> chunks,
    List<int[]> digestColumnIndexes,
    ColumnMapping mapping,
    Map<List<Integer>, Long> distinctCounts) {

  /** Returns the number of values of some table columns, or null if it is unknown. */
  @Nullable Long findDistinctCount(int[] columnIndexes) {
    int[] bitsByColumn = mapping.listBitsByColumn();
    return distinctCounts.get(
        Arrays.stream(columnIndexes)
            .map(column -> bitsByColumn[column])
            .filter(bit -> bit > 0)
            .distinct()
            .sorted()
            .boxed()
            .toList());
  }

  /**
   * Returns the word-major sets of a chunk, in which bit {@code i + 1} stands for the table column
   * {@code i}.
   */
  long[][] unpackChunk(int chunkIndex) {
    return mapping.expandSets(chunks.get(chunkIndex).unpackSets(new SequentialCompute()));
  }

  /** Returns this baseline with other agree sets. */
  Baseline withChunks(List<PackedSets> otherChunks) {
    return new Baseline(
        jobId,
        encodingId,
        codeBits,
        shardRowsIds,
        shardRowCounts,
        otherChunks,
        digestColumnIndexes,
        mapping,
        distinctCounts);
  }
}
