package dev.keymine.server.config;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.socket.TransportConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a coordinator process. Its id is that of {@code transport}.
 *
 * @param members every coordinator of the cluster, this one included
 * @param uploadQuotaBytes the limit on the sum of one user's uploaded files
 * @param heapBytes limits the size of the replicated state
 */
public record CoordinatorConfig(
    TransportConfig transport,
    Path stateDirectory,
    InetSocketAddress apiBindAddress,
    List<Member> members,
    long uploadQuotaBytes,
    long heapBytes) {
  public static final long DEFAULT_UPLOAD_QUOTA_BYTES = 10L << 30;

  /**
   * The addresses of one coordinator.
   *
   * @param nodeAddress for requests from workers and other coordinators
   * @param apiUrl the base URL of its HTTP API; its scheme selects HTTP or HTTPS
   */
  public record Member(String id, InetSocketAddress nodeAddress, String apiUrl) {}

  public CoordinatorConfig {
    List<String> memberIds = members.stream().map(Member::id).toList();
    if (!memberIds.contains(transport.nodeId()) || Set.copyOf(memberIds).size() < members.size()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinators %s must be distinct and include '%s'"
              .formatted(memberIds, transport.nodeId()));
    }
  }

  public String getId() {
    return transport.nodeId();
  }

  public Optional<Member> findMember(@Nullable String memberId) {
    return members.stream().filter(member -> member.id().equals(memberId)).findFirst();
  }
}
