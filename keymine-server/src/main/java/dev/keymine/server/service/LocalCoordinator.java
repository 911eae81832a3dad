package dev.keymine.server.service;

import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.RejoinWait;
import dev.keymine.server.config.CoordinatorConfig;
import dev.keymine.server.membership.WatermarkCheck;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.TermHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of its own condition, without contacting another node. */
record LocalCoordinator(
    CoordinatorConfig config, ClusterState state, ReplicatedStore store, LeaderLoop leaderLoop) {
  NodeStatus getStatus() {
    TermHistory.Loss loss = findLoss();
    boolean leader = leaderLoop.findLoss() != null || leaderLoop.findTerm() != null;
    // A browser that is redirected to a paused leader waits for minutes.
    String leaderId = store.isLeaderSilent() ? null : store.getLeadership().leaderId();
    // A leader that has not started its term yet is not named, or clients would loop on it.
    String leaderUrl =
        config
            .findMember(leaderId)
            .filter(member -> leader || !member.id().equals(config.getId()))
            .map(CoordinatorConfig.Member::apiUrl)
            .orElse(null);
    return new NodeStatus(
        config.getId(),
        leader,
        store.isJoined() && leaderUrl != null && loss == null,
        leaderUrl,
        config.members().stream().map(CoordinatorConfig.Member::apiUrl).toList(),
        loss == null ? findRejoinWait() : new RejoinWait(List.of(), loss.formatReason()));
  }

  private @Nullable RejoinWait findRejoinWait() {
    RejoinWait wait = store.findRejoinWait();
    List<String> fileIds = store.listAwaitedFileIds();
    if (wait != null || fileIds.isEmpty()) {
      return wait;
    }
    String fileId = fileIds.getFirst();
    String description =
        state.readJobs(JobTable::listJobs).stream()
            .filter(job -> job.result() != null && job.result().file().id().equals(fileId))
            .map(job -> ", the result of job " + job.getId())
            .findFirst()
            .orElse("");
    return new RejoinWait(
        List.of(),
        "Coordinator %s waits for a copy of %d file(s), such as %s%s. Its log has the cause. Start the other coordinators, and check every coordinator's disk"
            .formatted(config.getId(), fileIds.size(), fileId, description));
  }

  /** Asks the leader too, since a follower applies a commit up to a second later. */
  boolean hasLostCommits() {
    String leaderId = store.getLeadership().leaderId();
    return findLoss() != null
        || (leaderId != null
            && !leaderId.equals(config.getId())
            && leaderLoop.hasLeaderLoss(leaderId));
  }

  /** A follower knows the loss once it has caught up. */
  TermHistory.@Nullable Loss findLoss() {
    return store.isJoined()
        ? WatermarkCheck.findLoss(state, store.getClusterIdentity())
        : leaderLoop.findLoss();
  }
}
