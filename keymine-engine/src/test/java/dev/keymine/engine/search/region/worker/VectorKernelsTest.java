package dev.keymine.engine.search.region.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Compares the vector kernels with the scalar ones. On shorter vectors, the JDK emulates them. */
class VectorKernelsTest {
  private final Kernels scalar = new Kernels();
  private final Kernels vector = KernelLoader.loadVectorKernels();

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
      assertSameResult(kernels -> {
        long[] sets = new long[rows.length];
        kernels.comparePairs(records, rows, 3, rows.length - 2, masks, sets);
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
      Kernels.Filter filter = new Kernels.Filter(path, path | drawSet(random), rhs);
      long[][] source = random.nextBoolean() ? new long[][] {sets} : new long[][] {sets, others};
      assertSameResult(kernels -> {
        long[][] target = new long[source.length][end];
        return truncateArrays(
            target, kernels.copyMatching(source, start, end, filter, target, start));
      });
      assertSameResult(kernels -> kernels.findRefuter(sets, start, end, path, rhs));
      assertSameResult(kernels -> kernels.removeRefuted(sets, others, start, end, column, many));
      assertSameResult(kernels -> {
        long[][] copy = {sets.clone(), others.clone()};
        return truncateArrays(
            copy, kernels.retainRefuters(copy[0], copy[1], start, end, column, many, 0));
      });
    }
  }

  private void assertSameResult(Function<Kernels, Object> call) {
    assertThat(call.apply(vector)).isEqualTo(call.apply(scalar));
  }

  private static long drawSet(SplittableRandom random) {
    return 1L << random.nextInt(Long.SIZE) | 1L << random.nextInt(Long.SIZE);
  }

  private static long[][] truncateArrays(long[][] arrays, int length) {
    return Arrays.stream(arrays).map(array -> Arrays.copyOf(array, length)).toArray(long[][]::new);
  }
}
