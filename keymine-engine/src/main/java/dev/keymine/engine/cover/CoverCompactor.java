package dev.keymine.engine.cover;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.NegativeCover.Run;
import dev.keymine.lattice.PackedSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers compact the runs of a cover. Only runs with the same highest member are compacted
 * together, because a pivot is searched with the sets of the earlier ones. The driver forwards
 * packed blocks, and reads none. journal/cover-compaction.md has the measurements. Thread-safe.
 */
public final class CoverCompactor {
  /** During the search, runs are compacted once this share of their bytes is new. */
  private static final double MAX_NEW_SHARE = 0.33;

  /** Before an enumeration, they are compacted unless one compacted run has this share. */
  private static final double FINAL_SHARE = 0.95;

  /** Each run is an entry of every commit of a checkpoint. */
  private static final int MAX_RUN_COUNT = 128;

  /** During the search, a range is this multiple of {@code maxUnpackedSetCount}: a few seconds. */
  private static final int RANGE_FACTOR = 4;

  /** About ten times what a worker of four idle cores needs. */
  private static final Duration TIMEOUT_PER_WORD = Duration.ofNanos(5000);

  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterSession session;
  private final NegativeCover cover;
  private final CoverBudget budget;
  private final int wordCount;
  private final AtomicInteger nextWorkerIndex = new AtomicInteger();

  private final AtomicReference<@Nullable Throwable> backgroundFailure = new AtomicReference<>();

  /** By highest member, the end of the running compaction of its runs. */
  private final Map<Integer, CompletableFuture<Boolean>> compactionEnds = new ConcurrentHashMap<>();

  /** By highest member, the bytes that its last compaction has kept. */
  private final Map<Integer, Double> keptBytes = new ConcurrentHashMap<>();

  public CoverCompactor(ClusterSession session, NegativeCover cover, CoverBudget budget) {
    this.session = session;
    this.budget = budget;
    this.cover = cover;
    wordCount = cover.getRhs().words().length;
  }

  /**
   * Starts to compact the runs that have grown, in short ranges, unless that is running. Throws the
   * failure of an earlier such compaction, once.
   */
  public void compactGrownRuns() {
    Throwable failure = backgroundFailure.getAndSet(null);
    if (failure != null) {
      throw KeymineException.from(failure);
    }
    compactGroups(runs -> hasGrown(runs, keptBytes), getSearchRangeSize(), this::runInBackground);
  }

  /** Compacts the whole cover, in ranges as large as the memory allows. */
  public void compactAll() {
    if (cover.getContents().runs().isEmpty()) {
      cover.compactSets(session.compute);
    } else {
      cover.packList(session.compute);
      // The caller judges the size afterwards, which must not count the input of a compaction.
      for (CompletableFuture<Boolean> end : List.copyOf(compactionEnds.values())) {
        Futures.await(end.copy());
      }
      compactGroups(runs -> !isFinal(runs), countFittingSets(Use.FINAL_COMPACTION), Runnable::run);
    }
  }

  /** Has a worker apply {@link MaximalSetFilter#retainMaximalWithin} to {@code sets}. */
  PackedSets compactWithin(PackedSets sets, ColumnSet columns, ColumnSet rhs) {
    return compactRange(
        new CompactSets(session.tag, sets, rhs.retainBelow(0), null, columns, rhs),
        listWorkerIds());
  }

  /**
   * As {@link #compactWithin}, for any number of sets. It stops, with redundant sets, once a pass
   * over several ranges no longer halves them.
   */
  PackedSets compactAllWithin(PackedSets sets, ColumnSet columns, ColumnSet rhs) {
    PackedSets kept = sets;
    for (long previousCount = Long.MAX_VALUE;
        !kept.blocks().isEmpty() && kept.countSets() <= previousCount / 2; ) {
      List<PackedSets> ranges = kept.splitBlocks(getSearchRangeSize());
      previousCount = ranges.size() == 1 ? 0 : kept.countSets();
      kept =
          PackedSets.concatenate(
              wordCount,
              Futures.mapConcurrently(
                  ranges, listWorkerIds().size(), range -> compactWithin(range, columns, rhs)));
    }
    return kept;
  }

  private long getSearchRangeSize() {
    return Math.min(
        (long) RANGE_FACTOR * session.config.maxUnpackedSetCount(),
        countFittingSets(Use.COMPACTION_DURING_SEARCH));
  }

  private long countFittingSets(Use use) {
    return Math.ceilDiv(
        session.workers.getMinMemoryBudget().getBytes(use),
        (long) CompactSets.BYTES_PER_SET_WORD * wordCount);
  }

  /** Runs that are each compacted still make each other redundant, so only the first is not new. */
  static boolean hasGrown(List<Run> runs, Map<Integer, Double> keptBytes) {
    Run first = runs.getFirst();
    double oldBytes =
        keptBytes.getOrDefault(
            first.findHighestBit(), first.compacted() ? sumBytes(List.of(first)) : 0);
    return runs.size() > MAX_RUN_COUNT || oldBytes < (1 - MAX_NEW_SHARE) * sumBytes(runs);
  }

