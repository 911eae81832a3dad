package dev.keymine.api.cluster;

/**
 * What a worker reports of itself. The disk is that of its state directory.
 *
 * @param stolenCpuShare the share of its machine's recent CPU time that the hypervisor has withheld
 */
public record WorkerReport(
    String version, long diskFreeBytes, long diskTotalBytes, double stolenCpuShare) {}
