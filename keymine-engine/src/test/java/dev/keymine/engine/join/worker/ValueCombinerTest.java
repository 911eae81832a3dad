package dev.keymine.engine.join.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.DataType;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCombinerTest {
  private static final JoinKey KEY =
      new JoinKey(0, List.of(0), List.of(ValueDomain.TEXT), null, JoinKey.InvalidText.KEEP);
  private static final KeyGroup GROUP =
      new KeyGroup(
          KEY, List.of(new ComparedColumn("value", DataType.TEXT, null)), Map.of(0, KEY, 1, KEY));
  private static final int BLOCK_COUNT = 60;
  private static final int BLOCK_ROW_COUNT = 500;

  @TempDir Path directory;

  @Test
  void writesALongValueTwiceAlthoughTheValuesExceedItsMemory() {
    assertThat(combineValues(1250, 1 << 20, Long.SIZE)).isLessThanOrEqualTo(2 * 2 * 1250);
  }

  @ParameterizedTest
  @CsvSource({"1250, 50000, 64", "20, 10000, 64", "300, 100000, 3", "1, 1, 64"})
  void countsEveryRowWithAFullIndexOrEqualHashes(int valueCount, long maxBytes, int hashBits) {
    assertThat(combineValues(valueCount, maxBytes, hashBits))
        .isLessThanOrEqualTo(2 * BLOCK_COUNT * Math.min(valueCount, BLOCK_ROW_COUNT));
  }

  /** Checks the row count of each value in both keys, and returns the number of records. */
  private int combineValues(int valueCount, long maxBytes, int hashBits) {
    ScanStore store = new ScanStore(new SharedDisk(directory));
    try {
      ScanStore.ShardRuns shard = new ScanStore.ShardRuns(store.startAttempt());
      ValueCombiner combiner = new ValueCombiner(shard, ValueHasher.withBits(hashBits), maxBytes);
      Map<String, Long> expected = new HashMap<>();
      Random random = new Random(1);
      for (int block = 0; block < BLOCK_COUNT; block++) {
        ValueBuffer values = new ValueBuffer(0, 0);
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
          String value = "%04d".formatted(random.nextInt(valueCount)).repeat(250);
          values.append(value.getBytes(UTF_8), 0, value.length());
          GROUP.keys().keySet().forEach(key -> expected.merge(key + ":" + value, 1L, Long::sum));
        }
        combiner.addValues(GROUP, values.getValues(), BLOCK_ROW_COUNT, /* endsBlock= */ true);
      }
      combiner.flushRuns();

      Map<String, Long> actual = new HashMap<>();
      ValueRecords records = new ValueRecords();
      int recordCount = 0;
      for (ScanStore.Run run : shard.runs) {
        records.loadRecords(List.of(run.readRecords()));
        recordCount += records.count;
        for (int i = 0; i < records.count; i++) {
          String value = new String(records.data, records.starts[i], records.lengths[i], UTF_8);
          actual.merge(records.keyIndexes[i] + ":" + value, records.rowCounts[i], Long::sum);
        }
      }
      assertThat(actual).isEqualTo(expected);
      assertThat(shard.valueRowCounts.values()).containsOnly((long) BLOCK_COUNT * BLOCK_ROW_COUNT);
      return recordCount;
    } finally {
      store.release();
    }
  }
}
