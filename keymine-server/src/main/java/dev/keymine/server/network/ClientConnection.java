package dev.keymine.server.network;

import dev.keymine.server.network.codec.EncodedMessage;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The end of a connection that sends requests. It sends heartbeats while any is outstanding. */
final class ClientConnection extends Connection {
  private final TransportConfig config;
  private final Consumer<ClientConnection> closeListener;
  private final Map<Long, Call> calls = new HashMap<>();
  private final Map<String, Integer> callCountsByFlow = new HashMap<>();
  private int idleTicks;

  /** Carries over from call to call, so that calls with short timeouts also detect a dead peer. */
  private int silentTicks;

  ClientConnection(
      EventLoop loop, TransportConfig config, Consumer<ClientConnection> closeListener) {
    super(loop);
    this.config = config;
    this.closeListener = closeListener;
  }

  void startCall(Call call, EncodedMessage request) {
    idleTicks = 0;
    calls.put(call.id(), call);
    callCountsByFlow.merge(call.flowId(), 1, Integer::sum);
    sendMessage(call.id(), request);
  }

  void cancelCall(long callId) {
    if (removeCall(callId) != null) {
      removeMessage(callId);
      sendControlFrame(FrameHeader.Type.CANCEL, callId);
    }
  }

  boolean isIdle() {
    return calls.isEmpty();
  }

  boolean carriesFlow(String flowId) {
    return callCountsByFlow.containsKey(flowId);
  }

  @Override
  public void handleMessage(long messageId, IncomingMessage message) {
    Call call = removeCall(messageId);
    if (call != null) {
      call.completeWith(message);
    }
  }

  @Override
  public void handleCancel(long messageId) {
    // The server dropped the reply to a call that has already been cancelled here.
  }

  @Override
  boolean checkLiveness(boolean receivedData) throws IOException {
    if (receivedData) {
      silentTicks = 0;
    }
    if (calls.isEmpty()) {
      if (++idleTicks > config.getIdleTimeoutTicks()) {
        throw new SocketTimeoutException("No request for " + config.idleTimeout());
      }
      return false;
    }
    if (silentTicks++ >= EventLoop.TICKS_PER_SILENCE_TIMEOUT) {
      throw new SocketTimeoutException("No data for " + config.silenceTimeout().toMillis() + " ms");
    }
    return true;
  }

  @Override
  void handleClose(Throwable cause) {
    closeListener.accept(this);
    for (Call call : calls.values()) {
      call.failWith(cause);
    }
    calls.clear();
  }

  private @Nullable Call removeCall(long callId) {
    Call call = calls.remove(callId);
    if (call != null) {
      callCountsByFlow.computeIfPresent(call.flowId(), (_, count) -> count == 1 ? null : count - 1);
    }
    return call;
  }
}
