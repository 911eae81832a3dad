package dev.keymine.engine.result;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.result.ResultRequests.CoverHeader;
import dev.keymine.engine.result.ResultRequests.EnumerateRegion;
import dev.keymine.engine.result.ResultRequests.FetchSets;
import dev.keymine.engine.result.ResultRequests.LoadCover;
import dev.keymine.engine.result.ResultRequests.ReleaseCover;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.SetSpool;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.rpc.RequestRouter;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** A worker's handlers of the {@link ResultRequests}. */
public final class ResultOperators {
  private static final int WORDS_PER_FETCH = 1 << 17;

  /** About 3 MB, which become one scratch file. */
  private static final int BLOCK_WORDS_PER_FETCH = 512;

  private static final int FETCH_CONCURRENCY = 4;

  private final WorkerContext context;

  public ResultOperators(WorkerContext context) {
    this.context = context;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(LoadCover.class, this::loadCover);
    router.register(FetchSets.class, this::readSets);
    router.register(EnumerateRegion.class, this::enumerateRegion);
    router.registerAction(ReleaseCover.class, this::releaseCover);
  }

  private LoadCover.Reply loadCover(LoadCover request) {
    CoverHeader header = request.header();
    // A copy from before a lost reply would take the memory of the new one.
    releaseCover(new ReleaseCover(request.tag(), header.coverId()));
    MemoryAccount memory = new MemoryAccount(context.getMemory(request.tag()));
    memory.reserve(LoadedCover.estimateBytes(header, context.config().memoryBytes()));
    SetSpool spool = new SetSpool(context.disk());
    Runnable release =
        () -> {
          memory.close();
          spool.close();
        };
    try {
      CoverSets sets = header.isStreamed() ? fetchBlocks(request, spool) : fetchIndex(request);
      new LoadedCover(context, header, sets, release).register(request.tag());
      return new LoadCover.Reply(true);
    } catch (RuntimeException | Error e) {
      release.run();
      // The driver would take UNAVAILABLE for a failure of this worker, and not of the source.
      if (e instanceof KeymineException failure && FailureClassifier.isWorkerFault(failure)) {
        return new LoadCover.Reply(false);
      }
      throw e;
    }
  }

  private CoverSets fetchIndex(LoadCover request) {
    ColumnSet rhs = request.header().rhs();
    long[][] sets = new long[rhs.words().length][Math.toIntExact(request.header().setCount())];
    var _ =
        fetchRanges(
            request,
            sets[0].length,
            WORDS_PER_FETCH / sets.length,
            (start, range) -> {
              long[][] part = range.unpackSets(new SequentialCompute());
              for (int w = 0; w < sets.length; w++) {
                System.arraycopy(part[w], 0, sets[w], start, part[w].length);
              }
              return start;
            });
    SetMatrix matrix = new SetMatrix(sets, context.getCompute(request.tag()));
    return new CoverSets.Indexed(new NegativeCover(rhs, matrix));
  }

  private CoverSets fetchBlocks(LoadCover request, SetSpool spool) {
    int wordCount = request.header().rhs().words().length;
    List<PackedSets> ranges =
        fetchRanges(
            request,
            request.header().blockCount(),
            Math.ceilDiv(BLOCK_WORDS_PER_FETCH, wordCount),
            (_, range) -> {
              spool.spillSets(range);
              return range;
            });
    return new CoverSets.Streamed(
        PackedSets.concatenate(wordCount, ranges), request.header().rhs());
  }

  /** Applies {@code receive} to the start and the sets of each range of {@code step} elements. */
  private <R> List<R> fetchRanges(
      LoadCover request, int elementCount, int step, BiFunction<Integer, PackedSets, R> receive) {
    return Futures.mapConcurrently(
        Stream.iterate(0, start -> start < elementCount, start -> start + step).toList(),
        FETCH_CONCURRENCY,
        start -> {
          int end = Math.min(elementCount, start + step);
          FetchSets fetch = new FetchSets(request.tag(), request.header().coverId(), start, end);
          return receive.apply(start, context.transport().call(request.sourceId(), fetch).sets());
        });
  }

  private FetchSets.Reply readSets(FetchSets request) {
    return new FetchSets.Reply(
        getCover(request.tag(), request.coverId()).readSets(request.start(), request.end()));
  }

  private EnumerateRegion.Reply enumerateRegion(EnumerateRegion request) {
    return getCover(request.tag(), request.coverId()).enumerateRegion(request);
  }

  private void releaseCover(ReleaseCover request) {
    context.jobs().releaseIf(request.tag(), LoadedCover.createKey(request.coverId())::equals);
  }

  private LoadedCover getCover(JobTag tag, long coverId) {
    return context.jobs().get(tag, LoadedCover.createKey(coverId), LoadedCover.class);
  }
}
