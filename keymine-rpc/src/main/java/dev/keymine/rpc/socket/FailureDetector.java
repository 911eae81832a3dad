package dev.keymine.rpc.socket;

import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides when the peer of a connection with outstanding requests has failed. On a congested link,
 * TCP's retransmission backoff can stall one connection for longer than any useful timeout. A
 * silent peer is therefore probed on new connections, which have no backoff, and has failed only if
 * it answers none of them. A full link can lose all probes too, so under load the leader decides: a
 * peer that it still hears gets the time of an answered probe. Only the event loop's thread uses
 * this.
 */
final class FailureDetector {
  /** The silence timeouts that a greeting or an answered probe grants. */
  private static final int TIMEOUTS_AFTER_ANSWER = 4;

  /** Ends a connection that a firewall has dropped, although its peer answers probes. */
  static final int MAX_STALLED_TIMEOUTS = 24;

  private static final int TIMEOUT_TICKS = EventLoop.TICKS_PER_SILENCE_TIMEOUT;

  static final int EXTENDED_TIMEOUT_TICKS = TIMEOUTS_AFTER_ANSWER * TIMEOUT_TICKS;

  /** A heartbeat is sent within two ticks, and answered within two more. */
  private static final int FIRST_PROBE_TICK = 4;

  private final Duration silenceTimeout;
  private final Runnable startProbe;
  private final BooleanSupplier isLoaded;
  private final BooleanSupplier isReportedAlive;

  // Both carry over from call to call, so that calls with short timeouts also detect a dead peer.
  private int silentTicks;
  private int remainingTicks = TIMEOUT_TICKS;

  private boolean established;

  /**
   * Whether this node was under load at some tick of the silence, which may itself end the load.
   */
  private boolean wasLoaded;

  /** {@code isReportedAlive} returns whether the leader hears the peer. */
  FailureDetector(
      Duration silenceTimeout,
      Runnable startProbe,
      BooleanSupplier isLoaded,
      BooleanSupplier isReportedAlive) {
    this.isLoaded = isLoaded;
    this.isReportedAlive = isReportedAlive;
    this.silenceTimeout = silenceTimeout;
    this.startProbe = startProbe;
  }

  void recordData() {
    silentTicks = 0;
    wasLoaded = false;
    // A link that has just stalled is likely to lose the next probes too.
    remainingTicks = Math.max(established ? remainingTicks : 0, TIMEOUT_TICKS);
    established = true;
  }

  /** After its greeting the peer is known to run, and may be busy with hundreds of handshakes. */
  void recordGreeting() {
    remainingTicks = EXTENDED_TIMEOUT_TICKS;
  }

  /** Records that the peer has answered a probe. */
  void recordAnswer() {
    if (silentTicks >= FIRST_PROBE_TICK) {
      remainingTicks = EXTENDED_TIMEOUT_TICKS;
    }
  }

  /** Counts a tick with outstanding requests, and throws once the peer has failed. */
  void countTick() throws SocketTimeoutException {
    wasLoaded |= isLoaded.getAsBoolean();
    if (remainingTicks-- <= 0
        && (silentTicks >= EXTENDED_TIMEOUT_TICKS
            || !wasLoaded
            || !isReportedAlive.getAsBoolean())) {
      throw createFailure("and the probes failed or timed out");
    }
    if (silentTicks >= MAX_STALLED_TIMEOUTS * TIMEOUT_TICKS) {
      throw createFailure("although the node answers probes");
    }
    if (++silentTicks >= FIRST_PROBE_TICK
        && remainingTicks < (TIMEOUTS_AFTER_ANSWER - 1) * TIMEOUT_TICKS) {
      startProbe.run();
    }
  }

  private SocketTimeoutException createFailure(String detail) {
    return new SocketTimeoutException(
        "No data for %d ms, %s"
            .formatted(silenceTimeout.toMillis() * silentTicks / TIMEOUT_TICKS, detail));
  }
}
