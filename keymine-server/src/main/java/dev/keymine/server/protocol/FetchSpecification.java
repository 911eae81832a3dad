package dev.keymine.server.protocol;

import dev.keymine.engine.job.JobSpecification;
import dev.keymine.rpc.Request;

/** Asks the leader what {@code driver} runs. Refused with {@code STALE_EPOCH} if it is replaced. */
public record FetchSpecification(DriverId driver) implements Request<JobSpecification> {}
