package dev.keymine.engine.checkpoint;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Hashes;
import dev.keymine.common.Version;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.driver.ClusterSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies a driver's checkpoints to three workers, and replaces a holder that fails or drains. Each
 * commit is valid by itself, so the copies need not agree, and no method waits for one.
 * Thread-safe.
 */
public final class LogWriter implements AutoCloseable {
  private static final int COPY_COUNT = 3;

  /** A holder that has failed is not used again for this long. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final ClusterSession session;

  @GuardedBy("this")
  private final Map<String, CopyWriter> writersByHolderId = new HashMap<>();

  @GuardedBy("this")
  private final Map<String, Long> failureNanosByHolderId = new HashMap<>();

  @GuardedBy("this")
  private boolean isClosed;

  private volatile CopyWriter.@Nullable Checkpoint latest;

  public LogWriter(ClusterSession session) {
    this.session = session;
  }

  /** Returns false if no worker can hold a log that another driver could read. */
  public boolean hasHolders() {
    return !listCandidateIds().isEmpty();
  }

  /**
   * Starts to save a checkpoint, and to replace the copies that were lost since the last call. See
   * {@link Commit} for the parameters.
   */
  public synchronized void saveCheckpoint(
      List<LazyEntry> entries, int requiredCount, long progress) {
    if (isClosed) {
      return;
    }
    long[] entryIds = entries.stream().mapToLong(LazyEntry::entryId).toArray();
    CopyWriter.Checkpoint last = latest;
    Commit previous = last == null ? null : last.commit();
    if (previous == null || !Arrays.equals(previous.entryIds(), entryIds)) {
      long sequenceNumber = previous == null ? 0 : previous.sequenceNumber() + 1;
      long epoch = session.tag.epoch();
      latest =
          new CopyWriter.Checkpoint(
              new Commit(Version.CURRENT, epoch, sequenceNumber, progress, entryIds, requiredCount),
              entries);
    }
    updateHolders();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    writersByHolderId.values().forEach(CopyWriter::close);
  }

  @GuardedBy("this")
  private void updateHolders() {
    long nowNanos = System.nanoTime();
    for (String holderId : List.copyOf(writersByHolderId.keySet())) {
      if (Objects.requireNonNull(writersByHolderId.get(holderId)).hasFailed()) {
        writersByHolderId.remove(holderId);
        failureNanosByHolderId.put(holderId, nowNanos);
      }
    }
    failureNanosByHolderId.values().removeIf(nanos -> nowNanos - nanos > RETRY_DELAY.toNanos());
    List<String> holderIds = selectHolders();
    for (String holderId : List.copyOf(writersByHolderId.keySet())) {
      if (!holderIds.contains(holderId)) {
        Objects.requireNonNull(writersByHolderId.remove(holderId)).close();
      }
    }
    Set<String> hosts = new HashSet<>();
    for (String holderId : holderIds) {
      // Optional entries are large, and the workers of one host tend to share a disk.
      writersByHolderId
          .computeIfAbsent(
              holderId, id -> new CopyWriter(session, id, () -> Objects.requireNonNull(latest)))
          .requestUpdate(hosts.add(session.listener.getHost(holderId)));
    }
    session.statistics.setCount(
        "checkpoint_copies",
        writersByHolderId.values().stream().filter(CopyWriter::hasCommit).count());
  }

  /** Prefers hosts without a copy, then other hosts than the driver's, then the present holders. */
  @GuardedBy("this")
  private List<String> selectHolders() {
    List<String> candidateIds = listCandidateIds();
    candidateIds.removeAll(failureNanosByHolderId.keySet());
    Set<String> presentIds = writersByHolderId.keySet();
    String driverHost = session.listener.getHost(session.driverId);
    Set<String> usedHosts = new HashSet<>();
    // The hash makes the next driver choose the same holders, which have most of its entries.
    Comparator<String> preference =
        Comparator.comparing((String id) -> usedHosts.contains(session.listener.getHost(id)))
            .thenComparing(id -> session.listener.getHost(id).equals(driverHost))
            .thenComparing(id -> id.equals(session.driverId))
            .thenComparing(id -> !presentIds.contains(id))
            .thenComparingLong(id -> Hashes.mixBits((session.tag.jobId() + id).hashCode()));
    List<String> holderIds = new ArrayList<>();
    while (holderIds.size() < COPY_COUNT && !candidateIds.isEmpty()) {
      holderIds.add(Collections.min(candidateIds, preference));
      candidateIds.remove(holderIds.getLast());
      usedHosts.add(session.listener.getHost(holderIds.getLast()));
    }
    return holderIds;
  }

  private List<String> listCandidateIds() {
    List<String> workerIds = new ArrayList<>(session.workers.listReducerIds());
    if (!session.engineConfig.persistCache()) {
      workerIds.remove(session.driverId);
    }
    return workerIds;
  }
}
