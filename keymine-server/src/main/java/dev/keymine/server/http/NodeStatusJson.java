package dev.keymine.server.http;

import dev.keymine.client.json.JsonObject;
import dev.keymine.raft.model.RejoinWait;
import dev.keymine.server.service.NodeStatus;
import java.util.List;

/** The JSON form of a {@link NodeStatus}. */
final class NodeStatusJson {
  private NodeStatusJson() {}

  static JsonObject encodeNodeStatus(NodeStatus status) {
    RejoinWait wait = status.rejoinWait();
    return new JsonObject()
        .set("id", status.id())
        .set("leader", status.leader())
        .set("ready", status.ready())
        .set("leader_url", status.leaderUrl())
        .set("coordinator_urls", status.coordinatorUrls())
        .set("waiting_for", wait == null ? List.of() : wait.memberIds())
        .set("wait_reason", wait == null ? null : wait.reason());
  }
}
