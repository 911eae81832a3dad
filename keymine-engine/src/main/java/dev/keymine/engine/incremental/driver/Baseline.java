package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Futures;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.incremental.protocol.ColumnMapping;
import dev.keymine.engine.incremental.protocol.Page;
import dev.keymine.lattice.PackedSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  /** Returns all but the agree sets, whose pages have {@code coverId} as their text. */
  Page createManifest(String coverId) {
    List<String> texts = new ArrayList<>(List.of(coverId, jobId, encodingId));
    texts.addAll(shardRowsIds);
    List<long[]> arrays =
        new ArrayList<>(
            List.of(
                new long[] {chunks.size(), digestColumnIndexes.size()},
                Page.widenValues(codeBits),
                shardRowCounts,
                Page.widenValues(mapping.listBitsByColumn())));
    digestColumnIndexes.forEach(columnIndexes -> arrays.add(Page.widenValues(columnIndexes)));
    distinctCounts.forEach((lhs, count) ->
        arrays.add(
            LongStream.concat(LongStream.of(count), lhs.stream().mapToLong(id -> id)).toArray()));
    return new Page(texts, arrays);
  }

  /** {@code readChunk} is given the id of the cover, and the index of a chunk. */
  static Baseline fromManifest(Page manifest, BiFunction<String, Integer, PackedSets> readChunk) {
    List<String> texts = manifest.texts();
    Iterator<long[]> arrays = manifest.arrays().iterator();
    int[] sizes = Page.narrowValues(arrays.next());
    int[] codeBits = Page.narrowValues(arrays.next());
    long[] shardRowCounts = arrays.next();
    ColumnMapping mapping = ColumnMapping.fromBitsByColumn(Page.narrowValues(arrays.next()));
    List<int[]> digestColumnIndexes =
        Stream.generate(arrays::next).limit(sizes[1]).map(Page::narrowValues).toList();
    Map<List<Integer>, Long> distinctCounts = new HashMap<>();
    arrays.forEachRemaining(entry ->
        distinctCounts.put(
            Arrays.stream(entry).skip(1).mapToObj(Math::toIntExact).toList(), entry[0]));
    return new Baseline(
        texts.get(1),
        texts.get(2),
        codeBits,
        texts.subList(3, texts.size()),
        shardRowCounts,
        Futures.mapConcurrently(
            IntStream.range(0, sizes[0]).boxed().toList(),
            BaselineClient.PAGE_CONCURRENCY,
            chunkIndex -> readChunk.apply(texts.get(0), chunkIndex)),
        digestColumnIndexes,
        mapping,
        distinctCounts);
  }
}
