package dev.keymine.engine.job;

import dev.keymine.api.JobOptions;
import dev.keymine.storage.spi.Snapshot;

/**
 * What a driver runs.
 *
 * @param remainingMillis the rest of the job's timeout, or 0 for none
 * @param driverMemoryBytes the memory for the negative cover, the candidates and the result
 */
public record JobSpecification(
    JobTag tag,
    Snapshot snapshot,
    JobOptions options,
    long remainingMillis,
    long driverMemoryBytes) {}
