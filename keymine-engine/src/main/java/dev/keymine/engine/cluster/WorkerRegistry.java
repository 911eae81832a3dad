package dev.keymine.engine.cluster;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.WorkerCapacity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The workers that one scan, encoding run or driver can use. A worker is <em>reachable</em> while
 * it is a member and is not <em>unresponsive</em>. Thread-safe.
 */
public final class WorkerRegistry {
  /**
   * If over this fraction of the workers have degraded disks, the others gain little by their rows.
   */
  private static final int MAX_DEGRADED_DIVISOR = 4;

  /**
   * Workers with degraded disks reduce if the job would otherwise lose over this fraction of all.
   */
  private static final int MAX_IDLE_DIVISOR = 8;

  public final LinkTable links;
  private final @Nullable WorkerCapacity localWorker;
  private final Supplier<List<WorkerCapacity>> membership;
  private final Consumer<String> ping;

  /** By the id of each unresponsive worker, its latest failure. */
  private final Map<String, KeymineException> failures = new ConcurrentHashMap<>();

  private final Set<String> pingedIds = ConcurrentHashMap.newKeySet();

  private volatile Set<String> degradedIds = Set.of();
  private volatile Set<String> avoidedIds = Set.of();

  /** The result of the last {@link #refreshMembers}. Memory and thread counts are planned on it. */
  private volatile List<WorkerCapacity> members = List.of();

  /**
   * Creates the registry of a membership that can change at any time.
   *
   * @param localWorker the driver's worker, which reduces if no other can
   * @param ping calls a worker, and throws if that fails
   */
  public WorkerRegistry(
      @Nullable WorkerCapacity localWorker,
      Supplier<List<WorkerCapacity>> membership,
      Consumer<String> ping,
      LongSupplier nanoClock) {
    this.localWorker = localWorker;
    this.membership = membership;
    this.ping = ping;
    links = new LinkTable(nanoClock);
  }

  /** Creates the registry of one attempt, in which an unresponsive worker stays so. */
  public static WorkerRegistry ofWorkers(List<WorkerCapacity> workers) {
    return new WorkerRegistry(
        null,
        () -> workers,
        _ -> {
          throw new KeymineException(ErrorCode.UNAVAILABLE, "The membership is fixed");
        },
        System::nanoTime);
  }

  /** As {@link #ofWorkers}, for a caller that plans neither memory nor threads. */
  public static WorkerRegistry ofIds(List<String> workerIds) {
    return ofWorkers(workerIds.stream().map(id -> new WorkerCapacity(id, 0, 0)).toList());
  }

  /**
   * Returns the reachable workers, draining or not, in the order of the membership. One that is
   * {@linkplain LinkTable#getIsolatedIds isolated} counts as draining, so that its work and rows
   * move.
   */
  public List<WorkerCapacity> listReachableWorkers() {
    List<WorkerCapacity> reachable = new ArrayList<>(membership.get());
    reachable.removeIf(worker -> isUnresponsive(worker.workerId()));
    Set<String> isolatedIds = links.getIsolatedIds();
    reachable.replaceAll(
        worker -> isolatedIds.contains(worker.workerId()) ? worker.withDraining(true) : worker);
    return reachable;
  }

  public List<String> listReachableIds() {
    return WorkerCapacity.listIds(listReachableWorkers());
  }

  /** Returns the workers that can reduce now. */
  public List<String> listReducerIds() {
    pingUnresponsiveWorkers();
    List<String> ids =
        WorkerCapacity.listIds(WorkerCapacity.excludeDraining(listReachableWorkers()));
    Set<String> idleIds = degradedIds;
    if (idleIds.size() * MAX_IDLE_DIVISOR <= ids.size()) {
      ids.removeAll(idleIds);
    }
    return ids.isEmpty() && localWorker != null ? List.of(localWorker.workerId()) : ids;
  }

  /**
   * Replaces the workers whose disks are slow or have I/O errors, and whose rows should move to
   * their copies. Ignores them all if they are many of {@code workerCount}.
   */
  public void setDegradedIds(Set<String> workerIds, int workerCount) {
    degradedIds = areFewDegraded(workerIds.size(), workerCount) ? Set.copyOf(workerIds) : Set.of();
  }

