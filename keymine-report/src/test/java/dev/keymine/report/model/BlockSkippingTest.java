package dev.keymine.report.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.query.ResultPage;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Each block has one key: 4 selective columns, one of the 3,003 sets of 5 of 15 others, or the 6
 * flags.
 */
class BlockSkippingTest {
  private static final int FLAG_COUNT = 6;
  private static final int COLUMN_COUNT = FLAG_COUNT + 15 + 4;
  private static final List<String> FLAGS = List.of("c0", "c1", "c2", "c3", "c4", "c5");

  private final AtomicInteger readCount = new AtomicInteger();
  private final ResultReader reader = ResultReader.of(createResult());

  @Test
  void readsOnlyTheBlocksOfAnUnfilteredPage() {
    ResultPage page = ResultPage.read(reader, ItemFilter.ALL, 3003, 10);
    assertThat(page.totalCount()).isEqualTo(3005);
    assertThat(page.items().getLast().lhs()).isEqualTo(FLAGS);
    assertThat(readCount).hasValue(2);
  }

  @Test
  void skipsBlocksWithoutAFilteredColumn() {
    ItemFilter filter = new ItemFilter(null, 0, COLUMN_COUNT, List.of("c0"), List.of(), null);
    assertThat(ResultPage.read(reader, filter, 0, 0).totalCount()).isEqualTo(1);
    assertThat(readCount).hasValue(1);
  }

  @Test
  void readsOnlyTheBlockOfTheSmallestKey() {
    KeyRanker ranker = new KeyRanker(reader, new TableRules(reader));
    assertThat(ranker.findTopKeys(1))
        .extracting(Summary.Key::columns)
        .containsExactly(List.of("c21", "c22", "c23", "c24"));
    assertThat(readCount).hasValue(1);
  }

  private ProfileResult createResult() {
    List<int[]> classes = new ArrayList<>();

    for (int bit = 0; bit <= COLUMN_COUNT; bit++) {

      classes.add(bit == ItemBlock.KEY_BIT ? new int[0] : new int[] {bit - 1});
    }
    BlockEncoder encoder = new BlockEncoder(classes, true);
    List<EncodedItems.Entry> entries =
        LongStream.concat(
                LongStream.of(0b1111 << (COLUMN_COUNT - 4), (1 << FLAG_COUNT) - 1),
                LongStream.range(0, 1 << 15)
                    .filter(set -> Long.bitCount(set) == 5)
                    .map(set -> set << FLAG_COUNT))
            .mapToObj(set -> new ItemBlock(new long[][] {{set << 1}}, new long[][] {{1}}))
            .map(item -> encoder.encodeItems(List.of(item), new SequentialCompute()).getFirst())
            .map(block -> new EncodedItems.Entry(block, () -> readBytes(block)))
            .toList();
    return new ProfileResult(
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(i -> new ColumnStatistics("c" + i, 0, 1))
            .toList(),
        100_000,
        IntStream.range(0, COLUMN_COUNT).toArray(),
        /* keysOnly= */ true,
        /* nullsDistinct= */ false,
        new int[0],
        classes,
        new EncodedItems(entries, () -> {}),
        COLUMN_COUNT,
        List.of(),
        new RealRules(List.of(), 3, false));
  }

  private byte[] readBytes(EncodedBlock block) {
    readCount.incrementAndGet();
    return block.bytes();
  }
}
