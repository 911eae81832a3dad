package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Compares the vector kernel with the scalar one. On shorter vectors, the JDK emulates them. */
class Vector512KernelTest {
  private final SearchKernel scalar = new ScalarKernel();
  private final SearchKernel vector = KernelSelector.loadVectorKernel();

  @Test
  void comparesPairsOfAnyLayout() {
    for (int seed = 0; seed < 300; seed++) {
      RandomStream stream = new RandomStream(seed, 1 + seed % 62, 40, 56);
      long[] records = stream.packRecords(stream.rows);
      long columns = stream.sentColumns.words()[0];
      FieldMasks masks = new FieldMasks(stream.layout, 0, columns, columns);
      long[] rows = new long[100];
      Arrays.setAll(
          rows,
          _ ->
              (stream.random.nextLong(stream.rows.size()) << 32
                      | stream.random.nextLong(stream.rows.size()))
                  * stream.layout.getWordCount());
      assertSameResult(kernel -> {
        long[] sets = new long[rows.length];
        kernel.comparePairs(records, rows, 3, rows.length - 2, masks, sets);
        return sets;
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
