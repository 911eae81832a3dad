package dev.keymine.api.cluster;

/** What a worker reports of itself for monitoring. The disk is that of its state directory. */
public record WorkerReport(String version, long diskFreeBytes, long diskTotalBytes) {}
