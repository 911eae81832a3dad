package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/** A follower's question whether the leader refuses requests because of a watermark. */
public record FetchLoss() implements Request<FetchLoss.Reply>, CoordinatorOnly {
  public record Reply(boolean hasLoss) {}
}
