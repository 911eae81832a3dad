package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.validation.protocol.StoreTask;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.MaximalSetFilter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns batches of candidates on one route into tasks, delivers them, and merges the replies. */
final class TaskSender {
  private final ClusterSession session;
  private final SearchState state;
  private final int laneIndex;
  private final ColumnSet route;
  private final ColumnSet sentColumns;

  /** A task to send with each request, or the id under which the workers have it. */
  record SentTask(JobTag tag, ValidateRows.@Nullable Task inlineTask, int laneIndex, long taskId) {
    ValidateRows createRequest(StreamInput input, long recordCount, boolean[] finished) {
      return new ValidateRows(tag, inlineTask, laneIndex, taskId, input, recordCount, finished);
    }
  }

  TaskSender(
      ClusterSession session,
      SearchState state,
      int laneIndex,
      ColumnSet route,
      ColumnSet sentColumns) {
    this.laneIndex = laneIndex;
    this.session = session;
    this.state = state;
    this.route = route;
    this.sentColumns = sentColumns;
  }

  /** {@code witnessBudget} is for each worker. */
  ValidateRows.Task createTask(
      StreamInput input, ItemBlock candidates, Anomaly[] anomalies, long witnessBudget) {
    return new ValidateRows.Task(
        input,
        route,
        sentColumns,
        state.space.computeClosure(route).minus(route),
        state.space.weights(),
        anomalies,
        candidates,
        state.cover.getRhs(),
        Math.clamp(witnessBudget, 1, Integer.MAX_VALUE),
        session.config.validation(),
        state.findDigestColumnIndexes());
  }

  /** Sends a large {@code task} to {@code workerIds} through a tree. */
  SentTask sendTask(ValidateRows.Task task, List<String> workerIds) {
    if ((workerIds.size() - 1L) * task.candidates().size()
        <= session.config.maxInlineCandidateCount()) {
      return new SentTask(session.tag, task, laneIndex, 0);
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
    return new SentTask(session.tag, null, laneIndex, request.taskId());
  }

  /** Records the witnesses of {@code replies}, and returns their maximal agree sets. */
  long[][] mergeReplies(List<ValidateRows.Reply> replies) {
    replies.forEach(reply -> state.recordWitnesses(reply.witnesses()));
    if (replies.size() == 1) {
      return replies.getFirst().agreeSets();
    }
    AgreeSetCollector agreeSets = new AgreeSetCollector(route.words().length);
    session.compute.runAll(
        replies.size(),
        i -> agreeSets.addAll(replies.get(i).agreeSets(), replies.get(i).agreeSets()[0].length));
    return MaximalSetFilter.retainMaximal(
        agreeSets.toArrays(), state.cover.getRhs(), session.compute);
  }
}
