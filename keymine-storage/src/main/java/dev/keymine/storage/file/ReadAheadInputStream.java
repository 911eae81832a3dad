package dev.keymine.storage.file;

import dev.keymine.common.DirectIo;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Reads a file sequentially, with the next blocks being read on other threads. Direct reads bypass
 * the page cache, which costs more CPU time to fill than the text takes to parse (journal/scan.md).
 */
public final class ReadAheadInputStream extends InputStream {
  private static final int BLOCK_COUNT = 8;

  /** A range is read ahead if it fills the buffers this many times. */
  private static final int MIN_FILL_COUNT = 16;

  public static final int ALIGNMENT_BYTES = DirectIo.ALIGNMENT_BYTES;

  private static final int CACHE_SAMPLE_COUNT = 4;

  /** Files of other users are assumed to be cached below this size. */
  private static final long MAX_ASSUMED_CACHED_BYTES = 1L << 30;

  private final AsynchronousFileChannel channel;
  private final long sizeBytes;
  private final Deque<Block> pendingBlocks = new ArrayDeque<>();
  private ByteBuffer current;
  private long nextPosition;
  private boolean ended;

  private record Block(long position, ByteBuffer buffer, Future<Integer> firstRead) {}

  /**
   * Opens {@code file} at a multiple of {@link #ALIGNMENT_BYTES}. Requires {@link #isWorthwhile}.
   */
  public ReadAheadInputStream(Path file, long startOffset, int readAheadBytes) throws IOException {
    this(
        file,
        startOffset,
        BLOCK_COUNT,
        Integer.highestOneBit(readAheadBytes / BLOCK_COUNT),
        !isCached(file));
  }

  /**
   * Opens {@code file} with {@code blockCount} buffers of {@code blockBytes} each. If {@code
   * direct}, that is a multiple of 64 KiB.
   */
  ReadAheadInputStream(Path file, long startOffset, int blockCount, int blockBytes, boolean direct)
      throws IOException {
    nextPosition = startOffset;
    ByteBuffer memory =
        ByteBuffer.allocateDirect(blockCount * blockBytes + 2 * ALIGNMENT_BYTES)
            .alignedSlice(ALIGNMENT_BYTES);
    channel =
        direct && DirectIo.supportsReads(file, memory)
            ? AsynchronousFileChannel.open(file, DirectIo.getOpenOption())
            : AsynchronousFileChannel.open(file);
    sizeBytes = channel.size();
    current = memory.slice(0, blockBytes).limit(0);
    for (int i = 1; i < blockCount; i++) {
      startRead(memory.slice(i * blockBytes, blockBytes));
    }
  }

  /** Returns whether buffers of {@code readAheadBytes} pay for a range of {@code rangeBytes}. */
  public static boolean isWorthwhile(long rangeBytes, int readAheadBytes) {
    return readAheadBytes >= BLOCK_COUNT * ALIGNMENT_BYTES
        && rangeBytes / MIN_FILL_COUNT >= readAheadBytes;
  }

  /** Returns whether samples from the second half of {@code file} are in the page cache. */
  public static boolean isCached(Path file) {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      long size = channel.size();
      // Linux reports every page as resident to a process that may not write the file.
      if (!Files.isWritable(file)) {
        return size < MAX_ASSUMED_CACHED_BYTES;
      }
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
      return IntStream.range(CACHE_SAMPLE_COUNT, 2 * CACHE_SAMPLE_COUNT)
          .allMatch(i -> mapping.asSlice(size * i / (2 * CACHE_SAMPLE_COUNT), 1).isLoaded());
    } catch (IOException e) {
      // Some file systems cannot map files. The read that follows reports any other failure.
      return true;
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
        long position = block.position + buffer.position();
        // A direct read may fail at the end of the file, which is not aligned.
        ended = position == sizeBytes || awaitRead(channel.read(buffer, position)) < 0;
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
