package dev.keymine.engine.checkpoint;

import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An open file of frames. A frame is the id of an entry, its length, a CRC-32C of these and of the
 * content, and the content. An interrupt does not close the file.
 */
final class FrameFile implements Closeable {
  private static final int CHECKSUM_OFFSET = Long.BYTES + Integer.BYTES;
  private static final int HEADER_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  /** {@link RandomAccessFile} copies each transfer to native memory. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private final RandomAccessFile file;

  /** {@code mode} is as for {@link RandomAccessFile}. */
  FrameFile(Path path, String mode) throws IOException {
    file = new RandomAccessFile(path.toFile(), mode);
  }

  static long countFrameBytes(Entry entry) {
    return (long) HEADER_BYTES + entry.content().length;
  }

  /** Returns null if the frame at {@code offset} is absent, torn or corrupt. */
  @Nullable Entry readFrame(long offset) throws IOException {
    long remainingBytes = file.length() - offset - HEADER_BYTES;
    if (remainingBytes < 0) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.seek(offset);
    file.readFully(header.array());
    long entryId = header.getLong();
    int length = header.getInt();
    if (length < 0 || length > remainingBytes) {
      return null;
    }
    byte[] content = new byte[length];
    for (int start = 0; start < length; start += TRANSFER_BYTES) {
      file.readFully(content, start, Math.min(TRANSFER_BYTES, length - start));
    }
    return header.getInt() == computeChecksum(header, content) ? new Entry(entryId, content) : null;
  }

  /** Replaces all bytes from {@code offset} on by the frame of {@code entry}. */
  void writeLastFrame(long offset, Entry entry) throws IOException {
    byte[] content = entry.content();
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(entry.entryId()).putInt(content.length);
    header.putInt(computeChecksum(header, content));
    file.setLength(offset);
    file.seek(offset);
    file.write(header.array());
    for (int start = 0; start < content.length; start += TRANSFER_BYTES) {
      file.write(content, start, Math.min(TRANSFER_BYTES, content.length - start));
    }
  }

  void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int computeChecksum(ByteBuffer header, byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(0, CHECKSUM_OFFSET));
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