  private static boolean isFinal(List<Run> runs) {
    double minBytes = FINAL_SHARE * sumBytes(runs);
    return runs.stream().anyMatch(run -> run.compacted() && run.sets().countBytes() >= minBytes);
  }

  private static double sumBytes(List<Run> runs) {
    return (double) runs.stream().mapToLong(run -> run.sets().countBytes()).sum();
  }

  private void runInBackground(Runnable compaction) {
    session.background.execute(() -> {
      try {
        compaction.run();
      } catch (RuntimeException | Error e) {
        backgroundFailure.set(e);
      }
    });
  }

  private void compactGroups(
      Predicate<List<Run>> needsCompaction, long rangeSize, Executor executor) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    List<Integer> bits = new ArrayList<>();
    for (List<Run> runs : cover.getContents().groupRuns()) {
      int bit = runs.getFirst().findHighestBit();
      if (needsCompaction.test(runs) && compactionEnds.putIfAbsent(bit, end) == null) {
        bits.add(bit);
      }
    }
    if (!bits.isEmpty()) {
      executor.execute(() -> compactClaimedGroups(bits, rangeSize, end));
    }
  }

  private void compactClaimedGroups(
      List<Integer> bits, long rangeSize, CompletableFuture<Boolean> end) {
    try {
      List<String> workerIds = listWorkerIds();
      // One request for each worker, so that their reservations do not add up.
      Semaphore permits = new Semaphore(workerIds.size());
      // Another thread may have replaced runs before it released their bit.
      List<List<Run>> groups = new ArrayList<>(cover.getContents().groupRuns());
      groups.removeIf(runs -> !bits.contains(runs.getFirst().findHighestBit()));
      Futures.runForEach(
          groups, workerIds.size(), runs -> compactRuns(runs, rangeSize, workerIds, permits));
    } finally {
      bits.forEach(compactionEnds::remove);
      end.complete(true);
    }
  }

  /** Returns the workers that are not slow, without the driver's unless it is the only one. */
  private List<String> listWorkerIds() {
    String driverId = session.driverId;
    List<String> workerIds = new ArrayList<>(session.workers.listReducerIds());
    workerIds.removeIf(id -> id.equals(driverId) || session.placement.speeds.getSpeed(id) < 1);
    return workerIds.isEmpty() ? List.of(driverId) : workerIds;
  }

  private void compactRuns(
      List<Run> runs, long rangeSize, List<String> workerIds, Semaphore permits) {
    PackedSets sets = NegativeCover.concatenateRuns(wordCount, runs);
    long coverBytes = cover.getContents().getPackedSets().countBytes();
    long startNanos = System.nanoTime();
    List<PackedSets> parts =
        Futures.mapConcurrently(
            CompactSets.splitRanges(session.tag, sets, cover.getRhs(), rangeSize),
            workerIds.size(),
            request -> {
              PackedSets part =
                  Futures.callWithPermits(permits, 1, () -> compactRange(request, workerIds));
              budget.spillIfLarge(part, coverBytes);
              return part;
            });
    cover.replaceRuns(runs, parts);
    PackedSets kept = PackedSets.concatenate(wordCount, parts);
    keptBytes.put(runs.getFirst().findHighestBit(), (double) kept.countBytes());
    session.statistics.addCount("compacted_ranges", parts.size());
    session.log.logDetail(() ->
        "compaction bit=%d ranges=%d sets=%d kept=%d ms=%d"
            .formatted(
                runs.getFirst().findHighestBit(),
                parts.size(),
                sets.countSets(),
                kept.countSets(),
                (System.nanoTime() - startNanos) / 1_000_000));
  }

  /** Tries two workers. If both fail, the range stays redundant, which costs only time. */
  private PackedSets compactRange(CompactSets request, List<String> workerIds) {
    for (int attempt = 0; attempt < 2; attempt++) {
      String workerId =
          workerIds.get(Math.floorMod(nextWorkerIndex.getAndIncrement(), workerIds.size()));
      try {
        AtomicReference<PackedSets> reply = new AtomicReference<>();
        Duration timeout =
            workerIds.size() == 1
                ? Duration.ofDays(1)
                : MIN_TIMEOUT.plus(
                    TIMEOUT_PER_WORD.multipliedBy(wordCount * request.sets().countSets()));
        if (Deadlines.runWithin(timeout, () -> reply.set(session.client.call(workerId, request)))) {
          return Objects.requireNonNull(reply.get());
        }
      } catch (KeymineException e) {
        if (!FailureClassifier.isWorkerFault(e)) {
          throw e;
        }
      }
      session.statistics.addCount("compaction_faults", 1);
    }
    return request.selectRange(session.compute);
  }
}
