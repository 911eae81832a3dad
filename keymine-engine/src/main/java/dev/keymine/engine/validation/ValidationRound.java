package dev.keymine.engine.validation;

import dev.keymine.common.Compute;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.AnomalyTable;
import dev.keymine.lattice.CandidateTrie;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reducer's validation of one batch of candidates: the state that its tasks share. */
final class ValidationRound {
  final ValidateRows.Task task;
  final RowComparator comparator;
  final int routeSize;
  final AnomalyTable anomalyTable;
  final CandidateTrie root;
  final @Nullable AgreeSetCache testedSets;

  private final Compute.TaskGroup tasks;
  private final Queue<TrieValidator> idleValidators = new ConcurrentLinkedQueue<>();
  private final AgreeSetCollector witnesses;
  private final AtomicInteger witnessCount = new AtomicInteger();

  /** By partition. Tasks only ever clear it, and it is read after all have ended. */
  private final boolean[] finished;

  private volatile boolean budgetSpent;

  ValidationRound(ValidateRows.Task task, CandidateTrie root, int partitionCount, Compute compute) {
    this.root = root;
    testedSets = AgreeSetCache.supportsTask(task) ? new AgreeSetCache(task) : null;
    this.task = task;
    comparator = new RowComparator(task);
    routeSize = task.route().size();
    anomalyTable = new AnomalyTable(task.anomalies(), task.candidates().wordCount());
    tasks = compute.createGroup();
    witnesses = new AgreeSetCollector(task.candidates().wordCount());
    finished = new boolean[partitionCount];
    Arrays.fill(finished, true);
  }

  /** Validates the partitions that are not {@code skipped}, and returns which are finished. */
  boolean[] validatePartitions(long[][] partitions, boolean[] skipped) {
    for (int i = 0; i < partitions.length; i++) {
      long[] records = partitions[i];
      if (!skipped[i] && records.length > comparator.getWordCount() + 1) {
        tasks.submit(createTask(i, validator -> validator.validatePartition(root, records)));
      }
    }
    tasks.await();
    return finished;
  }

  long[][] getWitnesses() {
    return witnesses.toArrays();
  }

  void fork(int partition, Consumer<TrieValidator> work) {
    tasks.fork(createTask(partition, work));
  }

  void addWitness(long[] agreeSet) {
    if (witnesses.add(agreeSet) && witnessCount.incrementAndGet() >= task.witnessBudget()) {
      budgetSpent = true;
    }
  }

  /** Returns whether to stop. The caller then skips work, so its partition is not finished. */
  boolean abandonIfBudgetSpent(int partition) {
    if (budgetSpent || tasks.hasFailed()) {
      markUnfinished(partition);
      return true;
    }
    return false;
  }

  void markUnfinished(int partition) {
    finished[partition] = false;
  }

  private Runnable createTask(int partition, Consumer<TrieValidator> work) {
    return () -> {
      if (!abandonIfBudgetSpent(partition)) {
        TrieValidator idle = idleValidators.poll();
        TrieValidator validator = idle != null ? idle : new TrieValidator(this);
        validator.setPartition(partition);
        work.accept(validator);
        idleValidators.add(validator);
      }
    };
  }
}
