package dev.keymine.engine.search.region.round;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ActivityTrace;
import dev.keymine.common.Futures;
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
import java.util.concurrent.Semaphore;

/**
 * Adds the reports of reducers to the cover, in batches, and then passes them to the open feeds. A
 * reducer thus learns only sets of others that the cover has. Thread-safe.
 */
public final class SetCollector {
  private final JobContext job;
  private final SearchState state;
  private final Set<SetFeed> feeds = ConcurrentHashMap.newKeySet();
  private final Semaphore flushPermit = new Semaphore(1);

  /** A report is removed only once the cover has it. */
  @GuardedBy("this")
  private final List<Report> queuedReports = new ArrayList<>();

  private record Report(SetFeed source, PackedSets sets) {}

  public SetCollector(JobContext job, SearchState state) {
    this.job = job;
    this.state = state;
  }

  /** Returns once the cover has all sets that were queued before this call. */
  public void flushSets() {
    ActivityTrace.traceAction(
        "flush_sets", () -> Futures.runWithPermits(flushPermit, 1, this::addQueuedReports));
  }

  /** Leaves the queued sets to a later flush if one is running, since that may take seconds. */
  void tryFlushSets() {
    Futures.runIfPermitFree(flushPermit, this::addQueuedReports);
  }

  void addFeed(SetFeed feed) {
    feeds.add(feed);
  }

  void removeFeed(SetFeed feed) {
    feeds.remove(feed);
  }

  synchronized void queueSets(SetFeed source, PackedSets sets) {
    queuedReports.add(new Report(source, sets));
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
    synchronized (this) {
      queuedReports.subList(0, batch.size()).clear();
    }
    batch.forEach(report -> job.statistics.addCount("reported_sets", report.sets.countSets()));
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
