package dev.keymine.raft.peer;

import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.DiskState;
import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replies to one poll, divided by the cluster that each member's directory belongs to.
 *
 * @param cluster the cluster of the local directory, or else the one that it would join, or null if
 *     an identity has yet to be created
 * @param peers the other members that belong to {@code cluster}, or can join it
 * @param foreignPeers the other members that answered, which count as if they had not
 */
record ClusterPoll(
    @Nullable ClusterIdentity cluster,
    MemberStatus local,
    List<MemberStatus> peers,
    List<MemberStatus> foreignPeers) {
  /** A directory without a cluster does not take that of a member in {@code excludedIds}. */
  static ClusterPoll create(
      MemberStatus local, List<MemberStatus> replies, Collection<String> excludedIds) {
    ClusterIdentity cluster =
        replies.stream()
            .filter(reply -> !excludedIds.contains(reply.memberId()))
            .map(reply -> reply.identity().cluster())
            .filter(Objects::nonNull)
            .filter(candidate -> canJoin(local, candidate))
            .max(
                Comparator.comparingLong(
                        (ClusterIdentity candidate) -> countMembers(replies, candidate))
                    .thenComparing(ClusterIdentity::id))
            .orElse(local.identity().cluster());
    return new ClusterPoll(
        cluster,
        local,
        replies.stream().filter(reply -> canJoin(reply, cluster)).toList(),
        replies.stream().filter(reply -> !canJoin(reply, cluster)).toList());
  }

  /** Returns a cluster that has {@code quorumSize} members, and that the local one cannot join. */
  Optional<ClusterIdentity> findForeignMajority(int quorumSize) {
    return foreignPeers.stream()
        .map(peer -> peer.identity().cluster())
        .filter(Objects::nonNull)
        .filter(other -> !canJoin(local, other) && countMembers(foreignPeers, other) >= quorumSize)
        .findAny();
  }

  /** Returns the local status and those of {@link #peers}, in the order of the member ids. */
  List<MemberStatus> listMembers() {
    return Stream.concat(Stream.of(local), peers.stream())
        .sorted(Comparator.comparing(MemberStatus::memberId))
        .toList();
  }

  /** Returns the members that may lack entries which they have acknowledged. */
  List<MemberStatus> listKnownLostDisks() {
    List<MemberStatus> members = listMembers();
    boolean hasDamage =
        members.stream().anyMatch(status -> status.diskState() == DiskState.DAMAGED);
    // An initial directory that has not caught up yet is still in the cluster's first start.
    Collection<String> initialIds =
        (cluster != null ? cluster : createIdentity()).initialDirectoryIds();
    return members.stream()
        .filter(status -> status.diskState() != DiskState.INTACT)
        .filter(status -> hasDamage || !initialIds.contains(status.identity().directoryId()))
        .toList();
  }

  /** Returns the members that recorded a commit beyond the end of every log. */
  List<MemberStatus> listWitnessesOfLostCommits() {
    List<MemberStatus> members = listMembers();
    return members.stream()
        .filter(status ->
            members.stream().allMatch(other -> other.lastEntry().isBehind(status.lastCommit())))
        .toList();
  }

  /** Among directories of format version 1, an empty one is already a replacement. */
  ClusterIdentity createIdentity() {
    List<MemberStatus> members = listMembers();
    boolean isMigration = members.stream().anyMatch(ClusterPoll::hasState);
    return new ClusterIdentity(
        UUID.randomUUID().toString(),
        members.stream()
            .filter(status -> !isMigration || hasState(status))
            .map(status -> status.identity().directoryId())
            .collect(Collectors.toSet()));
  }

  /** Returns the identity under which these members continue after a forced rejoin. */
  ClusterIdentity createNextIdentity() {
    return (cluster != null ? cluster : createIdentity())
        .createSuccessor(
            listMembers().stream()
                .map(status -> status.identity().directoryId())
                .collect(Collectors.toSet()));
  }

  /** A log without an identity may be of any cluster, unless the identity was created for it. */
  private static boolean canJoin(MemberStatus status, @Nullable ClusterIdentity cluster) {
    ClusterIdentity storedCluster = status.identity().cluster();
    if (storedCluster != null) {
      return storedCluster.equals(cluster);
    }
    return cluster == null
        || !hasState(status)
        || cluster.initialDirectoryIds().contains(status.identity().directoryId());
  }

  private static boolean hasState(MemberStatus status) {
    return status.diskState() != DiskState.EMPTY || !status.lastEntry().equals(LogPosition.EMPTY);
  }

  private static long countMembers(List<MemberStatus> statuses, ClusterIdentity cluster) {
    return statuses.stream().filter(status -> cluster.equals(status.identity().cluster())).count();
  }
}
