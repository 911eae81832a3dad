package dev.keymine.storage.s3;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.utils.IoUtils;

/** A range of one version of an object. A response that breaks off is resumed where it ended. */
final class S3InputStream extends InputStream {
  // A read fails after both limits. Each attempt has the client's own retries, and may time out.
  private static final int MIN_ATTEMPT_COUNT = 4;
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(25);
  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes .*/(\\d{1,18})");

  private final @Nullable String endpoint;
  private final FileReference file;
  private final long endOffset;
  private long offset;
  private long nextRequestBytes;
  private long responseEndOffset;
  private @Nullable ResponseInputStream<GetObjectResponse> response;

  /** {@code firstRequestBytes} bounds what is transferred if only the start is read. */
  S3InputStream(
      @Nullable String endpoint,
      FileReference file,
      long offset,
      long endOffset,
      long firstRequestBytes) {
    this.endpoint = endpoint;
    this.file = file;
    this.offset = offset;
    this.endOffset = endOffset;
    nextRequestBytes = firstRequestBytes;
  }

  @Override
  public int read() {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int bufferOffset, int length) {
    if (length == 0 || offset >= endOffset) {
      return length == 0 ? 0 : -1;
    }
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return readResponse(buffer, bufferOffset, length);
      } catch (IOException | SdkException e) {
        close();
        if ((attemptCount >= MIN_ATTEMPT_COUNT
                && System.nanoTime() - startNanos > RETRY_PERIOD.toNanos())
            || Thread.currentThread().isInterrupted()) {
          throw InputErrors.createUnavailable(file.path(), new IOException(e.getMessage(), e));
        }
      }
      try {
        Thread.sleep(S3Clients.BACKOFF.computeDelay(attemptCount));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
    }
  }

  private int readResponse(byte[] buffer, int bufferOffset, int length) throws IOException {
    boolean isFirstRead = response == null;
    if (response == null) {
      responseEndOffset = offset + Math.min(nextRequestBytes, endOffset - offset);
      nextRequestBytes = Long.MAX_VALUE;
      response = requestRange();
      checkHeader(response.response());
    }
    int count = response.read(buffer, bufferOffset, length);
    if (count < 0) {
      throw new EOFException("the response ended at offset " + offset);
    }
    if (isFirstRead) {
      // A byte of the body shows that the header was not cut inside its ETag.
      checkVersion(response.response().eTag());
    }
    offset += count;
    if (offset == responseEndOffset) {
      // Unlike abort, this keeps the connection for the next request.
      response.close();
      response = null;
    }
    return count;
  }

  /** Throws {@code IOException} if a retry may help, since the header may have been cut. */
  private void checkHeader(GetObjectResponse header) throws IOException {
    Long length = header.contentLength();
    if (length == null || length < responseEndOffset - offset) {
      throw new IOException(
          "the store did not return the requested range: Content-Length=" + length);
    }
    if (length > responseEndOffset - offset) {
      throw abortResponse("the store did not return the requested range");
    }
    Matcher range = CONTENT_RANGE.matcher(Objects.requireNonNullElse(header.contentRange(), ""));
    // The size may be from a HEAD response that was cut inside its Content-Length.
    if (range.matches() && Long.parseLong(range.group(1)) > file.sizeBytes()) {
      throw abortResponse(
          "the object has %s bytes, expected %d".formatted(range.group(1), file.sizeBytes()));
    }
  }

  /** Some stores ignore {@code If-Match}, and would return ranges of different versions. */
  private void checkVersion(@Nullable String eTag) {
    String version = file.version();
    if (eTag != null && version != null && !unquoteTag(eTag).equals(unquoteTag(version))) {
      throw abortResponse(S3Clients.CHANGED_OBJECT);
    }
  }

  /** Some stores omit the quotes in listings, and a proxy may mark a tag as weak. */
  private static String unquoteTag(String eTag) {
    return (eTag.startsWith("W/") ? eTag.substring(2) : eTag).replace("\"", "");
  }

  private KeymineException abortResponse(String cause) {
    close();
    return InputErrors.createUnavailable(file.path(), new IOException(cause));
  }

  private ResponseInputStream<GetObjectResponse> requestRange() {
    S3Path object = S3Path.parse(file.path());
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(object.bucket())
            .key(object.key())
            .ifMatch(file.version())
            .range("bytes=" + offset + "-" + (responseEndOffset - 1))
            .build();
    return S3Clients.call(endpoint, file.path(), client -> client.getObject(request));
  }

  @Override
  public void close() {
    if (response != null) {
      response.abort();
      IoUtils.closeQuietly(response, null);
      response = null;
    }
  }
}
