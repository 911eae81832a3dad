package dev.keymine.engine.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A temporary file that is only appended to. It is unlinked at once, so a crash leaves nothing
 * behind, and an interrupt does not close it. Thread-safe.
 */
public final class ScratchFile extends OutputStream {
  private final SharedDisk disk;
  private final RandomAccessFile file;

  @GuardedBy("this")
  private long sizeBytes;

  /** Throws {@code DISK_FULL} if the file cannot be created. */
  public ScratchFile(SharedDisk disk) throws IOException {
    this.disk = disk;
    Path path;
    try {
      path = disk.createTemporaryFile("scratch");
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.deleteIfExists(path);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Throws {@code DISK_FULL} if the write fails, and an {@link IOException} once closed. */
  @Override
  public synchronized void write(byte[] data, int offset, int length) throws IOException {
    long position = sizeBytes;
    disk.writeWithEviction(length, () -> writeAt(position, data, offset, length));
    sizeBytes += length;
  }

  private void writeAt(long position, byte[] data, int offset, int length) throws IOException {
    file.seek(position);
    try {
      file.write(data, offset, length);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private KeymineException createWriteFailure(IOException cause) {
    return new KeymineException(
        ErrorCode.DISK_FULL,
        "Cannot write a scratch file in %s: %s".formatted(disk.getDirectory(), cause.getMessage()),
        cause);
  }

  /** Appends {@code data}, and returns its offset. */
  public synchronized long appendBytes(byte[] data) throws IOException {
    write(data);
    return sizeBytes - data.length;
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  public synchronized byte[] readBytes(long offset, int length) throws IOException {
    byte[] data = new byte[length];
    file.seek(offset);
    file.readFully(data);
    return data;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
