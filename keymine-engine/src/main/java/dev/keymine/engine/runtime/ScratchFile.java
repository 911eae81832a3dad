package dev.keymine.engine.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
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
  private final RandomAccessFile file;

  @GuardedBy("this")
  private long sizeBytes;

  public ScratchFile(Path directory) throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(directory), "scratch", ".tmp");
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.deleteIfExists(path);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] data, int offset, int length) throws IOException {
    file.seek(sizeBytes);
    file.write(data, offset, length);
    sizeBytes += length;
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
