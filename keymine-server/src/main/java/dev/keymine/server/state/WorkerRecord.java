package dev.keymine.server.state;

import dev.keymine.server.protocol.WorkerRegistration;

/** The replicated state of a worker, with the last process that registered under its id. */
public record WorkerRecord(WorkerRegistration registration, boolean draining) {}
