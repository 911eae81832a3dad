package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobStatistics;
import dev.keymine.common.ActivityTrace;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.runtime.ReadUsage;
import dev.keymine.lattice.ItemCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects a job's statistics, and reports its progress. Thread-safe. */
public final class JobStatisticsCollector {
  private final long rowCount;
  private final JobListener listener;

  @GuardedBy("this")
  private final Map<String, Long> counters = new TreeMap<>();

  @GuardedBy("this")
  private final Map<String, Long> receivedBytesByWorker = new TreeMap<>();

  @GuardedBy("this")
  private final Map<Long, Long> cpuNanosByProcess = new HashMap<>();

  @GuardedBy("this")
  private final List<JobStatistics.Phase> phases = new ArrayList<>();

  @GuardedBy("this")
  private final List<JobProgress.Step> steps = new ArrayList<>();

  @GuardedBy("this")
  private long shuffleCount;

  @GuardedBy("this")
  private long shuffledBytes;

  @GuardedBy("this")
  private long validatedCandidateCount;

  @GuardedBy("this")
  private String phase = "";

  @GuardedBy("this")
  private long phaseStartNanos;

  @GuardedBy("this")
  private long phaseStartBytes;

  @GuardedBy("this")
  private Hold hold = new Hold(List.of(), /* lacksFiles= */ false, List.of());

  @GuardedBy("this")
  private List<String> delayCauses = List.of();

  @GuardedBy("this")
  private SearchProgress search = new SearchProgress(0, 0, -1, new ItemCounts(0, 0), -1);

  @GuardedBy("this")
  private JobStatistics.@Nullable Reuse reuse;

  @GuardedBy("this")
  private @Nullable String noReuseReason;

  @GuardedBy("this")
  private long savedProgress;

  private record Hold(List<String> shardIds, boolean lacksFiles, List<String> causes) {}

  public record SearchProgress(
      int finishedPivotCount,
      int pivotCount,
      int checkedLevel,
      ItemCounts counts,
      double remainingSeconds) {}

  JobStatisticsCollector(long rowCount, JobListener listener) {
    this.rowCount = rowCount;
    this.listener = listener;
  }

  public synchronized void addCount(String name, long amount) {
    counters.put(name, counters.getOrDefault(name, 0L) + amount);
  }

  public synchronized void setCount(String name, long count) {
    if (!Long.valueOf(count).equals(counters.put(name, count))) {
      reportProgress();
    }
  }

  /** Raises {@link JobProgress#savedProgress} to {@code progress}. */
  public synchronized void recordSavedProgress(long progress) {
    if (progress > savedProgress) {
      savedProgress = progress;
      reportProgress();
    }
  }

  synchronized long getSavedProgress() {
    return savedProgress;
  }

  /** Runs {@code work}, and adds its duration to the counter {@code name}. */
  public <T> T measureTime(String name, Supplier<T> work) {
    long startNanos = System.nanoTime();
    T result = ActivityTrace.traceCall(name, work);
    addCount(name, (System.nanoTime() - startNanos) / 1000);
    return result;
  }

  public synchronized void setReuse(JobStatistics.Reuse reuse) {
    this.reuse = reuse;
  }

  public synchronized void setNoReuseReason(String reason) {
    noReuseReason = reason;
  }

  public synchronized void countShuffle() {
    shuffleCount++;
    reportProgress();
  }

  public synchronized void countCandidates(long count) {
    validatedCandidateCount += count;
  }

  public synchronized void countReceivedBytes(String workerId, long bytes) {
    shuffledBytes += bytes;
    receivedBytesByWorker.put(workerId, getReceivedBytes(workerId) + bytes);
  }

  public synchronized long getReceivedBytes(String workerId) {
    return receivedBytesByWorker.getOrDefault(workerId, 0L);
  }

  public synchronized List<String> getUnreachableShards() {
    return hold.shardIds;
  }

  void clearUnreachableShards() {
    setUnreachableShards(List.of(), /* lacksFiles= */ false, List.of());
  }

  /** {@code lacksFiles} is {@link JobProgress#heldForFiles}. */
  synchronized void setUnreachableShards(
      List<String> shardIds, boolean lacksFiles, List<String> causes) {
    Hold next = new Hold(shardIds, lacksFiles, causes);
    if (!next.equals(hold)) {
      hold = next;
      reportProgress();
    }
  }

  /** Sets the {@link JobProgress#holdCauses} for the time in which the job is not held. */
  synchronized void setDelayCauses(List<String> causes) {
    if (!causes.equals(delayCauses)) {
      delayCauses = causes;
      reportProgress();
    }
  }

  public synchronized void setSearchProgress(SearchProgress progress) {
    search = progress;
    reportProgress();
  }

  /**
   * Ends the current step, if any, and starts another one, which lasts until the next step or
   * phase. A call with the current step's {@code description} and {@code reason} continues that
   * step.
   */
  public synchronized void startStep(String description, String reason) {
    JobProgress.Step step = new JobProgress.Step(description, reason, /* finished= */ false);
    if (!steps.contains(step)) {
      finishSteps();
      steps.add(step);
      reportProgress();
    }
  }

  /** Ends the current phase, if any, and starts the phase {@code name}, unless that is empty. */
  public synchronized void startPhase(String name, Collection<ReadUsage.Reply> usages) {
    long cpuNanos = 0;
    long peakMemoryBytes = 0;
    int threadCount = 0;
    for (ReadUsage.Reply usage : usages) {
      Long previous = cpuNanosByProcess.put(usage.processId(), usage.cpuNanos());
      cpuNanos += previous == null ? 0 : usage.cpuNanos() - previous;
      threadCount += usage.threadCount();
      peakMemoryBytes = Math.max(peakMemoryBytes, usage.peakMemoryBytes());
    }
    long now = System.nanoTime();
    if (phase.equals("search") && threadCount > 0) {
      counters.put(
          "search_busy_percent",
          Math.round(100.0 * cpuNanos / threadCount / (now - phaseStartNanos)));
    }
    if (!phase.isEmpty()) {
      phases.add(
          new JobStatistics.Phase(
              phase,
              (now - phaseStartNanos) / 1e9,
              cpuNanos / 1e9,
              peakMemoryBytes,
              shuffledBytes - phaseStartBytes));
    }
    finishSteps();
    phase = name;
    phaseStartNanos = now;
    phaseStartBytes = shuffledBytes;
    reportProgress();
  }

  public synchronized JobStatistics getStatistics() {
    return new JobStatistics(
        rowCount,
        shuffleCount,
        shuffledBytes,
        validatedCandidateCount,
        new TreeMap<>(receivedBytesByWorker),
        List.copyOf(phases),
        new TreeMap<>(counters),
        reuse,
        noReuseReason);
  }

  @GuardedBy("this")
  private void finishSteps() {
    steps.replaceAll(
        step -> new JobProgress.Step(step.description(), step.reason(), /* finished= */ true));
  }

  synchronized void reportProgress() {
    if (!phase.isEmpty()) {
      listener.reportProgress(
          new JobProgress(
              phase,
              hold.shardIds,
              hold.lacksFiles,
              hold.shardIds.isEmpty() ? delayCauses : hold.causes,
              search.finishedPivotCount,
              search.pivotCount,
              search.checkedLevel,
              search.counts.keyCount(),
              search.counts.dependencyCount(),
              search.remainingSeconds,
              savedProgress,
              List.copyOf(steps),
              getStatistics()));
    }
  }
}
