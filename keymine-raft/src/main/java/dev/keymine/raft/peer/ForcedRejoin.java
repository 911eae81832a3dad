package dev.keymine.raft.peer;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.DirectoryIdentity;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.ForceRejoin;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.PrepareRejoin;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks an operator's decision to rejoin without some members, and passes it to the others. They
 * continue under a new cluster id, so no log of an excluded member is ever compared with theirs.
 */
public record ForcedRejoin(
    StoreConfig config, PeerClient peers, RejoinGuard guard, Supplier<MemberStatus> localStatus) {
  /** Clients abandon a coordinator that is not the leader after 2 s. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Another copy of a member's disk may have entries of terms that no member remembers. If a
   * repeated command admits that copy, skipping this many terms keeps them from matching new
   * entries.
   */
  private static final long SKIPPED_TERM_COUNT = 1_000_000;

  /** See {@code ReplicatedStore.forceRejoin}. */
  public List<String> forceRejoin(Collection<String> excludedIds, boolean hasLostCommits) {
    if (!config.memberIds().containsAll(excludedIds)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinators to exclude, %s, are not all among %s"
              .formatted(excludedIds, config.memberIds()));
    }
    if (excludedIds.contains(config.memberId())) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Coordinator %s is among those to exclude; send the request to another one"
              .formatted(config.memberId()));
    }
    List<MemberStatus> replies = peers.collectStatusesWithin(_ -> false, STATUS_TIMEOUT);
    MemberStatus local = localStatus.get();
    ClusterIdentity unfinished = findUnfinishedIdentity(local, replies, excludedIds);
    ClusterPoll poll =
        ClusterPoll.create(
            completeChange(local, unfinished),
            replies.stream().map(reply -> completeChange(reply, unfinished)).toList(),
            excludedIds);
    List<MemberStatus> statuses = poll.listMembers();
    List<String> waitingIds =
        statuses.stream()
            .filter(status -> status.phase() != RejoinPhase.JOINED)
            .map(MemberStatus::memberId)
            .sorted()
            .toList();
    List<String> unreachableIds = peers.getMissingIds(statuses);
    if (waitingIds.isEmpty() && !hasLostCommits && unfinished == null) {
      if (guard.hasForcedRejoin(excludedIds)) {
        // A retry of a request that took effect.
        return waitingIds;
      }
      throw new KeymineException(ErrorCode.CONFLICT, "No reachable coordinator waits to rejoin");
    }
    if (statuses.size() < config.getQuorumSize()) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "A majority must be running, but %s do not answer. Start or replace them"
              .formatted(unreachableIds));
    }
    if (!unreachableIds.equals(excludedIds.stream().distinct().sorted().toList())) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Exclude exactly the coordinators that do not answer, which are %s, not %s"
              .formatted(unreachableIds, excludedIds));
    }
    // A member that has lost its log still has the term of its last commit.
    long term =
        statuses.stream()
            .mapToLong(status -> Math.max(status.term(), status.lastCommit().term()))
            .max()
            .orElseThrow();
    ClusterIdentity cluster = unfinished != null ? unfinished : poll.createNextIdentity();
    // Joined members record it too, because a retry may reach any member.
    sendToMembers(statuses, new PrepareRejoin(cluster), guard::prepareRejoin);
    sendToMembers(
        statuses,
        new ForceRejoin(unreachableIds, cluster, term + SKIPPED_TERM_COUNT),
        guard::forceRejoin);
    return waitingIds;
  }

  private <T extends Request<Acknowledgement>> void sendToMembers(
      List<MemberStatus> statuses, T request, Consumer<T> localHandler) {
    for (MemberStatus status : statuses) {
      if (status.memberId().equals(config.memberId())) {
        localHandler.accept(request);
      } else {
        Futures.await(peers.send(status.memberId(), request));
      }
    }
  }

  /** Returns the identity of a forced rejoin that has reached only some of its members. */
  private static @Nullable ClusterIdentity findUnfinishedIdentity(
      MemberStatus local, List<MemberStatus> replies, Collection<String> excludedIds) {
    List<MemberStatus> statuses =
        Stream.concat(Stream.of(local), replies.stream())
            .filter(status -> !excludedIds.contains(status.memberId()))
            .toList();
    return statuses.stream()
        .map(status -> status.identity().cluster())
        .filter(Objects::nonNull)
        .filter(cluster -> statuses.stream().anyMatch(status -> hasMissedChange(status, cluster)))
        .findFirst()
        .orElse(null);
  }

  private static boolean hasMissedChange(MemberStatus status, ClusterIdentity cluster) {
    ClusterIdentity stored = status.identity().cluster();
    return stored != null
        && cluster.isSuccessorOf(stored)
        && cluster.initialDirectoryIds().contains(status.identity().directoryId());
  }

  /**
   * Returns the status that a member would have if the change to {@code cluster} had reached it.
   */
  private static MemberStatus completeChange(
      MemberStatus status, @Nullable ClusterIdentity cluster) {
    if (cluster == null || !hasMissedChange(status, cluster)) {
      return status;
    }
    return new MemberStatus(
        status.memberId(),
        status.term(),
        status.lastEntry(),
        status.lastCommit(),
        new DirectoryIdentity(status.identity().directoryId(), cluster),
        status.phase(),
        status.diskState(),
        status.update());
  }
}
