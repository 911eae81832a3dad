package dev.keymine.server.worker;

import dev.keymine.rpc.socket.AddressResolver;
import dev.keymine.server.config.WorkerConfig;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Tells a worker's transport the addresses of the other nodes, and which ones the leader hears. */
public record PeerResolver(WorkerConfig config, LeaderClient leader, MembershipCache membership)
    implements AddressResolver {
  @Override
  public @Nullable InetSocketAddress resolveAddress(String nodeId) {
    InetSocketAddress coordinator = config.coordinators().get(nodeId);
    return coordinator == null ? membership.resolveAddress(nodeId) : coordinator;
  }

  /** A worker that is cut off itself has only an outdated membership. */
  @Override
  public boolean isReportedAlive(String nodeId) {
    return leader.hasAcceptedHeartbeatWithin(config.transport().silenceTimeout())
        && membership.isAlive(nodeId);
  }
}
