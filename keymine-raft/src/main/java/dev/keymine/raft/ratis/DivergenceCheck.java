package dev.keymine.raft.ratis;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Stops a member that has committed entries which the cluster has since lost, as when a majority
 * returns on old disks. Ratis would replace them in the log and keep their effects in the state.
 */
public record DivergenceCheck(RaftMember member, Consumer<KeymineException> failureListener) {
  void requireMatchingCommits(AppendEntriesRequestProto request) {
    LogPosition lastCommit = member.getCommitPosition();
    // Read after the commit position. A deposed leader may conflict with later commits.
    if (request.getLeaderTerm() < member.getDivision().getInfo().getCurrentTerm()) {
      return;
    }
    List<TermIndex> leaderEntries = new ArrayList<>();
    if (request.hasPreviousLog()) {
      leaderEntries.add(TermIndex.valueOf(request.getPreviousLog()));
    }
    request.getEntriesList().forEach(entry -> leaderEntries.add(TermIndex.valueOf(entry)));
    leaderEntries.forEach(entry -> requireMatch(RaftReplies.toLogPosition(entry), lastCommit));
  }

  /** Fails if a leader's committed entry at {@code position} contradicts a local commit. */
  public void requireMatchingCommit(LogPosition position) {
    requireMatch(position, member.getCommitPosition());
  }

  private void requireMatch(LogPosition leaderEntry, LogPosition lastCommit) {
    if (leaderEntry.equals(LogPosition.EMPTY) || leaderEntry.index() > lastCommit.index()) {
      return;
    }
    TermIndex localEntry = findLocalEntry(leaderEntry.index());
    // Terms never decrease along a log, which also covers the entries within a snapshot.
    if (leaderEntry.term() > lastCommit.term()
        || (localEntry != null && localEntry.getTerm() != leaderEntry.term())) {
      KeymineException failure =
          new KeymineException(
              ErrorCode.STATE_LOST,
              "Coordinator %s committed log index %d, which the cluster has lost since. Start it with an empty state directory, except for its subdirectory 'files', which may have the last copy of a result"
                  .formatted(member.getDivision().getId(), leaderEntry.index()));
      failureListener.accept(failure);
      throw failure;
    }
  }

  private @Nullable TermIndex findLocalEntry(long index) {
    SnapshotInfo snapshot = member.getDivision().getStateMachine().getLatestSnapshot();
    if (snapshot == null || index > snapshot.getIndex()) {
      return member.getDivision().getRaftLog().getTermIndex(index);
    }
    // Below an installed snapshot, the log may still have uncommitted entries.
    return index == snapshot.getIndex() ? snapshot.getTermIndex() : null;
  }
}
