package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedSetsTest {
  private final Compute compute = new SequentialCompute();

  @ParameterizedTest
  @CsvSource({"200, 9, 300", "4, 40, 300000", "4, 180, 5000"})
  void keepsAndSelectsEverySet(int seedCount, int columnCount, int maxSetCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets random = new RandomSets(seed, columnCount);
      List<ColumnSet> sets = random.drawDistinctSets(seed == 0 ? 0 : maxSetCount, 0.4);
      List<ColumnSet> sorted = sets.stream().sorted(ColumnSet::compareUnsigned).toList();
      int column = random.columns[0];

      PackedSets packed = PackedSets.packSets(random.toArrays(sets), compute);
      PackedSets selected =
          packed.selectSets((words, i) -> ColumnSet.read(words, i).contains(column), compute);

      assertThat(
              PackedSets.concatenate(packed.wordCount(), packed.splitBlocks(100))
                  .unpackSets(compute))
          .isDeepEqualTo(random.toArrays(sorted));
      assertThat(SetSorter.sortByHighBits(new SetList(selected.unpackSets(compute)), compute))
          .isDeepEqualTo(
              random.toArrays(sorted.stream().filter(set -> set.contains(column)).toList()));
    }
  }

  @Test
  void refutesTheSameInACoverAsUnpackedSets() {
    for (int seed = 0; seed < 50; seed++) {
      RandomSets random = new RandomSets(seed, 14);
      NegativeCover unpacked = new NegativeCover(random.drawRhs());
      NegativeCover packed = new NegativeCover(unpacked.getRhs(), 16);
      for (int batch = 0; batch < 20; batch++) {
        long[][] sets = random.toArrays(random.drawDistinctSets(random.random.nextInt(24), 0.4));
        unpacked.addAll(sets, compute);
        packed.addAll(sets, compute);
      }
      NegativeCover indexed = new NegativeCover(packed.getRhs(), packed.getMatrix(compute));

      assertThat(packed.getContents().runs()).isNotEmpty();
      assertThat(packed.getSets().size()).isEqualTo(packed.countSets());
      for (ColumnSet lhs : random.drawDistinctSets(200, 0.4)) {
        assertThat(packed.findUnrefuted(lhs))
            .isEqualTo(unpacked.findUnrefuted(lhs))
            .isEqualTo(indexed.findUnrefuted(lhs));
      }
    }
  }
}
