package dev.keymine.engine.search;

import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobProgress;
import dev.keymine.engine.job.JobStatistics;
import dev.keymine.engine.worker.ReadUsage;
import dev.keymine.lattice.ItemCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Collects a job's statistics, and reports its progress. Thread-safe. */
final class JobMeter {
  private final long rowCount;
  private final JobListener listener;

  // All guarded by this.
  private final Map<String, Long> counters = new TreeMap<>();
  private final Map<String, Long> receivedBytesByWorker = new TreeMap<>();
  private final Map<Long, Long> cpuNanosByProcess = new HashMap<>();
  private final List<JobStatistics.Phase> phases = new ArrayList<>();
  private long shuffleCount;
  private long shuffledBytes;
  private long validatedCandidateCount;
  private String phase = "";
  private long phaseStartNanos;
  private long phaseStartBytes;
  private List<String> unreachableShards = List.of();
  private SearchProgress search = new SearchProgress(0, 0, -1, new ItemCounts(0, 0), -1);

  record SearchProgress(
      int finishedPivotCount,
      int pivotCount,
      int checkedLevel,
      ItemCounts counts,
      double remainingSeconds) {}

  JobMeter(long rowCount, JobListener listener) {
    this.rowCount = rowCount;
    this.listener = listener;
  }

  synchronized void addCount(String name, long amount) {
    counters.put(name, counters.getOrDefault(name, 0L) + amount);
  }

  /** Runs {@code work}, and adds its duration to the counter {@code name}. */
  <T> T measureTime(String name, Supplier<T> work) {
    long startNanos = System.nanoTime();
    T result = work.get();
    addCount(name, (System.nanoTime() - startNanos) / 1000);
    return result;
  }

  synchronized void countShuffle() {
    shuffleCount++;
    reportProgress();
  }

  synchronized void countCandidates(long count) {
    validatedCandidateCount += count;
  }

  synchronized void countReceivedBytes(String workerId, long bytes) {
    shuffledBytes += bytes;
    receivedBytesByWorker.put(workerId, getReceivedBytes(workerId) + bytes);
  }

  synchronized long getReceivedBytes(String workerId) {
    return receivedBytesByWorker.getOrDefault(workerId, 0L);
  }

  synchronized long getShuffledBytes() {
    return shuffledBytes;
  }

  synchronized List<String> getUnreachableShards() {
    return unreachableShards;
  }

  synchronized void setUnreachableShards(List<String> shardIds) {
    if (!shardIds.equals(unreachableShards)) {
      unreachableShards = shardIds;
      reportProgress();
    }
  }

  synchronized void setSearchProgress(SearchProgress progress) {
    search = progress;
    reportProgress();
  }

  /** Ends the current phase, if any, and starts the phase {@code name}, unless that is empty. */
  synchronized void startPhase(String name, Collection<ReadUsage.Reply> usages) {
    long cpuNanos = 0;
    long peakMemoryBytes = 0;
    for (ReadUsage.Reply usage : usages) {
      Long previous = cpuNanosByProcess.put(usage.processId(), usage.cpuNanos());
      cpuNanos += previous == null ? 0 : usage.cpuNanos() - previous;
      peakMemoryBytes = Math.max(peakMemoryBytes, usage.peakMemoryBytes());
    }
    long now = System.nanoTime();
    if (!phase.isEmpty()) {
      phases.add(
          new JobStatistics.Phase(
              phase,
              (now - phaseStartNanos) / 1e9,
              cpuNanos / 1e9,
              peakMemoryBytes,
              shuffledBytes - phaseStartBytes));
    }
    phase = name;
    phaseStartNanos = now;
    phaseStartBytes = shuffledBytes;
    reportProgress();
  }

  synchronized JobStatistics getStatistics() {
    return new JobStatistics(
        rowCount,
        shuffleCount,
        shuffledBytes,
        validatedCandidateCount,
        new TreeMap<>(receivedBytesByWorker),
        List.copyOf(phases),
        new TreeMap<>(counters));
  }

  private void reportProgress() {
    if (!phase.isEmpty()) {
      listener.reportProgress(
          new JobProgress(
              phase,
              unreachableShards,
              search.finishedPivotCount,
              search.pivotCount,
              search.checkedLevel,
              search.counts.keyCount(),
              search.counts.dependencyCount(),
              search.remainingSeconds,
              getStatistics()));
    }
  }
}
