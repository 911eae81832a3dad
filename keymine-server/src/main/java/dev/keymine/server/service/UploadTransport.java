package dev.keymine.server.service;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Fails a request for a worker's uploaded files with {@code UNAVAILABLE} after {@code timeout}. A
 * worker whose disk hangs still answers liveness probes, so the request would otherwise never end.
 */
record UploadTransport(Transport transport, Duration timeout) implements Transport {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;

  static Transport createForListing(Transport transport) {
    return new UploadTransport(transport, LISTING_TIMEOUT);
  }

  /** The timeout suffices to read or sync the whole file of {@code upload} on a slow disk. */
  static Transport createForFile(Transport transport, Upload upload) {
    return new UploadTransport(
        transport, FILE_TIMEOUT.plusSeconds(upload.sizeBytes() / MIN_BYTES_PER_SECOND));
  }

  static boolean isTimeout(KeymineException failure) {
    return failure.getCause() instanceof TimeoutException;
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    CompletableFuture<R> reply = transport.send(nodeId, request);
    CompletableFuture<R> limitedReply =
        reply
            .copy()
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new KeymineException(
                            ErrorCode.UNAVAILABLE,
                            "Worker %s did not answer %s within %d s; check its disk"
                                .formatted(
                                    nodeId,
                                    request.getClass().getSimpleName(),
                                    timeout.toSeconds()),
                            failure)
                        : failure));
    var _ = limitedReply.whenComplete((_, _) -> reply.cancel(true));
    return limitedReply;
  }
}
