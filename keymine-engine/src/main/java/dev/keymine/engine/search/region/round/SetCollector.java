package dev.keymine.engine.search.region.round;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ActivityTrace;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.PackedSets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Adds the reports of reducers to the cover, in batches, and then passes them to the open feeds. A
 * reducer thus learns only sets of others that the cover has. Thread-safe.
 */
public final class SetCollector {
  private final JobContext job;
  private final SearchState state;
  private final Set<SetFeed> feeds = ConcurrentHashMap.newKeySet();

  /** A report is removed only once the cover has it. */
  @GuardedBy("this")
  private final List<Report> queuedReports = new ArrayList<>();

  /** The reports that have been removed from {@link #queuedReports}. */
  @GuardedBy("this")
  private long flushedCount;

  @GuardedBy("this")
  private long queuedSetCount;

  @GuardedBy("this")
  private boolean isFlushing;

  private record Report(SetFeed source, PackedSets sets) {}

  public SetCollector(JobContext job, SearchState state) {
    this.job = job;
    this.state = state;
  }

  /** Returns once the cover has all sets that were queued before this call. */
  public void flushSets() {
    flushSets(countReports());
  }

  /**
   * Returns once the cover has the first {@code reportCount} reports. One batch serves all callers
   * that wait, so a call waits for at most two.
   */
  public void flushSets(long reportCount) {
    ActivityTrace.traceAction(
        "flush_sets",
        () -> {
          if (awaitFlush(reportCount)) {
            flushBatch();
          }
        });
  }

  /**
   * Returns the number of reports so far, for a later {@link #flushSets(long)}. It flushes them at
   * once if the queue is full.
   */
  public long markReports() {
    long maxSetCount = Math.min(state.reader.getMaxSelectionCount(), state.getWitnessBudget(1, 0));
    long reportCount = countReports();
    if (countQueuedSets() > maxSetCount) {
      flushSets(reportCount);
    }
    return reportCount;
  }

  /** Leaves the queued sets to a later flush if one is running, since that may take seconds. */
  void tryFlushSets() {
    if (tryStartFlush()) {
      flushBatch();
    }
  }

  void addFeed(SetFeed feed) {
    feeds.add(feed);
  }

  void removeFeed(SetFeed feed) {
    feeds.remove(feed);
  }

  synchronized void queueSets(SetFeed source, PackedSets sets) {
    queuedReports.add(new Report(source, sets));
    queuedSetCount += sets.countSets();
  }

  private synchronized long countReports() {
    return flushedCount + queuedReports.size();
  }

  private synchronized long countQueuedSets() {
    return queuedSetCount;
  }

  private synchronized boolean tryStartFlush() {
    boolean wasIdle = !isFlushing;
    isFlushing = true;
    return wasIdle;
  }

  /** Returns false once others have flushed {@code reportCount}, or true if the caller must. */
  private synchronized boolean awaitFlush(long reportCount) {
    while (flushedCount < reportCount) {
      if (tryStartFlush()) {
        return true;
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
    }
    return false;
  }

  private void flushBatch() {
    try {
      addQueuedReports();
    } finally {
      synchronized (this) {
        isFlushing = false;
        notifyAll();
      }
    }
  }

  private void addQueuedReports() {
    List<Report> batch;
    synchronized (this) {
      batch = List.copyOf(queuedReports);
    }
    Map<SetFeed, List<PackedSets>> reportsBySource = new LinkedHashMap<>();
    for (Report report : batch) {
      reportsBySource.computeIfAbsent(report.source, _ -> new ArrayList<>()).add(report.sets);
    }
    reportsBySource.forEach((source, reports) -> {
      PackedSets sets = ActivityTrace.traceCall("merge_reports", () -> mergeReports(reports));
      state.addPackedSets(List.of(sets));
      feeds.forEach(feed -> feed.offerSets(source, sets));
    });
    long setCount = batch.stream().mapToLong(report -> report.sets.countSets()).sum();
    synchronized (this) {
      queuedReports.subList(0, batch.size()).clear();
      flushedCount += batch.size();
      queuedSetCount -= setCount;
    }
    job.statistics.addCount("reported_sets", setCount);
  }

  private PackedSets mergeReports(List<PackedSets> reports) {
    if (reports.size() == 1) {
      return reports.getFirst();
    }
    long[][] sets =
        PackedSets.concatenate(reports.getFirst().wordCount(), reports).unpackSets(job.compute);
    return PackedSets.packSets(
        MaximalSetFilter.retainMaximal(sets, state.cover.getRhs(), job.compute), job.compute);
  }
}
