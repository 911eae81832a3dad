package dev.keymine.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CsvRowSinkTest {
  private final AsciiBuffer buffer = new AsciiBuffer(1);

  @Test
  void formatsEveryType() {
    RowSink sink = new CsvRowSink(buffer);
    sink.appendInteger(0);
    sink.appendDecimal(-5);
    sink.appendDate(19_782);
    sink.appendTimestamp(86_399);
    sink.appendText("a,\"b\"");
    sink.appendText("");
    sink.appendNull();
    sink.endRow();
    assertThat(takeText())
        .isEqualTo("0,-0.05,2024-02-29,1970-01-01 23:59:59,\"a,\"\"b\"\"\",\"\",\n");
  }

  @Test
  void formatsNumbersOfEveryWidth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      long value = random.nextLong() >>> random.nextInt(1, 64);
      int width = random.nextInt(1, 20);
      buffer.appendDigits(value, width);
      assertThat(takeText()).isEqualTo(String.format(Locale.ROOT, "%0" + width + "d", value));
    }
  }

  private String takeText() {
    String text = new String(buffer.getBytes(), 0, buffer.getLength(), StandardCharsets.UTF_8);
    buffer.truncate(0);
    return text;
  }
}
