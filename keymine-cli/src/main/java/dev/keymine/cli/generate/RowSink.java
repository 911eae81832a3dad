package dev.keymine.cli.generate;

/** Receives the values of generated rows, in column order. */
interface RowSink {
  void appendNull();

  void appendInteger(long value);

  /** Appends {@code hundredths / 100}. */
  void appendDecimal(long hundredths);

  void appendDate(int epochDay);

  void appendTimestamp(long epochSecond);

  void appendText(String text);

  /** Starts a non-empty text without commas, quotes or line ends, to be appended to the buffer. */
  AsciiBuffer beginPlainText();

  void endPlainText();

  void endRow();
}
