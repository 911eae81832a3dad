package dev.keymine.cli.admin;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes for a pipe in an unnamed temporary file, so that they can be discarded. Those who
 * write to a pipe may lack the space, so it passes all bytes on once the file reaches its limit.
 */
final class DeferredOutput extends OutputStream {
  private final OutputStream target;
  private final long limitBytes;
  private @Nullable FileChannel spool;
  private long spooledBytes;

  DeferredOutput(OutputStream target, Path directory, long limitBytes) {
    this.target = target;
    this.limitBytes = limitBytes;
    try {
      // On Linux, the file is unlinked as soon as it is open.
      spool =
          FileChannel.open(
              Files.createTempFile(directory, "keymine-", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException _) {
      spool = null;
    }
  }

  /** Uses up to half of the free space of the temporary directory. */
  static DeferredOutput open(OutputStream target) {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    return new DeferredOutput(target, directory, directory.toFile().getUsableSpace() / 2);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] data, int offset, int length) throws IOException {
    if (!trySpool(data, offset, length)) {
      releaseBytes();
      target.write(data, offset, length);
    }
  }

  private boolean trySpool(byte[] data, int offset, int length) {
    if (spool == null || spooledBytes + length > limitBytes) {
      return false;
    }
    try {
      for (ByteBuffer bytes = ByteBuffer.wrap(data, offset, length); bytes.hasRemaining(); ) {
        spool.write(bytes);
      }
      spooledBytes += length;
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Forgets all written bytes, or returns false if the target has received them. */
  boolean tryDiscard() throws IOException {
    if (spool != null) {
      spool.truncate(0);
      spooledBytes = 0;
    }
    return spool != null;
  }

  /** Passes the kept bytes, and from now on all others, to the target. */
  void releaseBytes() throws IOException {
    if (spool != null) {
      Channels.newInputStream(spool.truncate(spooledBytes).position(0)).transferTo(target);
      close();
    }
  }

  /** Discards the kept bytes, and leaves the target open. */
  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }
}
