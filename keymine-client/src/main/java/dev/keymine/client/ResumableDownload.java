package dev.keymine.client;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;

/**
 * Copies a response body to an output over several attempts. Each attempt reads the body from its
 * start, and verifies and skips the bytes that were already written.
 */
final class ResumableDownload {
  private final OutputStream output;
  private final byte[] buffer = new byte[1 << 16];
  private final CRC32C writtenChecksum = new CRC32C();
  private long writtenBytes;

  ResumableDownload(OutputStream output) {
    this.output = output;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Throws {@code IOException} for a failed read, {@code UncheckedIOException} for a write. */
  void copyBody(InputStream body) throws IOException {
    skipWrittenBytes(body);
    for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
      try {
        output.write(buffer, 0, length);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      writtenChecksum.update(buffer, 0, length);
      writtenBytes += length;
    }
  }

  private void skipWrittenBytes(InputStream body) throws IOException {
    CRC32C checksum = new CRC32C();
    long remainingBytes = writtenBytes;
    while (remainingBytes > 0) {
      int length = body.read(buffer, 0, (int) Math.min(buffer.length, remainingBytes));
      if (length < 0) {
        break;
      }
      checksum.update(buffer, 0, length);
      remainingBytes -= length;
    }
    if (remainingBytes > 0 || checksum.getValue() != writtenChecksum.getValue()) {
      throw new KeymineException(
          ErrorCode.INTERNAL,
          "The output is truncated: the resumed download differs from the first "
              + writtenBytes
              + " bytes",
          new ChangedResponseException());
    }
  }
}
