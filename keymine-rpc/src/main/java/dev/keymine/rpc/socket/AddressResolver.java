package dev.keymine.rpc.socket;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Finds the current address of a node. It is asked for every new connection, and may block. */
@FunctionalInterface
public interface AddressResolver {
  /** Returns null for an unknown node. A host name in the result is looked up again. */
  @Nullable InetSocketAddress resolveAddress(String nodeId);

  /** Returns whether the cluster's leader currently hears the node. It must not block. */
  default boolean isReportedAlive(String nodeId) {
    return false;
  }
}
