package dev.keymine.report.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.DataFormatException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockCodecTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 64", "1, 4095, 8", "1, 4096, 8", "1, 65536, 64", "3, 20000, 2", "2, 9000, 64"})
  void restoresSmallAndLargeBlocks(int wordCount, int itemCount, int bitCount)
      throws DataFormatException {
    SplittableRandom random = new SplittableRandom(itemCount);
    ItemBlock block = ItemBlock.allocate(wordCount, itemCount);
    for (int w = 0; w < wordCount; w++) {
      Arrays.setAll(block.lhs()[w], _ -> random.nextLong() >>> -bitCount);
      Arrays.setAll(block.rhs()[w], _ -> random.nextLong() << -bitCount);
    }
    ColumnSet union = new ColumnSet(new long[wordCount]);

    ItemBlock actual =
        BlockCodec.decodeBlock(
            BlockCodec.encodeBlock(block), new BlockHeader(itemCount, 0, 0, union, union, null));

    assertThat(actual.lhs()).isDeepEqualTo(block.lhs());
    assertThat(actual.rhs()).isDeepEqualTo(block.rhs());
  }
}
