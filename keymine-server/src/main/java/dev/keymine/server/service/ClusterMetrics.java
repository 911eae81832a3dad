package dev.keymine.server.service;

import dev.keymine.api.JobState;
import java.util.Map;

/**
 * Figures for monitoring. Only the leader knows live workers and held jobs.
 *
 * @param driverRestartCount the drivers replaced, over the stored jobs
 */
public record ClusterMetrics(
    boolean leader,
    int registeredWorkerCount,
    int liveWorkerCount,
    int snapshotCount,
    Map<JobState, Integer> jobCountByState,
    long driverRestartCount,
    long resultBytes,
    long shuffledBytes) {}
