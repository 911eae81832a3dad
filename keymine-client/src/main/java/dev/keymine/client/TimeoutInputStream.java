package dev.keymine.client;

import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A response body with a timeout for each read. The read timeout of {@code HttpURLConnection} would
 * also limit the wait for the header, and cannot be changed after it.
 */
final class TimeoutInputStream extends InputStream {
  private final InputStream body;
  private final long timeoutMillis;

  /** The interrupt of a virtual thread closes the socket that it reads. */
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("api-download").factory());

  TimeoutInputStream(InputStream body, long timeoutMillis) {
    this.body = body;
    this.timeoutMillis = timeoutMillis;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return readNBytes(buffer, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    Future<Integer> readLength = executor.submit(() -> body.read(buffer, offset, length));
    try {
      return readLength.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      throw new SocketTimeoutException("Read timed out after " + timeoutMillis + " ms");
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw KeymineException.from(failure);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(interrupt);
    }
  }

  /** Ends a read that has timed out, and waits for it, since it may still write to its buffer. */
  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    executor.close();
    body.close();
  }
}
