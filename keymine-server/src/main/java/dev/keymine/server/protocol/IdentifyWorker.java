package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;

/** The leader's probe of a worker that is overdue, or whose id another process claims. */
public record IdentifyWorker() implements Request<WorkerRegistration> {}
