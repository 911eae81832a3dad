package dev.keymine.engine.search.region.worker;

import dev.keymine.engine.incremental.worker.BaselineStore;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.PublishSets;
import dev.keymine.engine.search.region.protocol.ReadSets;
import dev.keymine.engine.search.region.protocol.SyncSets;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.worker.LeaseKey;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.rpc.RequestRouter;

/** Answers {@link ValidateRows}, and the requests that deliver its agree sets. */
public record RegionOperators(
    WorkerContext context, BaselineStore baselines, RetainedStates retained) {

  public void registerHandlers(RequestRouter router) {
    router.registerAction(
        PublishSets.class,
        request ->
            openReducer(request.tag(), request.feedId())
                .segments
                .addSegments(request.task(), request.firstIndex(), request.segments()));
    router.register(
        ReadSets.class,
        request -> openReducer(request.tag(), request.feedId()).segments.readPage(request));
    router.register(
        SyncSets.class,
        request -> openReducer(request.tag(), request.position().feedId()).syncSets(request));
    router.register(ValidateRows.class, this::validateRows);
  }

  /** Returns the task of a request that a worker has answered, with the sets of its feed. */
  public static RoundTask readTask(WorkerContext context, ValidateRows request) {
    return context
        .jobs()
        .get(request.tag(), new LeaseKey(request.position().feedId()), RegionReducer.class)
        .readTask(context.getCompute(request.tag()));
  }

  private RegionReducer openReducer(JobTag tag, long feedId) {
    return context
        .jobs()
        .getOrCreate(
            tag,
            new LeaseKey(feedId),
            RegionReducer.class,
            () -> new RegionReducer(context, retained, tag, feedId));
  }

  private ValidateRows.Reply validateRows(ValidateRows request) {
    RegionReducer reducer = openReducer(request.tag(), request.position().feedId());
    return new RowValidator(context, baselines, reducer, request).validateRows();
  }
}
