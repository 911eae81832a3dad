package dev.keymine.raft.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.logging.Logger;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Replaces a snapshot or log segment that is damaged while its member leads. Ratis would fail to
 * send it to a lagging follower forever. A new snapshot of the state in memory supersedes both.
 */
public final class LeaderStorageMonitor {
  private static final Logger LOGGER = Logger.getLogger(LeaderStorageMonitor.class.getName());
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final RaftServer.Division division;
  private final RaftMember member;
  private long nextCheckNanos = System.nanoTime();

  public LeaderStorageMonitor(RaftMember member) {
    division = member.getDivision();
    this.member = member;
  }

  /** Verifies what the last follower has yet to receive, at most once in each interval. */
  public void checkStorage() throws IOException {
    long[] nextIndexes = division.getInfo().getFollowerNextIndices();
    long commitIndex = member.getCommitIndex();
    long nextIndex =
        nextIndexes == null
            ? Long.MAX_VALUE
            : Arrays.stream(nextIndexes).min().orElse(Long.MAX_VALUE);
    if (nextIndex > commitIndex || System.nanoTime() - nextCheckNanos < 0) {
      return;
    }
    long startNanos = System.nanoTime();
    boolean isIntact = isSnapshotIntact(nextIndex) && isLogReadable(nextIndex, commitIndex);
    // While a follower is down, the checks take at most 1% of the time.
    long endNanos = System.nanoTime();
    nextCheckNanos = endNanos + Math.max(CHECK_INTERVAL.toNanos(), 100 * (endNanos - startNanos));
    if (!isIntact && !Thread.currentThread().isInterrupted()) {
      LOGGER.severe(
          "The Raft log or snapshot of coordinator %s is damaged; it writes a new snapshot"
              .formatted(division.getId()));
      takeSnapshot();
    }
  }

  private boolean isSnapshotIntact(long nextIndex) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return snapshot == null
        || snapshot.getIndex() < nextIndex - 1
        || StoredSnapshot.matchesChecksum(snapshot.getFiles().getFirst().getPath());
  }

  private boolean isLogReadable(long firstIndex, long lastIndex) {
    RaftLog log = division.getRaftLog();
    for (long index = Math.max(firstIndex, log.getStartIndex()); index <= lastIndex; index++) {
      try {
        if (log.get(index) == null && log.getTermIndex(index) != null) {
          return false;
        }
      } catch (IOException _) {
        // The entry may have been purged during the read.
        return log.getTermIndex(index) == null;
      }
    }
    return true;
  }

  private void takeSnapshot() throws IOException {
    // Ratis takes no second snapshot at one index.
    member.commitEmptyEntry();
    RatisStateMachine.requestSnapshot(division);
  }
}
