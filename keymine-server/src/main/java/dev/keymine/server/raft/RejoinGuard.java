package dev.keymine.server.raft;

import dev.keymine.server.raft.MemberMessages.MemberStatus;
import dev.keymine.server.raft.MemberMessages.RejoinPhase;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member from contradicting what it acknowledged before it restarted. A member cannot tell
 * that its disk is empty or old, so after every start it derives a {@link Fence} from the statuses
 * of the other members. {@code models/rejoin.pml} is the model of this rule.
 */
final class RejoinGuard {
  private static final Logger LOGGER = Logger.getLogger(RejoinGuard.class.getName());
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** How long a member waits for all others before it relies on members that are also rejoining. */
  static final Duration ALL_MEMBERS_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Upper bounds on what earlier incarnations of this member contributed to a quorum.
   *
   * @param term no vote in this term or below is granted, and no leader below it is followed
   * @param lastEntry no vote is granted for a log behind this position
   */
  record Fence(long term, LogPosition lastEntry) {
    boolean allowsVote(long candidateTerm, LogPosition candidateLastEntry) {
      return candidateTerm > term && !candidateLastEntry.isBehind(lastEntry);
    }

    boolean allowsLeader(long leaderTerm) {
      return leaderTerm >= term;
    }
  }

  private final StoreConfig config;
  private final PeerClient peers;
  private final IncarnationLog incarnations;
  private final StateDirectory directory;

  // Written by the one thread that calls updateFence and markJoined.
  private volatile @Nullable Fence fence;
  private volatile boolean joined;
  private long waitStartNanos = System.nanoTime();
  private boolean waitReported;

  RejoinGuard(
      StoreConfig config, PeerClient peers, IncarnationLog incarnations, StateDirectory directory) {
    this.directory = directory;
    this.config = config;
    this.peers = peers;
    this.incarnations = incarnations;
  }

  RejoinPhase getPhase() {
    if (joined) {
      return RejoinPhase.JOINED;
    }
    return fence == null ? RejoinPhase.POLLING : RejoinPhase.CATCHING_UP;
  }

  /** Returns the fence, or fails while this member may not take part in Raft. */
  Fence requireFence() throws IOException {
    Fence current = fence;
    if (current == null) {
      throw new IOException(
          "Coordinator " + config.memberId() + " has not yet heard from enough members");
    }
    return current;
  }

  /** Returns the term that this member acts in, given the term on its disk. */
  long getEffectiveTerm(long storedTerm) {
    Fence current = fence;
    return current == null ? storedTerm : Math.max(storedTerm, current.term());
  }

  /**
   * Polls the other members once. A later poll can only lower the fence's log position, which ends
   * the wait for an uncommitted entry that no reachable member has any more.
   */
  void updateFence() {
    boolean timedOut = System.nanoTime() - waitStartNanos > ALL_MEMBERS_TIMEOUT.toNanos();
    int incarnationCount = incarnations.getCount();
    List<MemberStatus> statuses =
        peers.collectStatuses(replies -> isSufficient(replies, timedOut), STATUS_TIMEOUT);
    if (!isSufficient(statuses, timedOut)) {
      if (timedOut && fence == null && !waitReported) {
        waitReported = true;
        LOGGER.warning(
            "Coordinator %s takes no part in elections until more of %s answer; %d did"
                .formatted(config.memberId(), config.getPeerIds(), statuses.size()));
      }
      return;
    }
    if (incarnations.getCount() != incarnationCount) {
      // A member restarted during the poll, and may have forgotten that this one did.
      return;
    }
    long term = statuses.stream().mapToLong(MemberStatus::term).max().orElse(0);
    LogPosition lastEntry =
        statuses.stream()
            .map(MemberStatus::lastEntry)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.EMPTY);
    Fence previous = fence;
    if (previous == null || lastEntry.isBehind(previous.lastEntry())) {
      fence = new Fence(previous == null ? term : previous.term(), lastEntry);
    }
    waitStartNanos = System.nanoTime();
  }

  /** Records that the local log has everything that a confirmed leader had committed. */
  void markJoined() throws IOException {
    directory.markJoined();
    joined = true;
  }

  /**
   * Returns whether {@code statuses} include an intact member of every quorum that had this one.
   */
  private boolean isSufficient(List<MemberStatus> statuses, boolean timedOut) {
    // A rejoining member counts only if neither its disk nor the local one is known to be lost.
    boolean countsRejoining = timedOut && directory.hasJoinedBefore();
    long reliableCount =
        statuses.stream()
            .filter(status ->
                status.phase() == RejoinPhase.JOINED
                    || (countsRejoining && status.hasJoinedBefore()))
            .count();
    return statuses.size() == config.getPeerIds().size() || reliableCount >= config.getQuorumSize();
  }
}
