package dev.keymine.rpc.socket;

import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * The settings of a {@link SocketTransport}.
 *
 * @param bindAddress port 0 selects a free port
 * @param silenceTimeout after which a silent peer's outstanding requests fail
 * @param idleTimeout after which a connection without requests is closed
 */
public record TransportConfig(
    String nodeId, InetSocketAddress bindAddress, Duration silenceTimeout, Duration idleTimeout) {
  public static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofSeconds(5);

  public TransportConfig(String nodeId, InetSocketAddress bindAddress) {
    this(nodeId, bindAddress, DEFAULT_SILENCE_TIMEOUT, Duration.ofSeconds(60));
  }

  public TransportConfig withSilenceTimeout(Duration timeout) {
    return new TransportConfig(nodeId, bindAddress, timeout, idleTimeout);
  }

  long getIdleTimeoutTicks() {
    return idleTimeout.multipliedBy(EventLoop.TICKS_PER_SILENCE_TIMEOUT).dividedBy(silenceTimeout);
  }
}
