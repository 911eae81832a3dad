package dev.keymine.server.protocol;

import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;

/** Succeeds on a coordinator that believes itself the leader; {@code UNAVAILABLE} on the others. */
public record ConfirmLeader() implements Request<Acknowledgement> {}
