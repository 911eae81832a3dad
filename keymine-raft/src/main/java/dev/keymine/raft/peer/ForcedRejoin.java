package dev.keymine.raft.peer;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.ForceRejoin;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Checks an operator's decision to rejoin without some members, and passes it to the others. */
public record ForcedRejoin(
    StoreConfig config, PeerClient peers, RejoinGuard guard, Supplier<MemberStatus> localStatus) {
  /** Clients abandon a coordinator that is not the leader after 2 s. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /**
   * An excluded member may have entries of terms that no other member remembers. Skipping this many
   * terms keeps them from matching new entries, should it return with its disk.
   */
  private static final long SKIPPED_TERM_COUNT = 1_000_000;

  /** See {@code ReplicatedStore.forceRejoin}. */
  public List<String> forceRejoin(Collection<String> excludedIds) {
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
    List<MemberStatus> statuses =
        ClusterPoll.create(localStatus.get(), replies, excludedIds).listMembers();
    List<String> waitingIds =
        statuses.stream()
            .filter(status -> status.phase() != RejoinPhase.JOINED)
            .map(MemberStatus::memberId)
            .sorted()
            .toList();
    List<String> unreachableIds = peers.getMissingIds(statuses);
    if (waitingIds.isEmpty()) {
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
    // An excluded member may be the only one that has the terms of an earlier forced rejoin.
    long clockTerm = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    ForceRejoin request =
        new ForceRejoin(unreachableIds, Math.max(term, clockTerm) + SKIPPED_TERM_COUNT);
    // Joined members record it too, because a retry may reach any member.
    for (String id : statuses.stream().map(MemberStatus::memberId).toList()) {
      if (id.equals(config.memberId())) {
        guard.forceRejoin(request);
      } else {
        Futures.await(peers.send(id, request));
      }
    }
    return waitingIds;
  }
}
