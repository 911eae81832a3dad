package dev.keymine.engine.job;

/** A live worker, with the size of its compute pool and of its memory pool. */
public record WorkerCapacity(String workerId, int threadCount, long memoryBytes) {}
