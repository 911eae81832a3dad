package dev.keymine.engine.encoding.values;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.run.DictionaryPlanner;
import dev.keymine.engine.encoding.run.DictionaryScheduler;
import dev.keymine.engine.encoding.run.OwnerBalancer;
import dev.keymine.storage.spi.ColumnValues;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EncodingPrimitivesTest {
  @Test
  void packsAndGathersEveryWidth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> -width;
      long minimum = random.nextLong();
      long[] values = random.longs(random.nextInt(1, 300)).map(v -> minimum + (v & mask)).toArray();
      byte[] block = BitPacking.pack(values, values.length);
      assertThat(BitPacking.unpack(block, values.length)).as("width=%d", width).isEqualTo(values);
      int[] indexes = random.ints(20, 0, values.length).toArray();
      long[] gathered = new long[indexes.length];
      BitPacking.gatherValues(block, indexes, indexes.length, gathered);
      assertThat(gathered).isEqualTo(Arrays.stream(indexes).mapToLong(i -> values[i]).toArray());
    }
  }

  @Test
  void splitsAnyBytesIntoATemplateAndANumberReversibly() {
    SplittableRandom random = new SplittableRandom(2);
    for (int i = 0; i < 20_000; i++) {
      byte[] data = new byte[random.nextInt(50) + Words.PADDING_BYTES];
      double digitShare = random.nextDouble();
      for (int j = 0; j < data.length; j++) {
        data[j] =
            (byte)
                (random.nextDouble() < digitShare ? '0' + random.nextInt(10) : random.nextInt(256));
      }
      int length = data.length - Words.PADDING_BYTES;
      ValueBuffer templates = new ValueBuffer(0, 0);
      long[] numbers = new long[1];
      DigitTemplates.splitAll(
          new ColumnValues.Bytes(data, new int[1], new int[] {length}), 1, templates, numbers);
      String value = new String(data, 0, length, ISO_8859_1);
      BigInteger digits = new BigInteger("0" + value.replaceAll("[^0-9]", ""));
      assertThat(numbers[0]).isEqualTo(digits.mod(BigInteger.TEN.pow(16)).longValueExact());
      assertThat(new String(templates.getData(), 0, length, ISO_8859_1))
          .isEqualTo(value.replaceAll("(?s)[0-9](?!(?:[^0-9]*+[0-9]){16})", "0"));
      DigitTemplates.restoreDigits(templates.getData(), 0, length, numbers[0]);
      assertThat(new String(templates.getData(), 0, length, ISO_8859_1)).isEqualTo(value);
    }
  }

  @Test
  void plansADictionaryOfFortyBillionValuesWithoutOverflow() {
    long shardRowCount = 200_000_000;
    ColumnSummary shard =
        new ColumnSummary(
            ColumnSummary.Form.RAW,
            0,
            30 * shardRowCount,
            30,
            shardRowCount,
            30 * shardRowCount,
            30 * shardRowCount,
            0,
            0,
            0,
            DistinctSketch.EMPTY);
    ColumnSummary table =
        Collections.nCopies(200, shard).stream().reduce(ColumnSummary::merge).orElseThrow();
    assertThat(table.entryCount()).isEqualTo(40_000_000_000L);
    DictionaryPlanner planner =
        new DictionaryPlanner(200, new MemoryBudget(10L << 30), new OwnerBalancer(200));
    ColumnHeader header = new ColumnHeader(new ColumnVersion(0, "run"), "snapshot", new long[0]);
    List<List<DictionaryPass>> batches = new ArrayList<>();
    new DictionaryScheduler(200, new MemoryBudget(10L << 30))
        .runBatches(
            List.of(
                new DictionaryScheduler.Column(
                    planner.planDictionary(header, table, new long[0]),
                    table.maxShardEntryBytes())),
            batch -> batches.add(batch.stream().map(ColumnPlan.PassPlan::pass).toList()),
            _ -> {});
    assertThat(batches).hasSizeGreaterThan(1).allMatch(batch -> batch.size() == 1);

    Set<Long> codes = new HashSet<>();
    DictionaryPass first = batches.getFirst().getFirst();
    long partitionCount = (long) first.passCount() * first.partitionCount();
    long entryCount = Math.ceilDiv(table.entryCount(), partitionCount);
    for (List<DictionaryPass> batch : batches) {
      for (int partitionIndex = 0; partitionIndex < first.partitionCount(); partitionIndex++) {
        codes.add(batch.getFirst().getCode(partitionIndex, 1));
        codes.add(batch.getFirst().getCode(partitionIndex, entryCount));
      }
    }
    assertThat(codes).hasSize((int) (2 * partitionCount));
    assertThat(Collections.min(codes)).isEqualTo(1);
    assertThat(Collections.max(codes)).isBetween(40_000_000_000L, 40_001_000_000L);
  }

  @Test
  void boundsTheDistinctCountFromAbove() {
    for (int distinctCount : new int[] {1, 700, 5_000, 60_000}) {
      DistinctSketch sketch = DistinctSketch.EMPTY;
      for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
        ValueBuffer values = new ValueBuffer(0, 0);
        for (long i = 0; i < 60_000; i++) {
          int position = values.allocate(Long.BYTES);
          Words.set(values.getData(), position, i % distinctCount);
        }
        DistinctSketch.Builder builder = new DistinctSketch.Builder(ValueHasher.withBits(64));
        builder.addValues(values.getValues(), 60_000, new LengthStatistics(0, 480_000, 8));
        sketch = sketch.merge(builder.build());
      }
      assertThat(sketch.estimateUpperBound())
          .isBetween((long) distinctCount, 300 + distinctCount * 16L / 10);
    }
  }

  @Test
  void assignsEveryHashToExactlyOnePass() {
    List<DictionaryPass> passes =
        IntStream.range(0, 7)
            .mapToObj(i -> new DictionaryPass(0, i, 7, 1600, 1, 1, 1, new byte[0]))
            .toList();
    LongStream.concat(LongStream.of(0, -1, Long.MIN_VALUE), new SplittableRandom(3).longs(10_000))
        .forEach(hash ->
            assertThat(passes.stream().filter(pass -> pass.getPartitionIndex(hash) < 1600).count())
                .isEqualTo(1));
  }

  @Test
  void givesSlowAndBusyOwnersFewerPartitions() {
    OwnerBalancer balancer = new OwnerBalancer(8);
    double[] nanosPerByte = {1, 1.1, 0.9, 1, 0, 1, 2, 1};
    for (int i = 0; i < nanosPerByte.length; i++) {
      balancer.addShard(i, 1_000, nanosPerByte[i]);
    }
    balancer.addShard(7, 1_000, 1);

    int[] partitionCounts = new int[8];
    for (int ownerIndex : balancer.assignPartitions(32, 5)) {
      partitionCounts[ownerIndex]++;
    }

    assertThat(partitionCounts).startsWith(5, 5, 5, 5, 5, 5);
  }
}
