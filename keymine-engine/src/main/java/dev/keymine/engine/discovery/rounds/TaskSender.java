package dev.keymine.engine.discovery.rounds;

import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.validation.protocol.StoreTask;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.SetList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Turns parts into the reducers' tasks, delivers them, and adds the replies to the cover. */
public final class TaskSender {
  private final ClusterSession session;
  private final SearchState state;
  private final int laneIndex;

  private final ColumnSet sentColumns;
  private final AtomicInteger repeatCount = new AtomicInteger();

  /** A task to send with each request, or the id under which the workers have it. */
  public record SentTask(
      JobTag tag,
      ValidateRows.@Nullable Task inlineTask,
      int laneIndex,
      long taskId,
      WitnessPage.@Nullable Target witnessTarget) {
    public ValidateRows createRequest(StreamInput input, long recordCount, boolean[] finished) {
      return new ValidateRows(
          tag, inlineTask, laneIndex, taskId, input, recordCount, finished, witnessTarget);
    }
  }

  public TaskSender(
      ClusterSession session, SearchState state, int laneIndex, ColumnSet sentColumns) {
    this.laneIndex = laneIndex;
    this.session = session;
    this.state = state;

    this.sentColumns = sentColumns;
  }

  /** Creates the task of {@code part}. A large one is sent to {@code workerIds} through a tree. */
  public SentTask sendTask(RegionPart part, StreamInput input, List<String> workerIds) {
    ValidateRows.Task task =
        new ValidateRows.Task(
            input,
            part.region(),
            part.route(),
            sentColumns,
            state.space.closures(),
            state.selectSets(part.region()),
            state.cover.getRhs(),
            state.getWitnessBudget(workerIds.size(), repeatCount.get()),
            session.config.validation(),
            state.findDigestColumnIndexes());
    if ((workerIds.size() - 1L) * task.agreeSets()[0].length
        <= session.config.maxInlineSetCount()) {
      return new SentTask(session.tag, task, laneIndex, 0, state.findWitnessTarget());
    }
    // The root is the driver's own worker, which saves a hop.
    Set<String> treeIds = new LinkedHashSet<>(List.of(session.context.config().workerId()));
    treeIds.addAll(workerIds);
    StoreTask request =
        new StoreTask(session.tag, laneIndex, session.createTaskId(), task, List.copyOf(treeIds));
    StoreTask.Reply reply =
        session.statistics.measureTime(
            "broadcast_microseconds",
            () -> session.client.getTransport().call(request.workerIds().getFirst(), request));
    if (reply.failedWorkerId() != null) {
      throw session.workers.excludeReducer(reply.failedWorkerId());
    }
    return new SentTask(session.tag, null, laneIndex, request.taskId(), state.findWitnessTarget());
  }

  /** Adds what the reducers have found for {@code part} to the state. */
  public void addReplies(RegionPart part, List<ValidateRows.Reply> replies) {
    SetList agreeSets = new SetList(sentColumns.words().length);
    long workCount = 0;
    for (ValidateRows.Reply reply : replies) {
      agreeSets.addAll(reply.agreeSets(), reply.agreeSets()[0].length);
      workCount += reply.workCount();
    }
    if (!replies.stream().allMatch(ValidateRows.Reply::isFinished)) {
      repeatCount.incrementAndGet();
      session.statistics.addCount("capped_rounds", 1);
    }
    long[][] maximalSets =
        replies.size() == 1
            ? replies.getFirst().agreeSets()
            : MaximalSetFilter.retainMaximal(
                agreeSets.toArrays(), state.cover.getRhs(), session.compute);
    state.addAgreeSets(maximalSets);
    state.addWork(workCount);
    session.statistics.addCount("rounds", 1);
    long roundWorkCount = workCount;
    session.log.logDetail(() ->
        "round route=%s reducers=%d work=%d reported=%d maximal=%d"
            .formatted(
                part.route(),
                replies.size(),
                roundWorkCount,
                agreeSets.size(),
                maximalSets[0].length));
  }
}
