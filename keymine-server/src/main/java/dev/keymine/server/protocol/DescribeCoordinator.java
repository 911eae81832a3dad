package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;

/** The leader's question for the version and the readiness of another coordinator. */
public record DescribeCoordinator() implements Request<DescribeCoordinator.Reply> {
  /** {@code joined} once the coordinator has caught up and may vote. */
  public record Reply(String version, boolean joined) {}
}
