package dev.keymine.server.coordinator;

import dev.keymine.server.protocol.WorkerRegistration;

/** The replicated state of a worker, with the last process that registered under its id. */
record WorkerRecord(WorkerRegistration registration, boolean draining) {}
