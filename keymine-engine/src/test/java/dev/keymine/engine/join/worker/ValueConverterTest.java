package dev.keymine.engine.join.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the conversions that create no objects with those by {@code BigDecimal}. */
class ValueConverterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int64",
        "uint64",
        "decimal(18,2)",
        "decimal(18,18)",
        "timestamp(9)",
        "date",
        "double"
      })
  void convertsFixedWidthValues(String typeName) {
    DataType type = DataType.parseName(typeName);
    for (int i = 0; i < 20_000; i++) {
      long drawn =
          i == 0
              ? Long.MIN_VALUE
              : (random.nextLong() >> random.nextInt(64)) * Math.powExact(10L, random.nextInt(4));
      long value =
          switch (typeName) {
            case "date" -> (int) drawn;
            case "double" ->
                Double.doubleToLongBits((double) drawn / Math.pow(10, random.nextInt(7)));
            default -> drawn;
          };
      ColumnValues column = new ColumnValues.Longs(new long[] {value}, null);
      assertThat(convertValue(type, ValueDomain.ofType(type), column))
          .isEqualTo(ValueDomain.convertRawValue(type, RawValues.copyValue(column, 0)));
    }
  }

  @Test
  void convertsTextToNumbers() {
    String alphabet = "000159..-+ x";
    for (int i = 0; i < 50_000; i++) {
      String text =
          random
              .ints(random.nextInt(6), 0, alphabet.length())
              .mapToObj(index -> alphabet.substring(index, index + 1))
              .collect(Collectors.joining());
      String expected;
      try {
        expected = new BigDecimal(text.strip()).stripTrailingZeros().toPlainString();
      } catch (NumberFormatException e) {
        expected = "?" + text;
      }
      byte[] data =
          Arrays.copyOf(
              text.getBytes(StandardCharsets.UTF_8), text.length() + ColumnValues.PADDING_BYTES);
      ColumnValues column = new ColumnValues.Bytes(data, new int[1], new int[] {text.length()});
      assertThat(convertValue(DataType.TEXT, ValueDomain.NUMBER, column)).isEqualTo(expected);
    }
  }

  private static String convertValue(DataType type, ValueDomain domain, ColumnValues column) {
    ColumnValues converted =
        new ValueConverter(
                new ComparedColumn("value", type, null), domain, JoinKey.InvalidText.KEEP)
            .convertValues(column, 1, new ValueBuffer(0, 0));
    return new String(RawValues.copyValue(converted, 0), StandardCharsets.UTF_8);
  }
}
