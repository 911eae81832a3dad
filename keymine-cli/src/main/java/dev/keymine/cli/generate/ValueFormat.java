package dev.keymine.cli.generate;

import dev.keymine.cli.generate.GeneratedColumn.ValueType;
import java.time.LocalDate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns value ids into values. Every format is injective on all non-negative ids, also beyond the
 * column's domain, so rows agree on a column exactly when their ids are equal.
 *
 * @param firstValue the number that id 0 stands for, unless the type is text
 * @param text null unless the type is text
 */
record ValueFormat(ValueType type, long firstValue, @Nullable Text text) {
  private static final long FIRST_EPOCH_DAY = LocalDate.of(2023, 1, 1).toEpochDay();
  private static final String BASE32_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  /** The shape of a text value. */
  sealed interface Text permits Code, Token, Label, TextTemplate {}

  private record Code(WordList prefix, int digitCount) implements Text {}

  private record Token() implements Text {}

  private record Label(WordList words) implements Text {}

  static ValueFormat ofInteger(long firstValue) {
    return new ValueFormat(ValueType.INTEGER, firstValue, null);
  }

  static ValueFormat ofDecimal(long firstHundredths) {
    return new ValueFormat(ValueType.DECIMAL, firstHundredths, null);
  }

  static ValueFormat ofDate() {
    return new ValueFormat(ValueType.DATE, FIRST_EPOCH_DAY, null);
  }

  static ValueFormat ofTimestamp() {
    return new ValueFormat(ValueType.TIMESTAMP, FIRST_EPOCH_DAY * 86_400, null);
  }

  /** A prefix and at least {@code digitCount} digits. */
  static ValueFormat ofCode(String prefix, int digitCount) {
    return ofText(new Code(new WordList(prefix), digitCount));
  }

  /** Thirteen random-looking letters and digits. */
  static ValueFormat ofToken() {
    return ofText(new Token());
  }

  /** One of the space-separated {@code labels}; an id beyond them gets a numeric suffix. */
  static ValueFormat ofLabel(String labels) {
    return ofText(new Label(new WordList(labels)));
  }

  static ValueFormat ofText(Text text) {
    return new ValueFormat(ValueType.TEXT, 0, text);
  }

  void writeValue(long id, RowSink sink) {
    switch (type) {
      case INTEGER -> sink.appendInteger(firstValue + id);
      case DECIMAL -> sink.appendDecimal(firstValue + id);
      case DATE -> sink.appendDate(Math.toIntExact(firstValue + id));
      case TIMESTAMP -> sink.appendTimestamp(firstValue + id);
      case TEXT -> {
        renderText(id, sink.beginPlainText());
        sink.endPlainText();
      }
    }
  }

  private void renderText(long id, AsciiBuffer output) {
    switch (Objects.requireNonNull(text)) {
      case TextTemplate template -> template.render(id, output);
      case Code code -> {
        code.prefix().appendWord(0, output);
        output.appendDigits(id, code.digitCount());
      }
      case Label(WordList words) -> {
        words.appendWord(id < words.getSize() ? (int) id : 0, output);
        if (id >= words.getSize()) {
          output.appendDigits(id, 1);
        }
      }
      case Token _ -> {
        long bits = Mixing.hash(0, id);
        for (int shift = 0; shift < Long.SIZE; shift += 5) {
          output.append(BASE32_DIGITS.charAt((int) (bits >>> shift) & 31));
        }
      }
    }
  }
}
