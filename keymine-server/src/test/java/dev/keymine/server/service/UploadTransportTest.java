package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.ListUploads;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UploadTransportTest {
  private final List<CompletableFuture<?>> replies = new CopyOnWriteArrayList<>();
  private final Transport silentTransport =
      new Transport() {
        @Override
        public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
          CompletableFuture<R> reply = new CompletableFuture<>();
          replies.add(reply);
          return reply;
        }
      };

  @Test
  void failsAndCancelsARequestThatGetsNoReply() {
    Transport transport = new UploadTransport(silentTransport, Duration.ofMillis(1));

    KeymineException failure =
        catchThrowableOfType(
            KeymineException.class, () -> transport.call("worker-0", new ListUploads()));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("worker-0").matches(UploadTransport::isTimeout);
    waitUntil(replies.getFirst()::isCancelled);
  }

  @Test
  void allowsOneMoreSecondForEachTwoMebibytesOfAFile() {
    Upload upload = new Upload("0123456789abcdef", "orders.csv", 10L << 30, Upload.NO_EXPIRY);

    assertThat(((UploadTransport) UploadTransport.createForFile(silentTransport, upload)).timeout())
        .hasSeconds(30 + 5120);
  }
}
