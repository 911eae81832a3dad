package dev.keymine.raft.peer;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.model.RejoinWait;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.ForceRejoin;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.PrepareRejoin;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member from contradicting what it acknowledged before it restarted. A member cannot tell
 * that its disk is empty or old, so after every start it derives a {@link Fence} from the statuses
 * of the other members. {@code models/rejoin.pml} is the model of this rule.
 */
public final class RejoinGuard {
  private static final Logger LOGGER = Logger.getLogger(RejoinGuard.class.getName());
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** Members that start together wait for each other, which is not worth a warning. */
  private static final Duration WARNING_DELAY = Duration.ofSeconds(5);

  /**
   * Upper bounds on what earlier incarnations of this member contributed to a quorum.
   *
   * @param term no vote in this term or below is granted, and no leader below it is followed
   * @param lastEntry no vote is granted for a log behind this position
   */
  public record Fence(long term, LogPosition lastEntry) {
    public boolean allowsVote(long candidateTerm, LogPosition candidateLastEntry) {
      return candidateTerm > term && !candidateLastEntry.isBehind(lastEntry);
    }

    public boolean allowsLeader(long leaderTerm) {
      return leaderTerm >= term;
    }
  }

  private final StoreConfig config;
  private final PeerClient peers;
  private final IncarnationLog incarnations;
  private final StateDirectory directory;
  private final Consumer<KeymineException> failureListener;

  private volatile @Nullable Fence fence;
  private volatile boolean joined;
  private volatile @Nullable RejoinWait currentWait;
  private @Nullable RejoinWait reportedWait;

  private final long startNanos = System.nanoTime();
  private volatile @Nullable ForceRejoin forcedRejoin;
  private volatile @Nullable ClusterIdentity preparedCluster;

  public RejoinGuard(
      StoreConfig config,
      PeerClient peers,
      IncarnationLog incarnations,
      StateDirectory directory,
      Consumer<KeymineException> failureListener) {
    this.failureListener = failureListener;
    this.directory = directory;
    this.config = config;
    this.peers = peers;
    this.incarnations = incarnations;
  }

  public RejoinPhase getPhase() {
    if (joined) {
      return RejoinPhase.JOINED;
    }
    return fence == null ? RejoinPhase.POLLING : RejoinPhase.CATCHING_UP;
  }

  /** Returns why the last poll gave no fence, or null if this member has one. */
  public @Nullable RejoinWait findWait() {
    return fence == null ? currentWait : null;
  }

  public void prepareRejoin(PrepareRejoin request) {
    preparedCluster = request.cluster();
  }

  /**
   * Stores the new identity, and applies {@code request} to the remaining polls of this process.
   */
  public synchronized void forceRejoin(ForceRejoin request) {
    try {
      directory.joinCluster(request.cluster());
    } catch (IOException e) {
      throw DurableFiles.classifyFailure(config.directory(), e);
    }
    Fence current = fence;
    if (current != null) {
      fence = new Fence(Math.max(current.term(), request.minimumTerm()), current.lastEntry());
    }
    LOGGER.warning(
        "An operator accepted data loss: coordinator %s continues without %s"
            .formatted(config.memberId(), request.excludedIds()));
    forcedRejoin = request;
  }

  boolean hasForcedRejoin(Collection<String> excludedIds) {
    ForceRejoin forced = forcedRejoin;
    return forced != null && Set.copyOf(forced.excludedIds()).equals(Set.copyOf(excludedIds));
  }

  /** Returns the fence, or fails while this member may not take part in Raft. */
  public Fence requireFence() throws IOException {
    Fence current = fence;
    if (current == null) {
      throw new IOException(
          "Coordinator " + config.memberId() + " has not yet heard from enough members");
    }
    return current;
  }

  /** Returns the term that this member acts in, given the term on its disk. */
  public long getEffectiveTerm(long storedTerm) {
    Fence current = fence;
    return current == null ? storedTerm : Math.max(storedTerm, current.term());
  }

  /**
   * Polls the other members once. A later poll can only lower the fence's log position, which ends
   * the wait for an uncommitted entry that no reachable member has any more.
   */
  public void updateFence(MemberStatus local) throws IOException {
    int incarnationCount = incarnations.getCount();
    ForceRejoin forced = forcedRejoin;
    List<String> excludedIds = forced == null ? List.of() : forced.excludedIds();
    ClusterPoll poll =
        ClusterPoll.create(
            local,
            peers.collectStatuses(
                replies -> hasJoinedQuorum(ClusterPoll.create(local, replies, excludedIds)),
                STATUS_TIMEOUT),
            excludedIds);
    requireNoForeignMajority(poll);
    RejoinWait wait = findReasonToWait(poll, forced);
    if (wait == null && poll.cluster() == null) {
      wait = findWaitForIdentity(poll, excludedIds);
    }
    currentWait = wait;
    if (wait != null) {
      reportWait(wait);
      return;
    }
    if (incarnations.getCount() != incarnationCount) {
      // A member restarted during the poll, and may have forgotten that this one did.
      return;
    }
    setFence(poll, forced);
  }

