package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Compares the vector kernel with the scalar one. */
class VectorKernelTest {
  private final SearchKernel scalar = new ScalarKernel();
  private final SearchKernel vector = KernelSelector.loadVectorKernel();

  @Test
  void comparesPairsOfAnyLayout() {
    for (int seed = 0; seed < 300; seed++) {
      RandomStream stream = new RandomStream(seed, 1 + seed % 62, 40, 56);
      RecordLayout layout = stream.layout.alignFields();
      long[] records =
          Arrays.copyOf(
              stream.packRecords(stream.rows, layout),
              stream.rows.size() * layout.getWordCount() + SearchKernel.BLOCK_WORD_COUNT);
      long columns = stream.sentColumns.words()[0];
      FieldMasks masks = FieldMasks.create(layout, 0, columns, columns, /* aligned= */ true);
      long[] rows = new long[100];
      Arrays.setAll(
          rows,
          _ ->
              (stream.random.nextLong(stream.rows.size()) << 32
                      | stream.random.nextLong(stream.rows.size()))
                  * layout.getWordCount());
      assertSameResult(kernel -> {
        long[] sets = new long[rows.length];
        kernel.comparePairs(records, rows, 3, rows.length - 2, masks, sets);
        return sets;
      });
    }
  }

  @Test
  void readsGroupsOfAnySize() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      int wordCount = random.nextInt(1, 40);
      int start = random.nextInt(4);
      int end = start + random.nextInt(2, 30);
      int partnerCount = random.nextInt(end - start);
      long[] records = random.longs(20L * wordCount).map(_ -> drawSet(random)).toArray();
      int[] rows =
          random
              .ints(end + SearchKernel.BLOCK_WORD_COUNT, 0, 20)
              .map(index -> index * wordCount)
              .toArray();
      assertSameResult(kernel -> {
        long[] pairs = new long[end * end + SearchKernel.BLOCK_WORD_COUNT];
        kernel.listPairs(rows, start, start + partnerCount, start, end, pairs, 1);
        return Arrays.copyOf(pairs, 1 + (int) GroupMethod.countPairs(end - start, partnerCount));
      });
      assertSameResult(kernel -> {
        long[] differences = new long[wordCount];
        kernel.uniteDifferences(records, rows, start, end, wordCount, differences);
        return differences;
      });
    }
  }

  @Test
  void scansSetsOfAnyCount() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      int end = random.nextInt(100);
      int start = random.nextInt(end / 4 + 1);
      long[] sets = random.longs(end).map(set -> set << 1).toArray();
      long[] others = random.longs(end).map(_ -> drawSet(random)).toArray();
      long path = drawSet(random) & ~1L;
      long rhs = drawSet(random);
      long many = random.nextLong();
      int column = random.nextInt(1, Long.SIZE);
      SearchKernel.Filter filter = new SearchKernel.Filter(path, path | drawSet(random), rhs);
      long[][] source = random.nextBoolean() ? new long[][] {sets} : new long[][] {sets, others};
      assertSameResult(kernel -> {
        long[][] target = new long[source.length][end];
        return truncateArrays(
            target, kernel.copyMatching(source, start, end, filter, target, start));
      });
      long required = drawSet(random);
      assertSameResult(kernel -> {
        int length = end + SearchKernel.BLOCK_WORD_COUNT;
        long[][] copy = {Arrays.copyOf(sets, length), Arrays.copyOf(others, length)};
        return truncateArrays(
            copy, kernel.retainPairs(copy[0], copy[1], start, end, filter, required));
      });
      assertSameResult(kernel -> kernel.findRefuter(sets, start, end, path, rhs));
      assertSameResult(kernel -> kernel.removeRefuted(sets, others, start, end, column, many));
      assertSameResult(kernel -> {
        long[][] copy = {sets.clone(), others.clone()};
        return truncateArrays(
            copy, kernel.retainRefuters(copy[0], copy[1], start, end, column, many, 0));
      });
    }
  }

  private void assertSameResult(Function<SearchKernel, Object> call) {
    assertThat(call.apply(vector)).isEqualTo(call.apply(scalar));
  }

  private static long drawSet(SplittableRandom random) {
    return 1L << random.nextInt(Long.SIZE) | 1L << random.nextInt(Long.SIZE);
  }

  private static long[][] truncateArrays(long[][] arrays, int length) {
    return Arrays.stream(arrays).map(array -> Arrays.copyOf(array, length)).toArray(long[][]::new);
  }
}
