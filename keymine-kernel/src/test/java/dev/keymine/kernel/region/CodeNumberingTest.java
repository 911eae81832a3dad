package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CodeNumberingTest {
  private static final int EMPTY_PLANE = 3;

  @Test
  void givesEachOfTheFirstDistinctCodesItsOwnPlane() {
    CodeNumbering numbering = new CodeNumbering();
    SplittableRandom random = new SplittableRandom(1);
    long[] values = random.longs(600).toArray();
    values[0] = 0;
    for (int trial = 0; trial < 200; trial++) {
      int firstPlane = random.nextInt(16, 60_000);
      int maxCount = 1 << random.nextInt(BitPlanes.MAX_SLOT_BITS + 1);
      int valueCount = 1 + random.nextInt(values.length);
      numbering.restart(firstPlane, maxCount, EMPTY_PLANE);
      List<Long> numbered = new ArrayList<>();
      char[] planes = new char[1000];
      char[] expected = new char[planes.length];
      for (int start = 0; start < planes.length; start += 500) {
        long[] codes = random.ints(500, 0, valueCount).mapToLong(i -> values[i]).toArray();
        numbering.findPlanes(codes, codes.length, planes, start);
        for (int i = 0; i < codes.length; i++) {
          if (numbered.size() < maxCount && !numbered.contains(codes[i])) {
            numbered.add(codes[i]);
          }
          int number = numbered.indexOf(codes[i]);
          expected[start + i] =
              (char) (number < 0 ? EMPTY_PLANE : firstPlane + number * BitPlanes.TILE_WORD_COUNT);
        }
      }
      assertThat(planes).isEqualTo(expected);
      assertThat(numbering.getCount()).isEqualTo(numbered.size());
    }
  }
}
