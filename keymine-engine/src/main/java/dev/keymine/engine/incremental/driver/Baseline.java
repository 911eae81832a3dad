package dev.keymine.engine.incremental.driver;

import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.incremental.protocol.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a finished search leaves for the next job on the same table, besides the witnesses that the
 * workers have logged. It holds no value of the table. In its sets, bit {@code i + 1} stands for
 * the table column {@code i}.
 *
 * @param codeBits by table column, the width of its codes under {@code encodingId}
 * @param shardRowsIds by shard index, {@link ShardContent#computeRowsId}
 * @param agreeSets the word-major negative cover: each item within the job's options that a pair of
 *     those shards' rows refutes, one of these sets refutes too
 * @param digestColumnIndexes the table columns of each kind of digest that its witnesses have
 * @param classIds by table column, a number that equivalent columns share; 0 for a constant
 * @param distinctCounts by the ascending class ids of a left-hand side, the number of its values
 */
public record Baseline(
    String jobId,
    String encodingId,
    int[] codeBits,
    List<String> shardRowsIds,
    long[] shardRowCounts,
    long[][] agreeSets,
    List<int[]> digestColumnIndexes,
    int[] classIds,
    Map<List<Integer>, Long> distinctCounts) {

  /** Returns the number of values of some table columns, or null if it is unknown. */
  @Nullable Long findDistinctCount(int[] columnIndexes) {
    return distinctCounts.get(
        Arrays.stream(columnIndexes)
            .map(column -> classIds[column])
            .filter(id -> id > 0)
            .distinct()
            .sorted()
            .boxed()
            .toList());
  }

  /** Returns all but the agree sets, whose pages have {@code coverId} as their text. */
  Page createManifest(String coverId) {
    List<String> texts = new ArrayList<>(List.of(coverId, jobId, encodingId));
    texts.addAll(shardRowsIds);
    List<long[]> arrays =
        new ArrayList<>(
            List.of(
                new long[] {agreeSets.length, agreeSets[0].length, digestColumnIndexes.size()},
                Page.widenValues(codeBits),
                shardRowCounts,
                Page.widenValues(classIds)));
    digestColumnIndexes.forEach(columnIndexes -> arrays.add(Page.widenValues(columnIndexes)));
    distinctCounts.forEach((lhs, count) ->
        arrays.add(
            LongStream.concat(LongStream.of(count), lhs.stream().mapToLong(id -> id)).toArray()));
    return new Page(texts, arrays);
  }

  /** Reads the agree sets that a manifest names. */
  interface CoverReader {
    long[][] readCover(String coverId, int wordCount, int setCount);
  }

  static Baseline fromManifest(Page manifest, CoverReader reader) {
    List<String> texts = manifest.texts();
    Iterator<long[]> arrays = manifest.arrays().iterator();
    int[] sizes = Page.narrowValues(arrays.next());
    int[] codeBits = Page.narrowValues(arrays.next());
    long[] shardRowCounts = arrays.next();
    int[] classIds = Page.narrowValues(arrays.next());
    List<int[]> digestColumnIndexes =
        Stream.generate(arrays::next).limit(sizes[2]).map(Page::narrowValues).toList();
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
        reader.readCover(texts.get(0), sizes[0], sizes[1]),
        digestColumnIndexes,
        classIds,
        distinctCounts);
  }
}
