package dev.keymine.storage.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumericDatesTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 1_000, 1_000_000, 1_000_000_000})
  void acceptsEveryMidnightInTheUnitOfTheLiteral(long unitsPerSecond) {
    Predicate<String> conflictTest =
        createConflictTest(1_104_537_600 * unitsPerSecond, sign -> sign < 0);
    for (int offsetMinutes : new int[] {0, 60, -480, 345}) {
      assertThat(
              LongStream.range(-25_000, 25_000)
                  .mapToObj(
                      day -> Long.toString((day * 1440 - offsetMinutes) * 60 * unitsPerSecond))
                  .filter(conflictTest))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1799366400", "1799400000", "202701100000", "20270110", "2028"})
  void refusesOtherNotationsWithALiteralInMilliseconds(String value) {
    assertThat(createConflictTest(1_799_280_000_000L, sign -> sign >= 0)).accepts(value);
  }

  @Test
  void refusesTheInstantOfTheLiteralInAnotherUnit() {
    assertThat(createConflictTest(1_728_000_000_000L, sign -> sign == 0)).accepts("1728000000");
  }

  private static Predicate<String> createConflictTest(long literal, IntPredicate operator) {
    return Objects.requireNonNull(
        NumericDates.createConflictTest(
            "birth_date", /* isPartition= */ false, Long.toString(literal), operator));
  }
}
