package dev.keymine.rpc.socket;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.codec.RequestCodec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request that awaits its reply. The future's dependents run on a virtual thread, never on the
 * event loop.
 *
 * @param sharesConnection whether the flow prefers a lightly used connection to a new one
 */
record Call(
    long id,
    String nodeId,
    String flowId,
    long requestBytes,
    boolean sharesConnection,
    RequestCodec codec,
    CompletableFuture<@Nullable Object> reply) {
  void completeWith(IncomingMessage message) {
    Thread.startVirtualThread(() -> {
      try {
        reply.complete(codec.decodeReply(message.getMessage()));
      } catch (RuntimeException | Error e) {
        reply.completeExceptionally(KeymineException.from(e));
      }
    });
  }

  void failWith(Throwable cause) {
    KeymineException failure =
        cause instanceof KeymineException known
            ? known
            : new KeymineException(
                ErrorCode.UNAVAILABLE,
                "Node " + nodeId + " is unavailable: " + KeymineException.describeCause(cause),
                cause);
    Thread.startVirtualThread(() -> reply.completeExceptionally(failure));
  }
}
