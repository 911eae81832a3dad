package dev.keymine.engine.runtime;

import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;

/**
 * Makes a worker read from {@code holderId}. It fails as any read does, with {@code UNAVAILABLE}
 * and that peer.
 */
public record ProbeLink(String holderId) implements Request<ProbeLink.Padding> {
  /** More than a jumbo frame, since some faulty links drop only full packets. */
  private static final int PADDING_BYTES = 16 << 10;

  /** Asks the holder for padding of the same size. */
  public record Echo(Padding padding) implements Request<Padding> {
    /** Returns one that needs full packets in both directions. */
    public static Echo createPadded() {
      return new Echo(new Padding(new byte[PADDING_BYTES]));
    }
  }

  /** Bytes without a meaning. */
  public record Padding(byte[] bytes) {}

  public static void registerHandlers(RequestRouter router, Transport transport) {
    router.register(Echo.class, Echo::padding);
    router.register(ProbeLink.class, request -> request.callHolder(transport));
  }

  private Padding callHolder(Transport transport) {
    try {
      var _ = transport.call(holderId, Echo.createPadded());
      return new Padding(new byte[0]);
    } catch (KeymineException e) {
      throw e.attributeToPeer(holderId);
    }
  }
}