  private synchronized void setFence(ClusterPoll poll, @Nullable ForceRejoin forced)
      throws IOException {
    if (!poll.local().identity().equals(directory.getIdentity())
        || !Objects.equals(forced, forcedRejoin)) {
      // A forced rejoin has overtaken the poll.
      return;
    }
    if (poll.local().identity().cluster() == null) {
      directory.joinCluster(Objects.requireNonNullElseGet(poll.cluster(), poll::createIdentity));
    }
    List<MemberStatus> statuses = poll.peers();
    long term = statuses.stream().mapToLong(MemberStatus::term).max().orElse(0);
    LogPosition lastEntry =
        statuses.stream()
            .map(MemberStatus::lastEntry)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.EMPTY);
    Fence previous = fence;
    if (previous != null) {
      term = previous.term();
      lastEntry = lastEntry.isBehind(previous.lastEntry()) ? lastEntry : previous.lastEntry();
    }
    fence = new Fence(forced == null ? term : Math.max(term, forced.minimumTerm()), lastEntry);
  }

  /** Records that the local log has everything that a confirmed leader had committed. */
  public void markJoined() throws IOException {
    directory.markJoined();
    joined = true;
  }

  /** Stops a joined member that the others have left, as by a restore or a forced rejoin. */
  public void verifyCluster(MemberStatus local) {
    requireNoForeignMajority(
        ClusterPoll.create(local, peers.collectStatuses(_ -> false, STATUS_TIMEOUT), List.of()));
  }

  private void requireNoForeignMajority(ClusterPoll poll) {
    ClusterIdentity prepared = preparedCluster;
    poll.findForeignMajority(config.getQuorumSize())
        .filter(
            other -> prepared == null || !(prepared.equals(other) || prepared.isSuccessorOf(other)))
        .ifPresent(this::refuseDirectory);
  }

  private void refuseDirectory(ClusterIdentity majorityCluster) {
    KeymineException failure =
        new KeymineException(
            ErrorCode.CONFLICT,
            ("Directory %s holds the state of another cluster than a majority of the coordinators"
                    + " (cluster %s), such as a copy from before a restore, a forced rejoin or the creation of the id."
                    + " Start coordinator %s with an empty state directory, except for its subdirectory 'files',"
                    + " which may have the last copy of a result")
                .formatted(config.directory(), majorityCluster.id(), config.memberId()));
    failureListener.accept(failure);
    throw failure;
  }

  /**
   * Returns null if {@code poll} includes an intact member of every quorum that had this one. A
   * member that is rejoining may have an old disk, so it counts only if every member has answered.
   */
  private @Nullable RejoinWait findReasonToWait(ClusterPoll poll, @Nullable ForceRejoin forced) {
    List<String> missingIds = peers.getMissingIds(poll.peers());
    if (hasJoinedQuorum(poll) || (forced != null && forced.excludedIds().containsAll(missingIds))) {
      return null;
    }
    if (!missingIds.isEmpty()) {
      return createWaitForMembers(poll, missingIds);
    }
    List<MemberStatus> lostDisks = poll.listKnownLostDisks();
    if (lostDisks.size() >= config.getQuorumSize()) {
      return createWaitForDisks(lostDisks, "the state of a majority, %s, is damaged or empty");
    }
    List<MemberStatus> witnesses = poll.listWitnessesOfLostCommits();
    return witnesses.isEmpty()
        ? null
        : createWaitForDisks(
            witnesses,
            "no log has the committed log index "
                + witnesses.getFirst().lastCommit().index()
                + ", which %s lost");
  }

  /** Only the first member creates an identity, so that a new cluster gets no second one. */
  private @Nullable RejoinWait findWaitForIdentity(ClusterPoll poll, List<String> excludedIds) {
    String firstId =
        poll.listMembers().stream()
            .map(MemberStatus::memberId)
            .filter(id -> !excludedIds.contains(id))
            .findFirst()
            .orElseThrow();
    return firstId.equals(config.memberId())
        ? null
        : new RejoinWait(
            List.of(firstId),
            "Coordinator %s waits until %s has heard from every coordinator, and has created the cluster's id"
                .formatted(config.memberId(), firstId));
  }

  private RejoinWait createWaitForDisks(List<MemberStatus> statuses, String causeFormat) {
    List<String> ids = statuses.stream().map(MemberStatus::memberId).toList();
    return new RejoinWait(
        ids,
        ("Coordinator %s waits because %s. Restore their state directories, or run"
                + " 'keymine cluster force-rejoin --accept-data-loss'")
            .formatted(config.memberId(), causeFormat.formatted(String.join(", ", ids))));
  }

  private RejoinWait createWaitForMembers(ClusterPoll poll, List<String> missingIds) {
    StringBuilder reason =
        new StringBuilder(
            "Coordinator %s waits for an answer from %s, which may have commits that the others lack. Start or replace each"
                .formatted(config.memberId(), String.join(", ", missingIds)));
    if (missingIds.size() < config.getQuorumSize()) {
      reason.append(
          ", or run 'keymine cluster force-rejoin --without %s --accept-data-loss'"
              .formatted(String.join(",", missingIds)));
    }
    for (MemberStatus member : poll.listKnownLostDisks()) {
      reason.append(". The state of %s is damaged or empty".formatted(member.memberId()));
    }
    for (MemberStatus member : poll.listWitnessesOfLostCommits()) {
      reason.append(
          ". No coordinator that answers has the committed log index "
              + member.lastCommit().index());
    }
    for (MemberStatus peer : poll.foreignPeers()) {
      reason.append(". %s has the state of another cluster".formatted(peer.memberId()));
    }
    for (String id : missingIds) {
      peers
          .findRefusal(id)
          .ifPresent(text -> reason.append(". %s refuses: %s".formatted(id, text)));
    }
    return new RejoinWait(missingIds, reason.toString());
  }

  private boolean hasJoinedQuorum(ClusterPoll poll) {
    return poll.peers().stream().filter(status -> status.phase() == RejoinPhase.JOINED).count()
        >= config.getQuorumSize();
  }

  private void reportWait(RejoinWait wait) {
    if (fence == null
        && !wait.equals(reportedWait)
        && System.nanoTime() - startNanos > WARNING_DELAY.toNanos()) {
      reportedWait = wait;
      LOGGER.warning(wait.reason());
    }
  }
}
