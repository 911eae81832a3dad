package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
      numbering.restart(firstPlane, maxCount);
      numbering.setOverflowPlane(EMPTY_PLANE);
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

  @Test
  void givesEqualCodesOnePlaneAfterAllAreUsed() {
    CodeNumbering numbering = new CodeNumbering();
    long[] codes = new SplittableRandom(1).longs(5000, 0, 700).map(i -> i * i * i).toArray();
    char[] planes = new char[codes.length];

    numbering.restart(16, 256);
    numbering.findPlanes(codes, codes.length, planes, 0);

    Map<Long, Character> planesByCode = new HashMap<>();
    for (int i = 0; i < codes.length; i++) {
      planesByCode.putIfAbsent(codes[i], planes[i]);
      assertThat(planes[i]).isEqualTo(planesByCode.get(codes[i]));
    }
    assertThat(planesByCode.values().stream().distinct().map(plane -> (int) plane))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 256).mapToObj(i -> 16 + i * BitPlanes.TILE_WORD_COUNT).toList());
  }
}
