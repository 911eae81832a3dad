package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.CsvBuffer;
import dev.keymine.testing.warehouse.values.Formats;
import java.util.Arrays;

/**
 * Appends CSV rows to one buffer. A field that equals the same field of the previous row is copied
 * instead of formatted.
 */
final class RowEncoder {
  private final Schema schema;
  private final CsvBuffer buffer;

  // Indexed by field: the last non-NULL value and the range of its text in the buffer.
  private final long[] previousValues;
  private final int[] previousOffsets;
  private final int[] previousLengths;

  RowEncoder(Schema schema, CsvBuffer buffer) {
    this.schema = schema;
    this.buffer = buffer;
    int columnCount = schema.columns().length;
    previousValues = new long[columnCount];
    previousOffsets = new int[columnCount];
    previousLengths = new int[columnCount];
    Arrays.fill(previousValues, Definition.NULL);
  }

  void appendRow(long[] values) {
    buffer.reserveBytes(values.length * Formats.MAX_FIELD_BYTES);
    for (int fieldIndex = 0; fieldIndex < values.length; fieldIndex++) {
      if (fieldIndex > 0) {
        buffer.appendCharacter(',');
      }
      int column = schema.outputOrder()[fieldIndex];
      long value = values[column];
      if (value == Definition.NULL) {
        continue;
      }
      if (value == previousValues[fieldIndex]) {
        buffer.appendCopy(previousOffsets[fieldIndex], previousLengths[fieldIndex]);
      } else {
        previousValues[fieldIndex] = value;
        previousOffsets[fieldIndex] = buffer.getLength();
        schema.columns()[column].format().appendValue(buffer, value);
        previousLengths[fieldIndex] = buffer.getLength() - previousOffsets[fieldIndex];
      }
    }
    buffer.appendCharacter('\r');
    buffer.appendCharacter('\n');
  }
}
