package dev.keymine.testing.analysts;

import dev.keymine.cli.generate.Distribution;
import dev.keymine.cli.generate.Mixing;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column whose value id is a pseudorandom function of the value ids of earlier columns.
 *
 * @param sources the determining columns; column 0 is the row index
 * @param distribution null to take the id of the only source, divided by {@code divisor}
 */
record AnalystColumn(
    long seed,
    List<Integer> sources,
    @Nullable Distribution distribution,
    int divisor,
    Format format) {
  private static final long FIRST_EPOCH_DAY = LocalDate.of(2020, 1, 1).toEpochDay();

  /** Every format is injective, so two texts are equal exactly if their ids are. */
  enum Format {
    NUMBER,
    CODE,
    NAME,
    DATE,
    AMOUNT
  }

  long computeId(long[] rowIds) {
    if (distribution == null) {
      return Math.floorDiv(rowIds[sources.getFirst()], divisor);
    }
    long bits = seed;
    for (int source : sources) {
      bits = Mixing.hash(bits, rowIds[source]);
    }
    return distribution.sampleId(bits);
  }

  void appendValue(long id, StringBuilder line) {
    if (id == Distribution.NULL_ID) {
      return;
    }
    switch (format) {
      case NUMBER -> line.append(id);
      case CODE -> line.append('K').append(Long.toString(id + 46_656, Character.MAX_RADIX));
      case NAME ->
          line.append("name ")
              .append(Long.toUnsignedString(Mixing.hash(seed, id), Character.MAX_RADIX));
      case DATE -> line.append(LocalDate.ofEpochDay(FIRST_EPOCH_DAY + id));
      case AMOUNT -> line.append(id / 100).append('.').append(id / 10 % 10).append(id % 10);
    }
  }
}
