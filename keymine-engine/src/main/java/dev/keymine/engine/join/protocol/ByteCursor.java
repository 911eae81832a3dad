package dev.keymine.engine.join.protocol;

/** Reads and writes unsigned LEB128 varints at a position in an array. */
public final class ByteCursor {
  public final byte[] data;
  public int position;

  public ByteCursor(byte[] data, int position) {
    this.data = data;
    this.position = position;
  }

  public static int countVarintBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public long readVarint() {
    byte next = data[position++];
    long value = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = data[position++];
      value |= (next & 0x7fL) << shift;
    }
    return value;
  }

  public void writeVarint(long value) {
    long remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      data[position++] = (byte) (remaining | 0x80);
    }
    data[position++] = (byte) remaining;
  }
}
