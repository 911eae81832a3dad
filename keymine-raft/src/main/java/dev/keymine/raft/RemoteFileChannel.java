package dev.keymine.raft;

import dev.keymine.raft.disk.LocalFiles;
import dev.keymine.rpc.ByteSlice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.function.LongFunction;

/** Reads a file of another member, and keeps only the last chunk. Is not thread-safe. */
final class RemoteFileChannel implements SeekableByteChannel {
  private final long sizeBytes;
  private final LongFunction<ByteSlice> readChunk;
  private ByteSlice chunk = ByteSlice.allocate(0);
  private long chunkOffset = -1;
  private long position;
  private volatile boolean closed;

  /** {@code readChunk} returns the {@link LocalFiles#CHUNK_BYTES} from an offset, or the rest. */
  RemoteFileChannel(long sizeBytes, LongFunction<ByteSlice> readChunk) {
    this.sizeBytes = sizeBytes;
    this.readChunk = readChunk;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    if (position >= sizeBytes) {
      return -1;
    }
    int offsetInChunk = (int) (position % LocalFiles.CHUNK_BYTES);
    if (chunkOffset != position - offsetInChunk) {
      chunk = readChunk.apply(position - offsetInChunk);
      chunkOffset = position - offsetInChunk;
    }
    int byteCount = Math.min(target.remaining(), chunk.length() - offsetInChunk);
    target.put(chunk.data(), chunk.offset() + offsetInChunk, byteCount);
    position += byteCount;
    return byteCount;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long newPosition) {
    position = newPosition;
    return this;
  }

  @Override
  public long size() {
    return sizeBytes;
  }

  @Override
  public int write(ByteBuffer source) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long newSize) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public void close() {
    closed = true;
  }
}
