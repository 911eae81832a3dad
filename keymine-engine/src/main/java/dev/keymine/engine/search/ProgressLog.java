package dev.keymine.engine.search;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.checkpoint.LazyEntry;
import dev.keymine.engine.checkpoint.LogProtocol;
import dev.keymine.engine.checkpoint.LogReader;
import dev.keymine.engine.checkpoint.LogWriter;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.cover.CoverBudget;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.result.EnumerationOutput;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.SearchState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves the progress of a search in its log, in the background, and restores that of an earlier
 * driver. Thread-safe.
 */
final class ProgressLog implements AutoCloseable {
  /**
   * A search saves nothing for this many checkpoint intervals, so that a short one pays nothing.
   */
  private static final int START_INTERVAL_COUNT = 3;

  /** The output of an enumeration that takes fewer checkpoint intervals is not worth its copies. */
  private static final int OUTPUT_INTERVAL_COUNT = 10;

  /** Exceeds the time from a stopped enumeration to {@link #close}. */
  private static final Duration STOP_DELAY = Duration.ofSeconds(2);

  /** Bounds the polling if the checkpoint interval is 0. */
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);

  /** The bits of {@link LogProtocol.Commit#progress} below the pivots, and those of the pivots. */
  private static final int WORK_BITS = 32;

  private static final int PIVOT_BITS = 16;

  private final ClusterSession session;
  private final Duration interval;
  private final CoverBudget budget;
  private final LogWriter writer;
  private final PeriodicTask poller;

  @GuardedBy("this")
  private final CoverEntries coverEntries = new CoverEntries();

  @GuardedBy("this")
  private final ReplacedEntry factsEntry = new ReplacedEntry();

  @GuardedBy("this")
  private final ReplacedEntry finishedEntry = new ReplacedEntry();

  /** One for each of the first regions of {@link #output}. */
  @GuardedBy("this")
  private final List<LazyEntry> outputEntries = new ArrayList<>();

  @GuardedBy("this")
  private @Nullable EnumerationOutput output;

  /** Whether {@link #output} is an earlier driver's, and no enumeration has taken it. */
  @GuardedBy("this")
  private boolean isOutputRestored;

  @GuardedBy("this")
  private @Nullable Source source;

  @GuardedBy("this")
  private long dueNanos;

  /** No checkpoint is saved before this time; see {@link #discardOutput}. */
  @GuardedBy("this")
  private long resumeNanos = System.nanoTime();

  /** {@code facts} are from an earlier moment of {@code state}. */
  private record Source(SearchState state, CheckpointEntry.Facts facts) {}

  /** An entry that gets a new id whenever its content changes. */
  private static final class ReplacedEntry {
    private @Nullable CheckpointEntry content;
    private @Nullable LazyEntry entry;

    LazyEntry updateContent(CheckpointEntry next) {
      if (entry == null || !next.equals(content)) {
        content = next;
        entry = new LazyEntry(next::encodeEntry);
      }
      return entry;
    }
  }

  ProgressLog(ClusterSession session, long memoryBytes) {
    this.session = session;
    budget = new CoverBudget(session, memoryBytes);
    interval = session.config.checkpointInterval();
    writer = new LogWriter(session);
    dueNanos = System.nanoTime() + interval.multipliedBy(START_INTERVAL_COUNT).toNanos();
    poller =
        new PeriodicTask(
            Collections.max(List.of(interval.dividedBy(4), MIN_POLL_INTERVAL)), this::saveIfDue);
  }

  /**
   * Makes later checkpoints have {@code steps} and the present facts of {@code state}. They follow
   * its cover and its finished regions without a call.
   */
  synchronized void recordState(SearchState state, FinishedSteps steps) {
    source = new Source(state, new CheckpointEntry.Facts(SearchFacts.captureFacts(state), steps));
    saveIfDue();
  }

  /**
   * Applies {@code enumeration} to the output for {@code maxLevel}, which has the regions that an
   * earlier driver has finished, and saves the regions that it adds.
   */
  <T> T recordEnumeration(int maxLevel, Function<EnumerationOutput, T> enumeration) {
    try {
      return enumeration.apply(takeOutput(maxLevel));
    } catch (RuntimeException | Error e) {
      discardOutput();
      throw e;
    }
  }

  /**
   * Passes the most advanced intact checkpoint, if there is one, to {@code restore}, which returns
   * whether the search continues from it.
   */
  void restoreCheckpoint(Predicate<Checkpoint> restore) {
    for (LogReader reader : LogReader.listCheckpoints(session)) {
      List<CheckpointEntry> entries = new ArrayList<>();
      try {
        readRequiredEntries(reader, entries);
      } catch (KeymineException e) {
        ignoreWorkerFault(reader, e);
        continue;
      }
      if (restore.test(Checkpoint.fromEntries(entries))) {
        restoreOutput(reader);
      }
      return;
    }
  }

  @Override
  public void close() {
    poller.close();
    writer.close();
    replaceOutput(null);
  }

  private void readRequiredEntries(LogReader reader, List<CheckpointEntry> entries) {
    AtomicLong coverBytes = new AtomicLong();
    reader.readRequiredEntries(stored -> {
      entries.add(CheckpointEntry.decodeEntry(stored.content()));
      if (entries.getLast() instanceof CheckpointEntry.Sets part) {
        budget.spillIfLarge(part.sets(), coverBytes.addAndGet(part.sets().countBytes()));
      }
    });
  }

  private void restoreOutput(LogReader reader) {
    try {
      reader.readOptionalEntries(this::restoreRegion);
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.DISK_FULL || e.getCode() == ErrorCode.MEMORY_EXHAUSTED) {
        replaceOutput(null);
      } else {
        ignoreWorkerFault(reader, e);
      }
    }
  }

  private synchronized void restoreRegion(LogProtocol.Entry stored) {
    CheckpointEntry.Output entry =
        (CheckpointEntry.Output) CheckpointEntry.decodeEntry(stored.content());
    if (output == null) {
      output = new EnumerationOutput(session, entry.maxLevel());
      isOutputRestored = true;
    }
    output.addRegion(entry.region().region(), entry.region().reply());
    // With the same id, the holders need not receive it again.
    outputEntries.add(
        new LazyEntry(
            stored.entryId(),
            encodeRegion(entry.maxLevel(), output.listRegions(outputEntries.size()).getFirst())));
    session.statistics.addCount("result_regions_restored", 1);
  }

  private void ignoreWorkerFault(LogReader reader, KeymineException failure) {
    if (!FailureClassifier.isWorkerFault(failure)) {
      throw failure;
    }
    session.log.logDetail(
        () -> "checkpoint worker=%s failed: %s".formatted(reader.getHolderId(), failure));
  }

  private synchronized EnumerationOutput takeOutput(int maxLevel) {
    EnumerationOutput next = output;
    if (next == null || !isOutputRestored || next.getMaxLevel() != maxLevel) {
      next = new EnumerationOutput(session, maxLevel);
      replaceOutput(next);
    }
    isOutputRestored = false;
    return next;
  }

  /**
   * A driver that is being stopped closes this log next. A checkpoint before that would replace the
   * one with the finished regions, which its successor needs.
   */
  private synchronized void discardOutput() {
    replaceOutput(null);
    resumeNanos = System.nanoTime() + STOP_DELAY.toNanos();
  }

  private synchronized void replaceOutput(@Nullable EnumerationOutput next) {
    resumeNanos = System.nanoTime();
    if (output != null && isOutputRestored) {
      output.releaseStorage();
    }
    output = next;
    isOutputRestored = false;
    outputEntries.clear();
  }

  private synchronized void saveIfDue() {
    if (source == null || System.nanoTime() - dueNanos < 0 || System.nanoTime() - resumeNanos < 0) {
      return;
    }
    dueNanos = System.nanoTime() + interval.toNanos();
    if (!writer.hasHolders()) {
      return;
    }
    // A set enters the cover before any work that found it or pruned by it counts as finished, and
    // the cover never refutes less than before. So it must be read last.
    OpenPivots openPivots = source.state.getOpenPivots();
    OpenCandidates openCandidates = source.state.openCandidates;
    FinishedRegions finished = source.state.finished;
    List<LazyEntry> entries =
        new ArrayList<>(coverEntries.listEntries(source.state.cover.getContents()));
    entries.add(factsEntry.updateContent(source.facts));
    entries.add(
        finishedEntry.updateContent(
            new CheckpointEntry.Finished(finished, openPivots, openCandidates)));
    int requiredCount = entries.size();
    updateOutputEntries();
    entries.addAll(outputEntries);
    writer.saveCheckpoint(
        entries,
        requiredCount,
        measureProgress(source.facts.facts(), finished)
            + source.facts.steps().countSteps()
            + openPivots.finishedTaskCount()
            + openCandidates.finishedRouteCount()
            + outputEntries.size());
  }

  @GuardedBy("this")
  private void updateOutputEntries() {
    if (output != null
        && (!outputEntries.isEmpty()
            || output.getElapsedTime().compareTo(interval.multipliedBy(OUTPUT_INTERVAL_COUNT))
                >= 0)) {
      for (Supplier<EnumerationOutput.FinishedRegion> region :
          output.listRegions(outputEntries.size())) {
        outputEntries.add(new LazyEntry(encodeRegion(output.getMaxLevel(), region)));
      }
    }
  }

  private static Supplier<byte[]> encodeRegion(
      int maxLevel, Supplier<EnumerationOutput.FinishedRegion> region) {
    return () -> new CheckpointEntry.Output(maxLevel, region.get()).encodeEntry();
  }

  /** Orders checkpoints by their level, then by their pivots, and then by their smaller work. */
  private static long measureProgress(SearchFacts facts, FinishedRegions finished) {
    long level = facts.hasReducedColumns() ? Math.min(finished.level(), Short.MAX_VALUE) : 0;
    return (((level << PIVOT_BITS) + finished.pivots().size()) << WORK_BITS)
        + facts.countProvenItems();
  }
}
