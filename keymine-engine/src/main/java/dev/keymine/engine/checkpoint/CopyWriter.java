package dev.keymine.engine.checkpoint;

import dev.keymine.common.KeymineException;
import dev.keymine.common.Signal;
import dev.keymine.engine.checkpoint.LogProtocol.Append;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.engine.driver.ClusterSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps one holder's copy up to date, on a thread of its own, until it is closed or a request
 * fails. A slow holder skips checkpoints, and delays neither the others nor the search.
 */
final class CopyWriter implements AutoCloseable {
  /** An unchanged commit is repeated this often, which detects a lost copy. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final ClusterSession session;
  private final String holderId;
  private final Supplier<Checkpoint> latest;
  private final Signal change = new Signal();
  private final Thread thread = Thread.ofVirtual().unstarted(this::writeCheckpoints);
  private volatile boolean takesOptionalEntries;
  private volatile boolean hasCommit;

  /** {@code entries} has the ids of {@code commit}, in order. */
  record Checkpoint(Commit commit, List<LazyEntry> entries) {}

  CopyWriter(ClusterSession session, String holderId, Supplier<Checkpoint> latest) {
    this.session = session;
    this.holderId = holderId;
    this.latest = latest;
  }

  /** Starts or wakes the thread. One thread at a time may call it. */
  void requestUpdate(boolean withOptionalEntries) {
    takesOptionalEntries = withOptionalEntries;
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    } else {
      change.notifyWaiter();
    }
  }

  boolean hasFailed() {
    return thread.getState() == Thread.State.TERMINATED;
  }

  /** Returns whether the holder has synced a commit of this driver. */
  boolean hasCommit() {
    return hasCommit;
  }

  /** Does not wait for a running request. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private void writeCheckpoints() {
    try {
      while (true) {
        if (writeCheckpoint(latest.get())) {
          change.await(PROBE_INTERVAL);
        }
      }
    } catch (KeymineException e) {
      session.log.logDetail(
          () -> "checkpoint worker=%s stopped with %s".formatted(holderId, e.getCode()));
    }
  }

  /** Returns false if it has left optional entries for a later checkpoint, which exists. */
  private boolean writeCheckpoint(Checkpoint checkpoint) {
    Commit commit = checkpoint.commit;
    for (List<Entry> batch = List.of(); ; ) {
      Append.Reply reply = session.client.call(holderId, new Append(session.tag, batch, commit));
      int[] missing = reply.missingIndexes();
      int endIndex =
          takesOptionalEntries && !reply.isFull()
              ? checkpoint.entries.size()
              : commit.requiredCount();
      if (missing.length == 0 || missing[0] >= commit.requiredCount()) {
        hasCommit = true;
        session.statistics.recordSavedProgress(
            commit
                .retainPrefix(missing.length == 0 ? commit.entryIds().length : missing[0])
                .progress());
        if (missing.length == 0 || missing[0] >= endIndex) {
          return true;
        }
        if (!batch.isEmpty() && latest.get().commit.sequenceNumber() > commit.sequenceNumber()) {
          return false;
        }
      }
      batch = encodeBatch(checkpoint.entries, missing, endIndex);
    }
  }

  private List<Entry> encodeBatch(List<LazyEntry> entries, int[] indexes, int endIndex) {
    List<Entry> batch = new ArrayList<>();
    long bytes = 0;
    for (int index : indexes) {
      if (index >= endIndex || bytes >= LogProtocol.BATCH_BYTES) {
        break;
      }
      batch.add(new Entry(entries.get(index).entryId(), entries.get(index).content().get()));
      bytes += FrameFile.countFrameBytes(batch.getLast());
    }
    session.statistics.addCount("checkpoint_bytes", bytes);
    return batch;
  }
}
