package dev.keymine.cli.cluster;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.server.config.CoordinatorConfig;
import dev.keymine.server.node.CoordinatorNode;
import java.net.InetSocketAddress;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine coordinator}. */
@Command(
    name = "coordinator",
    description = "Run one coordinator in the foreground.",
    footerHeading = "%nExample:%n",
    footer = {
      "  keymine coordinator --id coordinator-0 --coordinators a,b,c --bind 0.0.0.0 \\",
      "    --credentials /etc/keymine/credentials --state-directory /var/lib/keymine"
    })
public final class CoordinatorCommand extends NodeCommand {
  @Option(
      names = "--upload-quota",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "The limit on each user's uploaded files. Set it on all coordinators. Default: 10g.")
  long uploadQuotaBytes = CoordinatorConfig.DEFAULT_UPLOAD_QUOTA_BYTES;

  /** Off because loopback traffic does not leave the machine. Turn it on to test HTTPS clients. */
  @Option(names = "--https-on-loopback", description = "Serve the API over HTTPS on loopback too.")
  boolean httpsOnLoopback;

  @Override
  boolean isCoordinator() {
    return true;
  }

  @Override
  RunningNode startNode(List<CoordinatorAddress> coordinators, NodeCredentials credentials) {
    CoordinatorAddress own =
        coordinators.stream()
            .filter(coordinator -> coordinator.id().equals(nodeId))
            .findFirst()
            .orElseThrow(() ->
                new KeymineException(
                    ErrorCode.INVALID_ARGUMENT,
                    "--id "
                        + nodeId
                        + " is not in --coordinators "
                        + CoordinatorAddress.formatList(coordinators)));
    List<CoordinatorConfig.Member> members =
        coordinators.stream()
            .map(member ->
                new CoordinatorConfig.Member(
                    member.id(), member.getNodeAddress(), member.getApiUrl(httpsOnLoopback)))
            .toList();
    CoordinatorNode node =
        CoordinatorNode.start(
            new CoordinatorConfig(
                createTransportConfig(own.nodePort()),
                stateDirectory,
                new InetSocketAddress(bindAddress, own.apiPort()),
                members,
                uploadQuotaBytes,
                Runtime.getRuntime().maxMemory()),
            credentials);
    return new RunningNode(own.getApiUrl(httpsOnLoopback), node::close, node::awaitTermination);
  }
}
