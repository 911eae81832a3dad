package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * Reads a file sequentially, with the next blocks being read on other threads. One thread that
 * fills a cold page cache is slower than the parsers (journal/csv-reader.md).
 */
final class ReadAheadInputStream extends InputStream {
  private final AsynchronousFileChannel channel;
  private final Deque<Block> pendingBlocks = new ArrayDeque<>();
  private ByteBuffer current;
  private long nextPosition;
  private boolean ended;

  private record Block(long position, ByteBuffer buffer, Future<Integer> firstRead) {}

  /** Opens {@code file} with {@code blockCount} buffers of {@code blockBytes} each. */
  ReadAheadInputStream(Path file, int blockCount, int blockBytes) throws IOException {
    ByteBuffer memory = ByteBuffer.allocateDirect(blockCount * blockBytes);
    channel = AsynchronousFileChannel.open(file);
    current = memory.slice(0, blockBytes).limit(0);
    for (int i = 1; i < blockCount; i++) {
      startRead(memory.slice(i * blockBytes, blockBytes));
    }
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? current.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, current.remaining());
    current.get(target, offset, count);
    return count;
  }

  /** Returns false at the end of the file. */
  private boolean fillBuffer() throws IOException {
    if (!current.hasRemaining() && !ended) {
      startRead(current.duplicate().clear());
      Block block = pendingBlocks.remove();
      ByteBuffer buffer = block.buffer;
      ended = awaitRead(block.firstRead) < 0;
      while (!ended && buffer.hasRemaining()) {
        ended = awaitRead(channel.read(buffer, block.position + buffer.position())) < 0;
      }
      current = buffer.flip();
    }
    return current.hasRemaining();
  }

  private void startRead(ByteBuffer buffer) {
    pendingBlocks.add(new Block(nextPosition, buffer, channel.read(buffer, nextPosition)));
    nextPosition += buffer.capacity();
  }

  /** A failure closes the stream, so that no later read continues after a missing block. */
  private int awaitRead(Future<Integer> read) throws IOException {
    try {
      return read.get();
    } catch (ExecutionException e) {
      close();
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (InterruptedException e) {
      close();
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  @Override
  public void close() throws IOException {
    pendingBlocks.clear();
    channel.close();
  }
}
