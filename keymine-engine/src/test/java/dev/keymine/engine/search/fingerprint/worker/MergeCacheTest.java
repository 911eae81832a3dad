package dev.keymine.engine.search.fingerprint.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeCacheTest {
  private static final int CHUNK_COUNT = 40;
  private static final int CHUNK_SIZE = 1500;

  @ParameterizedTest
  @CsvSource({
    "1, false, 2",
    "1, false, 4096",
    "2, false, 2",
    "2, true, 4096",
    "4, false, 4",
    "4, false, 4096",
    "4, true, 4"
  })
  void keepsEveryRecordAsOftenAsItCanConflict(
      int fieldCount, boolean nullsDistinct, int slotCount) {
    int[] rhs = new int[fieldCount - 1];
    ShuffleKey key = new ShuffleKey(new int[] {0}, new int[] {8}, 8, 0);
    MergeCache cache =
        new MergeCache(
            FingerprintPlan.create(key, rhs, rhs, nullsDistinct, 1, 4), fieldCount, slotCount);
    SplittableRandom random = new SplittableRandom(slotCount);
    Map<List<Long>, Integer> inputCounts = new HashMap<>();
    Map<List<Long>, Integer> keptCounts = new HashMap<>();
    int keptCount = 0;
    for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      long[][] fields = new long[fieldCount][];
      // Mostly zeros, as in an empty slot, and some records that occur only once or twice.
      Arrays.setAll(
          fields,
          _ ->
              random
                  .longs(CHUNK_SIZE, 0, 100_000)
                  .map(value -> value < 1000 ? value : 0)
                  .toArray());
      countRecords(fields, CHUNK_SIZE, inputCounts);
      int count = cache.removeRepeats(fields, CHUNK_SIZE);
      countRecords(fields, count, keptCounts);
      keptCount += count;
    }
    int copyCount = fieldCount == 1 || nullsDistinct ? 2 : 1;
    assertThat(keptCounts.keySet()).isEqualTo(inputCounts.keySet());
    inputCounts.forEach((record, count) ->
        assertThat(keptCounts.get(record)).isBetween(Math.min(copyCount, count), count));
    if (slotCount > CHUNK_SIZE) {
      assertThat(keptCount).isLessThan(CHUNK_COUNT * CHUNK_SIZE / 10);
    }
  }

  private static void countRecords(long[][] fields, int count, Map<List<Long>, Integer> counts) {
    for (int i = 0; i < count; i++) {
      int index = i;
      counts.merge(Arrays.stream(fields).map(field -> field[index]).toList(), 1, Integer::sum);
    }
  }
}
