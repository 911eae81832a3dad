package dev.keymine.engine.encoding.values;

/**
 * A list of values in its stored and transmitted form.
 *
 * @param lengths bit-packed; -1 is NULL
 * @param data the concatenated values, followed by padding
 */
public record PackedValues(int count, byte[] lengths, byte[] data) {
  public long getSizeBytes() {
    return (long) lengths.length + data.length;
  }
}
