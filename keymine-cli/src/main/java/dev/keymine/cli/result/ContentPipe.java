package dev.keymine.cli.result;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IOFunction;

/** Lets another thread read content while it is written. */
final class ContentPipe {
  private static final int MAX_CHUNK_COUNT = 32;
  private static final long POLL_MILLIS = 20;

  /** An empty chunk is the end. */
  private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(MAX_CHUNK_COUNT);

  private ContentPipe() {}

  /**
   * Runs {@code writer} on this thread, and returns the result of {@code reader}, which must read
   * to the end. It sees the end only once {@code writer} has succeeded, and is otherwise
   * interrupted.
   */
  static <T> T transferContent(OutputFile.ContentWriter writer, IOFunction<InputStream, T> reader)
      throws IOException {
    ContentPipe pipe = new ContentPipe();
    FutureTask<T> result = new FutureTask<>(() -> reader.apply(pipe.new Source()));
    Thread thread = Thread.ofPlatform().name("pipe-reader").start(result);
    try {
      Sink sink = pipe.new Sink(result);
      writer.writeContent(sink);
      sink.addChunk(new byte[0]);
      return Futures.await(result);
    } catch (IOException | RuntimeException e) {
      // A failure of the reader is the cause of the writer's.
      if (result.state() == Future.State.FAILED) {
        if (result.exceptionNow() instanceof IOException cause) {
          throw cause;
        }
        throw KeymineException.from(result.exceptionNow());
      }
      throw e;
    } finally {
      thread.interrupt();
      Futures.joinUninterruptibly(thread);
    }
  }

  private static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The transfer was interrupted");
  }

  private final class Sink extends OutputStream {
    private final Future<?> reader;

    Sink(Future<?> reader) {
      this.reader = reader;
    }

    @Override
    public void write(int value) throws IOException {
      addChunk(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      if (length > 0) {
        addChunk(Arrays.copyOfRange(data, offset, offset + length));
      }
    }

    void addChunk(byte[] chunk) throws IOException {
      try {
        while (!chunks.offer(chunk, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
          if (reader.isDone()) {
            throw new IOException("The reader of the content has ended");
          }
        }
      } catch (InterruptedException e) {
        throw restoreInterrupt();
      }
    }
  }

  private final class Source extends InputStream {
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean hasEnded;

    @Override
    public int read() throws IOException {
      return awaitBytes() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (length > 0 && !awaitBytes()) {
        return -1;
      }
      int count = Math.min(length, chunk.remaining());
      chunk.get(buffer, offset, count);
      return count;
    }

    /** Returns false at the end. */
    private boolean awaitBytes() throws IOException {
      if (!chunk.hasRemaining() && !hasEnded) {
        try {
          chunk = ByteBuffer.wrap(chunks.take());
        } catch (InterruptedException e) {
          throw restoreInterrupt();
        }
        hasEnded = !chunk.hasRemaining();
      }
      return !hasEnded;
    }
  }
}
