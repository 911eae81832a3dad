package dev.keymine.engine.rule.driver;

import dev.keymine.common.BigEndian;
import java.io.IOException;
import java.io.OutputStream;

/** A buffered stream of big-endian fields. Unlike those of the JDK, it takes no lock for each. */
final class RecordWriter extends OutputStream {
  private final OutputStream target;
  private final byte[] buffer;
  private int position;

  RecordWriter(OutputStream target, int bufferBytes) {
    this.target = target;
    buffer = new byte[bufferBytes];
  }

  @Override
  public void write(int value) throws IOException {
    buffer[allocateBytes(1)] = (byte) value;
  }

  void writeInt(int value) throws IOException {
    BigEndian.setInt(buffer, allocateBytes(Integer.BYTES), value);
  }

  void writeLong(long value) throws IOException {
    BigEndian.setLong(buffer, allocateBytes(Long.BYTES), value);
  }

  @Override
  public void write(byte[] data, int start, int length) throws IOException {
    for (int offset = 0, partBytes; offset < length; offset += partBytes) {
      partBytes = Math.min(length - offset, buffer.length);
      System.arraycopy(data, start + offset, buffer, allocateBytes(partBytes), partBytes);
    }
  }

  @Override
  public void flush() throws IOException {
    writeBuffer();
    target.flush();
  }

  private int allocateBytes(int sizeBytes) throws IOException {
    if (sizeBytes > buffer.length - position) {
      writeBuffer();
    }
    position += sizeBytes;
    return position - sizeBytes;
  }

  private void writeBuffer() throws IOException {
    target.write(buffer, 0, position);
    position = 0;
  }
}
