package dev.keymine.cli.process;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * File descriptor 1 without the lock and the encoder of System.out, and without its lost errors.
 */
public final class StandardOutputStream extends OutputStream {
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FILE_TYPE_FIFO = 0x1000;

  private final FileOutputStream descriptor = new FileOutputStream(FileDescriptor.out);

  /** The reader of standard output has closed the pipe. */
  public static final class BrokenPipeException extends IOException {
    private static final long serialVersionUID = 1L;

    BrokenPipeException(IOException cause) {
      super(cause);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      descriptor.write(bytes, offset, length);
    } catch (IOException failure) {
      // Java exposes errno only as localized text, so the file type identifies EPIPE.
      int mode = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      if ((mode & FILE_TYPE_MASK) == FILE_TYPE_FIFO) {
        throw new BrokenPipeException(failure);
      }
      throw new IOException("Cannot write standard output: " + failure.getMessage(), failure);
    }
  }
}
