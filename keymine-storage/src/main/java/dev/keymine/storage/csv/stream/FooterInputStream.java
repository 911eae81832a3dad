package dev.keymine.storage.csv.stream;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Omits the last physical lines of a text, whatever quotes they hold. */
final class FooterInputStream extends InputStream {
  private static final int INITIAL_BUFFER_BYTES = 64 << 10;

  private final InputStream input;
  private final DataFile file;
  private final int footerLineCount;
  private final boolean carriageReturnIsText;

  /** The bytes in {@code [position, limit)} precede the footer; {@code [limit, end)} may be it. */
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];

  private int position;
  private int limit;
  private int end;
  private boolean ended;

  FooterInputStream(
      InputStream input, DataFile file, int footerLineCount, boolean carriageReturnIsText) {
    this.input = input;
    this.file = file;
    this.footerLineCount = footerLineCount;
    this.carriageReturnIsText = carriageReturnIsText;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? buffer[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    return count;
  }

  /** Returns false at the footer. */
  private boolean fillBuffer() throws IOException {
    while (position == limit && !ended) {
      end -= limit;
      System.arraycopy(buffer, limit, buffer, 0, end);
      if (end > TextInput.MAX_RECORD_BYTES) {
        throw new IOException(
            "the lines of --skip-footer %d exceed the limit of %d MiB"
                .formatted(footerLineCount, TextInput.MAX_RECORD_BYTES >> 20));
      }
      if (2 * end > buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * buffer.length);
      }
      end += input.readNBytes(buffer, end, buffer.length - end);
      ended = end < buffer.length;
      position = 0;
      limit = findFooterStart();
    }
    return position < limit;
  }

  /** Returns where the footer would start if the text ended at {@code end}. */
  private int findFooterStart() {
    int remainingCount = footerLineCount;
    boolean hasSingleCarriageReturn = false;
    for (int start = end - 1; start > 0; start--) {
      byte previous = buffer[start - 1];
      boolean afterCarriageReturn = previous == '\r' && buffer[start] != '\n';
      hasSingleCarriageReturn |= afterCarriageReturn;
      if ((previous == '\n' || afterCarriageReturn) && --remainingCount == 0) {
        if (ended && carriageReturnIsText && hasSingleCarriageReturn) {
          throw InputErrors.createInvalidInput(
              file,
              "a single carriage return decides where the lines of --skip-footer %d start, but it may be text, since the rows do not all end in one; convert the file to one line end"
                  .formatted(footerLineCount));
        }
        return start;
      }
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
