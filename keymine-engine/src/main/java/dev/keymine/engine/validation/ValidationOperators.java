package dev.keymine.engine.validation;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.Exchange;
import dev.keymine.engine.shuffle.ShuffleOperators;
import dev.keymine.engine.transport.RequestRouter;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.MaximalSetFilter;
import java.util.ArrayList;
import java.util.List;

/** The reducer's side of validation. */
public final class ValidationOperators {
  /** The candidates reach 200 reducers in four hops, and no node sends more than four copies. */
  private static final int TREE_FANOUT = 4;

  private static final int STREAM_CONCURRENCY = 4;

  private final WorkerContext context;

  public ValidationOperators(WorkerContext context) {
    this.context = context;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(CheckFingerprints.class, this::checkFingerprints);
    router.register(ValidateRows.class, this::validateRows);
    router.register(CountViolations.class, this::countViolations);
  }

  private CountViolations.Reply countViolations(CountViolations request) {
    Exchange exchange =
        ShuffleOperators.getExchange(context, request.tag(), request.input().exchangeId());
    return ViolationCounter.countViolations(exchange, request, context.getCompute(request.tag()));
  }

  private CheckFingerprints.Reply checkFingerprints(CheckFingerprints request) {
    Compute compute = context.getCompute(request.tag());
    long startNanos = System.nanoTime();
    List<CheckFingerprints.Conflicts> conflicts =
        Futures.mapConcurrently(
            request.inputs(),
            STREAM_CONCURRENCY,
            input -> {
              Exchange exchange =
                  ShuffleOperators.getExchange(context, request.tag(), input.exchangeId());
              return FingerprintChecker.findConflicts(
                  exchange,
                  input,
                  request.recordCounts()[input.streamIndex()],
                  request.suspectLimit(),
                  compute);
            });
    return new CheckFingerprints.Reply(conflicts, System.nanoTime() - startNanos);
  }

  private ValidateRows.Reply validateRows(ValidateRows request) {
    List<ValidateRows.Reducer> reducers = request.reducers();
    List<List<ValidateRows.Reducer>> subtrees = new ArrayList<>();
    subtrees.add(reducers.subList(0, 1));
    int subtreeSize = Math.ceilDiv(reducers.size() - 1, TREE_FANOUT);
    for (int start = 1; start < reducers.size(); start += subtreeSize) {
      subtrees.add(
          List.copyOf(reducers.subList(start, Math.min(start + subtreeSize, reducers.size()))));
    }
    List<ValidateRows.Reply> replies =
        Futures.mapConcurrently(
            subtrees,
            subtrees.size(),
            subtree ->
                subtree.getFirst().workerId().equals(reducers.getFirst().workerId())
                    ? validateOwnRows(request)
                    : forwardRequest(request, subtree));
    return replies.size() == 1 ? replies.getFirst() : mergeReplies(request, replies);
  }

  private ValidateRows.Reply validateOwnRows(ValidateRows request) {
    Compute compute = context.getCompute(request.tag());
    long startNanos = System.nanoTime();
    ValidateRows.Task task = request.task();
    ValidateRows.Reducer reducer = request.reducers().getFirst();
    long[][] partitions =
        ShuffleOperators.getExchange(context, request.tag(), task.input().exchangeId())
            .getPartitions(task.input(), reducer.recordCount(), reducer.finished().length, compute);
    long trieBytes =
        (long) task.candidates().size()
            * task.candidates().wordCount()
            * ValidateRows.BYTES_PER_CANDIDATE_WORD;
    context.memory().reserve(trieBytes);
    try {
      CandidateTrie root =
          compute.call(
              () -> CandidateTrie.create(task.candidates(), task.weights(), task.anomalies()));
      ValidationRound round = new ValidationRound(task, root, partitions.length, compute);
      boolean[] finished = round.validatePartitions(partitions, reducer.finished());
      return new ValidateRows.Reply(
          MaximalSetFilter.retainMaximal(round.getWitnesses(), task.coverRhs(), compute),
          List.of(
              new ValidateRows.Reducer(
                  reducer.workerId(),
                  reducer.recordCount(),
                  finished,
                  reducer.elapsedNanos() + System.nanoTime() - startNanos)),
          null);
    } finally {
      context.memory().release(trieBytes);
    }
  }

  private ValidateRows.Reply forwardRequest(
      ValidateRows request, List<ValidateRows.Reducer> subtree) {
    String workerId = subtree.getFirst().workerId();
    try {
      return context
          .transport()
          .call(workerId, new ValidateRows(request.tag(), request.task(), subtree));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return new ValidateRows.Reply(
          new long[request.task().candidates().wordCount()][0], List.of(), workerId);
    }
  }

  private ValidateRows.Reply mergeReplies(ValidateRows request, List<ValidateRows.Reply> replies) {
    Compute compute = context.getCompute(request.tag());
    AgreeSetCollector agreeSets = new AgreeSetCollector(request.task().candidates().wordCount());
    List<ValidateRows.Reducer> reducers = new ArrayList<>();
    for (ValidateRows.Reply reply : replies) {
      if (reply.failedReducerId() != null) {
        return reply;
      }
      reducers.addAll(reply.reducers());
    }
    compute.runAll(
        replies.size(),
        i -> agreeSets.addAll(replies.get(i).agreeSets(), replies.get(i).agreeSets()[0].length));
    return new ValidateRows.Reply(
        MaximalSetFilter.retainMaximal(agreeSets.toArrays(), request.task().coverRhs(), compute),
        reducers,
        null);
  }
}