  /** Returns whether it pays to move the rows of {@code degradedCount} of {@code workerCount}. */
  public static boolean areFewDegraded(int degradedCount, int workerCount) {
    return degradedCount <= Math.max(1, workerCount / MAX_DEGRADED_DIVISOR);
  }

  /**
   * Returns the workers that should send only the rows that no other has: the draining and the
   * isolated ones, and those with degraded disks, as of the last {@link #refreshAvoidedIds}.
   */
  public Set<String> getAvoidedIds() {
    return avoidedIds;
  }

  public synchronized Set<String> refreshAvoidedIds() {
    Set<String> ids = new HashSet<>(degradedIds);
    for (WorkerCapacity worker : listReachableWorkers()) {
      if (worker.draining()) {
        ids.add(worker.workerId());
      }
    }
    avoidedIds = Set.copyOf(ids);
    return avoidedIds;
  }

  public Set<String> getDegradedIds() {
    return degradedIds;
  }

  /**
   * Records the failure of a call to {@code workerId}, and returns whether it makes that worker
   * unresponsive.
   */
  public boolean reportFailure(String workerId, KeymineException failure) {
    boolean isUnresponsive = FailureClassifier.isUnresponsive(failure);
    String peerId = failure.getFailure().peerId();
    if (isUnresponsive) {
      failures.put(workerId, failure);
    } else if (peerId != null && !peerId.equals(workerId)) {
      links.addSuspect(new LinkTable.Link(workerId, peerId));
    }
    return isUnresponsive;
  }

  public boolean isUnresponsive(String workerId) {
    return failures.containsKey(workerId);
  }

  /** Returns the failure of any of {@code workerIds} that is unresponsive, or null. */
  public @Nullable KeymineException findFailure(Set<String> workerIds) {
    for (Map.Entry<String, KeymineException> failure : failures.entrySet()) {
      if (workerIds.contains(failure.getKey())) {
        return failure.getValue();
      }
    }
    return null;
  }

  /** Returns the failure of each unresponsive member, in the order of their ids. */
  public List<KeymineException> listFailures() {
    return membership.get().stream()
        .map(WorkerCapacity::workerId)
        .sorted()
        .map(failures::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Applies {@code call} to each of {@code workerIds}, skips those that are or become unresponsive,
   * and returns the other results.
   */
  public <R> Map<String, R> callResponsiveWorkers(
      List<String> workerIds, int concurrency, Function<String, R> call) {
    Map<String, R> results = new ConcurrentHashMap<>();
    Futures.runForEach(
        workerIds,
        concurrency,
        workerId -> {
          try {
            if (!isUnresponsive(workerId)) {
              results.put(workerId, call.apply(workerId));
            }
          } catch (KeymineException e) {
            if (!reportFailure(workerId, e)) {
              throw e;
            }
          }
        });
    return results;
  }

  /** Pings the unresponsive workers in the background. One that answers is reachable again. */
  public void pingUnresponsiveWorkers() {
    for (String workerId : failures.keySet()) {
      if (pingedIds.add(workerId)) {
        Thread.startVirtualThread(() -> pingWorker(workerId));
      }
    }
  }

  /** Replaces the members with the workers that are reachable now, and returns them. */
  public List<WorkerCapacity> refreshMembers() {
    members = listReachableWorkers();
    return members;
  }

  public List<WorkerCapacity> getMembers() {
    return members;
  }

  /** Returns the smallest budget of the members and the local worker. */
  public MemoryBudget getMinMemoryBudget() {
    MemoryBudget budget = MemoryBudget.ofSmallest(members);
    return localWorker != null && localWorker.memoryBytes() < budget.totalBytes()
        ? MemoryBudget.of(localWorker)
        : budget;
  }

  /** Returns the largest thread count of any member. */
  public int getMaxThreadCount() {
    int count = 1;
    for (WorkerCapacity worker : members) {
      count = Math.max(count, worker.threadCount());
    }
    return count;
  }

  private void pingWorker(String workerId) {
    try {
      ping.accept(workerId);
      failures.remove(workerId);
    } catch (KeymineException e) {
      if (!FailureClassifier.isUnresponsive(e)) {
        failures.remove(workerId);
      }
    } finally {
      pingedIds.remove(workerId);
    }
  }
}
