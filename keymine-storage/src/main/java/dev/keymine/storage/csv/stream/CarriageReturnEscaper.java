package dev.keymine.storage.csv.stream;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;

/**
 * Rewrites each carriage return of backslash-escaped text as {@code \r}, as PostgreSQL writes it.
 * MySQL leaves it unescaped, and everything that reads the text would take it for a line end.
 */
final class CarriageReturnEscaper extends InputStream {
  private final InputStream input;
  private final DataFile file;
  private final byte[] buffer = new byte[16 << 10];
  private int position;
  private int end;

  /** Whether the last byte returned was a backslash that escapes the next one. */
  private boolean escaped;

  /** Whether the last two bytes returned were {@code \N}. */
  private boolean afterNull;

  CarriageReturnEscaper(InputStream input, DataFile file) {
    this.input = input;
    this.file = file;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (position == end && length > 0) {
      position = 0;
      end = input.readNBytes(buffer, 0, buffer.length);
      if (end == 0) {
        return -1;
      }
    }
    int count = 0;
    for (; count < length && position < end; count++) {
      byte value = buffer[position++];
      if (value == '\r') {
        if (afterNull) {
          throw InputErrors.createInvalidInput(
              file,
              "a carriage return follows \\N, so it is a line end, but other rows end differently; convert the file to one line end");
        }
        value = (byte) (escaped ? 'r' : '\\');
        position -= escaped ? 0 : 1;
      }
      afterNull = escaped && value == 'N';
      escaped = !escaped && value == '\\';
      target[offset + count] = value;
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
