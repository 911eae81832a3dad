package dev.keymine.server.worker;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects bytes in memory as chunks that each fit a message. */
final class ChunkedOutputStream extends OutputStream {
  static final int CHUNK_BYTES = 1 << 20;

  private final List<byte[]> chunks = new ArrayList<>();
  private final ByteArrayOutputStream lastChunk = new ByteArrayOutputStream();

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] data, int offset, int length) {
    for (int writtenCount = 0; writtenCount < length; ) {
      if (lastChunk.size() == CHUNK_BYTES) {
        chunks.add(lastChunk.toByteArray());
        lastChunk.reset();
      }
      int count = Math.min(length - writtenCount, CHUNK_BYTES - lastChunk.size());
      lastChunk.write(data, offset + writtenCount, count);
      writtenCount += count;
    }
  }

  /** Returns the bytes written so far, as at least one chunk. */
  List<byte[]> getChunks() {
    return Stream.concat(chunks.stream(), Stream.of(lastChunk.toByteArray())).toList();
  }
}
