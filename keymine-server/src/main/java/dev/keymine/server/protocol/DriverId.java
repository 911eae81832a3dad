package dev.keymine.server.protocol;

/** One execution of a job. */
public record DriverId(String jobId, long epoch) {}
