package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;

/** Asks the leader for the changes since {@code knownVersion}. */
public record FetchMembership(MembershipVersion knownVersion) implements Request<MembershipDelta> {}
