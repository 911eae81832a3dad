package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;

/** Succeeds on a coordinator that believes itself the leader; {@code UNAVAILABLE} on the others. */
public record ConfirmLeader() implements Request<ConfirmLeader.Reply> {
  /** The Raft term that the coordinator leads. */
  public record Reply(long term) {}
}
