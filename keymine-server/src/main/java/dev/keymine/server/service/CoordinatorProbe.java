package dev.keymine.server.service;

import dev.keymine.api.cluster.CoordinatorView;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.rpc.Transport;
import dev.keymine.server.config.CoordinatorConfig;
import dev.keymine.server.protocol.DescribeCoordinator;
import dev.keymine.server.protocol.FetchLoss;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Asks the other coordinators for their state. */
record CoordinatorProbe(Transport transport) {
  private static final long TIMEOUT_MILLIS = 1_000;

  List<CoordinatorView> describeMembers(CoordinatorConfig config) {
    return Futures.mapConcurrently(
        config.members(),
        config.members().size(),
        member ->
            member.id().equals(config.getId())
                ? new CoordinatorView(
                    member.id(), member.apiUrl(), CoordinatorView.State.LEADER, Version.CURRENT)
                : describeFollower(member));
  }

  /** Returns false for a silent leader too, whose exclusion a forced rejoin then demands. */
  boolean hasLoss(String leaderId) {
    try {
      // The forced rejoin needs the rest of the time for which its client waits.
      return Futures.await(
              transport
                  .send(leaderId, new FetchLoss())
                  .orTimeout(TIMEOUT_MILLIS / 2, TimeUnit.MILLISECONDS))
          .hasLoss();
    } catch (KeymineException _) {
      return false;
    }
  }

  private CoordinatorView describeFollower(CoordinatorConfig.Member member) {
    try {
      DescribeCoordinator.Reply reply =
          Futures.await(
              transport
                  .send(member.id(), new DescribeCoordinator())
                  .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
      return new CoordinatorView(
          member.id(),
          member.apiUrl(),
          reply.joined() ? CoordinatorView.State.FOLLOWER : CoordinatorView.State.UNREADY,
          reply.version());
    } catch (KeymineException failure) {
      return new CoordinatorView(member.id(), member.apiUrl(), CoordinatorView.State.DOWN, null);
    }
  }
}
