package dev.keymine.cli.generate;

/** Receives the values of generated rows, in column order. */
interface RowSink {
  void appendNull();

  void appendInteger(long value);

  /** Appends {@code hundredths / 100}. */
  void appendDecimal(long hundredths);

  void appendDate(int epochDay);

  void appendTimestamp(long epochSecond);

  /** Appends the first {@code length} bytes, which are UTF-8. The caller may reuse the array. */
  void appendText(byte[] bytes, int length);

  void endRow();
}
