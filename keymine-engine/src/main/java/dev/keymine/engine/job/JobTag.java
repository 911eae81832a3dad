package dev.keymine.engine.job;

/**
 * Identifies the driver behind a request. Workers refuse an epoch below the highest that they have
 * seen for the job, and schedule by {@code user} and {@code priority}.
 */
public record JobTag(String jobId, long epoch, String user, JobOptions.Priority priority) {}
