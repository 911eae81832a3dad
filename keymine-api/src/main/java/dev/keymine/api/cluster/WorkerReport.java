package dev.keymine.api.cluster;

/**
 * What a worker reports of itself. The disk is that of its state directory.
 *
 * @param cachedBytes of that disk, which the worker can evict unless a job uses them
 * @param stolenCpuShare the share of its machine's recent CPU time that the hypervisor has withheld
 */
public record WorkerReport(
    String version,
    long diskFreeBytes,
    long diskTotalBytes,
    long cachedBytes,
    double stolenCpuShare) {}
