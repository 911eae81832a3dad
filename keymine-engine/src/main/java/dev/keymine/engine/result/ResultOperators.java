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
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.rpc.RequestRouter;
import java.util.stream.Stream;

/** A worker's handlers of the {@link ResultRequests}. */
public final class ResultOperators {
  private static final int WORDS_PER_FETCH = 1 << 17;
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
    memory.reserve(
        LoadedCover.estimateBytes(
            header.setCount(), header.rhs().words().length, context.config().memoryBytes()));
    try {
      SetMatrix matrix = new SetMatrix(fetchSets(request), context.getCompute(request.tag()));
      NegativeCover cover = new NegativeCover(header.rhs(), matrix);
      new LoadedCover(context, header, cover, memory::close).register(request.tag());
      return new LoadCover.Reply(true);
    } catch (RuntimeException | Error e) {
      memory.close();
      // The driver would take UNAVAILABLE for a failure of this worker, and not of the source.
      if (e instanceof KeymineException failure && FailureClassifier.isWorkerFault(failure)) {
        return new LoadCover.Reply(false);
      }
      throw e;
    }
  }

  private long[][] fetchSets(LoadCover request) {
    int setCount = request.header().setCount();
    long[][] sets = new long[request.header().rhs().words().length][setCount];
    int step = WORDS_PER_FETCH / sets.length;
    Futures.runForEach(
        Stream.iterate(0, start -> start < setCount, start -> start + step).toList(),
        FETCH_CONCURRENCY,
        start -> {
          int end = Math.min(setCount, start + step);
          FetchSets fetch = new FetchSets(request.tag(), request.header().coverId(), start, end);
          long[][] part =
              context
                  .transport()
                  .call(request.sourceId(), fetch)
                  .sets()
                  .unpackSets(new SequentialCompute());
          for (int w = 0; w < sets.length; w++) {
            System.arraycopy(part[w], 0, sets[w], start, end - start);
          }
        });
    return sets;
  }

  private FetchSets.Reply readSets(FetchSets request) {
    return new FetchSets.Reply(
        getCover(request.tag(), request.coverId()).packSets(request.start(), request.end()));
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
