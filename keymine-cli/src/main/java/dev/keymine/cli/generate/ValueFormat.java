package dev.keymine.cli.generate;

import dev.keymine.cli.generate.GeneratedColumn.Type;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Turns value ids into values. Every format is injective on all non-negative ids, also beyond the
 * column's domain, so rows agree on a column exactly when their ids are equal.
 */
record ValueFormat(Type type, Writer writer) {
  private static final long FIRST_EPOCH_DAY = LocalDate.of(2023, 1, 1).toEpochDay();
  private static final String BASE32_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  /** Writes the value of {@code id}; {@code scratch} is an empty buffer for its text. */
  interface Writer {
    void write(long id, AsciiBuffer scratch, RowSink sink);
  }

  /** Appends the text of {@code id}. */
  interface TextRenderer {
    void render(long id, AsciiBuffer output);
  }

  static ValueFormat integer(long firstValue) {
    return new ValueFormat(Type.INTEGER, (id, _, sink) -> sink.appendInteger(firstValue + id));
  }

  static ValueFormat decimal(long firstHundredths) {
    return new ValueFormat(Type.DECIMAL, (id, _, sink) -> sink.appendDecimal(firstHundredths + id));
  }

  static ValueFormat date() {
    return new ValueFormat(
        Type.DATE, (id, _, sink) -> sink.appendDate(Math.toIntExact(FIRST_EPOCH_DAY + id)));
  }

  static ValueFormat timestamp() {
    return new ValueFormat(
        Type.TIMESTAMP, (id, _, sink) -> sink.appendTimestamp(FIRST_EPOCH_DAY * 86_400 + id));
  }

  /** A prefix and at least {@code digitCount} digits. */
  static ValueFormat code(String prefix, int digitCount) {
    byte[] prefixBytes = prefix.getBytes(StandardCharsets.UTF_8);
    return text((id, output) -> {
      output.append(prefixBytes, prefixBytes.length);
      output.appendDigits(id, digitCount);
    });
  }

  /** Thirteen random-looking letters and digits. */
  static ValueFormat token() {
    return text((id, output) -> {
      long bits = Mixing.hash(0, id);
      for (int shift = 0; shift < Long.SIZE; shift += 5) {
        output.append(BASE32_DIGITS.charAt((int) (bits >>> shift) & 31));
      }
    });
  }

  /** One of the space-separated {@code labels}; an id beyond them gets a numeric suffix. */
  static ValueFormat label(String labels) {
    byte[][] words = TextTemplate.splitWords(labels);
    return text((id, output) -> {
      byte[] word = words[id < words.length ? (int) id : 0];
      output.append(word, word.length);
      if (id >= words.length) {
        output.appendDigits(id, 1);
      }
    });
  }

  static ValueFormat text(TextRenderer renderer) {
    return new ValueFormat(
        Type.TEXT,
        (id, scratch, sink) -> {
          renderer.render(id, scratch);
          sink.appendText(scratch.getBytes(), scratch.getLength());
          scratch.truncate(0);
        });
  }
}
