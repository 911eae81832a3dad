package dev.keymine.storage.csv.stream;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.ReadAheadInputStream;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;

/**
 * Reads a file, and computes the checksum of the bytes read. An I/O error, or a file that has
 * changed when its end is reached, is an unchecked {@code SHARD_UNAVAILABLE}, which distinguishes
 * it from the {@code IOException} of a decoder above this stream.
 */
public final class ChecksumInputStream extends InputStream {
  /** Small enough that the native copy, the heap copy and the hash share the L2 cache. */
  private static final int MAX_READ_BYTES = 64 << 10;

  private final DataFile file;
  private final Object initialVersion;
  private final long initialSizeBytes;
  private final InputStream input;
  private final Checksum checksum = new Checksum();

  /** Opens {@code file}. If it is large, up to {@code readAheadBytes} are read in advance. */
  public ChecksumInputStream(DataFile file, int readAheadBytes) {
    this.file = file;
    initialVersion = file.getVersion();
    initialSizeBytes = file.getSizeBytes();

    try {
      input =
          file.findLocalPath() != null
                  && ReadAheadInputStream.isWorthwhile(initialSizeBytes, readAheadBytes)
              ? file.openLocalPath(path -> new ReadAheadInputStream(path, 0, readAheadBytes))
              : file.openStream();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  @Override
  public int read() {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) {
    try {
      int count = input.read(buffer, offset, Math.min(length, MAX_READ_BYTES));
      if (count > 0) {
        checksum.addBytes(buffer, offset, count);
      } else if (count < 0) {
        checkUnchanged();
        if (checksum.getSizeBytes() != initialSizeBytes) {
          throw createChangedError(file);
        }
      }
      return count;
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  /** Throws {@code SHARD_UNAVAILABLE} if the file was written or replaced since it was opened. */
  void checkUnchanged() {
    if (!file.getVersion().equals(initialVersion)) {
      throw createChangedError(file);
    }
  }

  public static KeymineException createChangedError(DataFile file) {
    return new KeymineException(ErrorCode.SHARD_UNAVAILABLE, file + " changed while it was read");
  }

  public Checksum getChecksum() {
    return checksum;
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }
}
