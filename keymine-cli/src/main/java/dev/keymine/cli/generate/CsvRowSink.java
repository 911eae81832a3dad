package dev.keymine.cli.generate;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/** Formats rows as RFC 4180 text with LF line ends. NULL is the unquoted empty field. */
final class CsvRowSink implements RowSink {
  private static final int SECONDS_PER_DAY = 86_400;

  private final AsciiBuffer output;

  CsvRowSink(AsciiBuffer output) {
    this.output = output;
  }

  @Override
  public void appendNull() {
    output.append(',');
  }

  @Override
  public void appendInteger(long value) {
    output.appendDigits(appendSign(value), 1);
    output.append(',');
  }

  @Override
  public void appendDecimal(long hundredths) {
    long magnitude = appendSign(hundredths);
    output.appendDigits(magnitude / 100, 1);
    appendTwoDigits('.', magnitude % 100);
    output.append(',');
  }

  @Override
  public void appendDate(int epochDay) {
    appendIsoDate(epochDay);
    output.append(',');
  }

  @Override
  public void appendTimestamp(long epochSecond) {
    int second = Math.floorMod(epochSecond, SECONDS_PER_DAY);
    appendIsoDate(Math.floorDiv(epochSecond, SECONDS_PER_DAY));
    appendTwoDigits(' ', second / 3600);
    appendTwoDigits(':', second / 60 % 60);
    appendTwoDigits(':', second % 60);
    output.append(',');
  }

  @Override
  public void appendText(String text) {
    String field = needsQuotes(text) ? '"' + text.replace("\"", "\"\"") + '"' : text;
    output.append(field.getBytes(StandardCharsets.UTF_8));
    output.append(',');
  }

  @Override
  public AsciiBuffer beginPlainText() {
    return output;
  }

  @Override
  public void endPlainText() {
    output.append(',');
  }

  @Override
  public void endRow() {
    output.truncate(output.getLength() - 1);
    output.append('\n');
  }

  private static boolean needsQuotes(String text) {
    return text.isEmpty()
        || text.contains(",")
        || text.contains("\"")
        || text.contains("\n")
        || text.contains("\r");
  }

  /** Appends a minus sign if {@code value} is negative, and returns its magnitude. */
  private long appendSign(long value) {
    if (value < 0) {
      output.append('-');
    }
    return Math.absExact(value);
  }

  private void appendIsoDate(long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    output.appendDigits(date.getYear(), 4);
    appendTwoDigits('-', date.getMonthValue());
    appendTwoDigits('-', date.getDayOfMonth());
  }

  private void appendTwoDigits(char separator, long value) {
    output.appendPacked(separator | (('0' + value / 10) << 8) | (('0' + value % 10) << 16), 3);
  }
}
