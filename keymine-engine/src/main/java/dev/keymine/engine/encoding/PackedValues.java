package dev.keymine.engine.encoding;

/**
 * A list of values in its stored and transmitted form.
 *
 * @param lengths bit-packed; -1 is NULL
 * @param data the concatenated values, followed by padding
 */
public record PackedValues(int count, byte[] lengths, byte[] data) {
  long getSizeBytes() {
    return (long) lengths.length + data.length;
  }
}
