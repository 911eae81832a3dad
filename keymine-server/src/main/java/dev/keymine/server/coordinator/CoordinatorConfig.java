package dev.keymine.server.coordinator;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of a coordinator process.
 *
 * @param bindHost the interface on which the ports of this coordinator's member are opened
 * @param members every coordinator of the cluster, this one included
 */
public record CoordinatorConfig(
    String id, Path stateDirectory, String bindHost, List<Member> members) {
  /**
   * The addresses of one coordinator.
   *
   * @param nodeAddress for requests from workers and other coordinators
   * @param apiUrl the base URL of its HTTP API
   */
  public record Member(
      String id, InetSocketAddress nodeAddress, InetSocketAddress raftAddress, String apiUrl) {}
}
