package dev.keymine.raft.ratis;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Stops a member that has committed entries which the cluster has since lost, as after a forced
 * rejoin. Ratis would replace them in the log and keep their effects in the state.
 */
public record DivergenceCheck(RaftMember member, Consumer<KeymineException> failureListener) {
  void requireMatchingCommits(AppendEntriesRequestProto request) {
    long commitIndex = member.getDivision().getRaftLog().getLastCommittedIndex();
    // Read after the commit index. A deposed leader may conflict with later commits.
    if (request.getLeaderTerm() < member.getDivision().getInfo().getCurrentTerm()) {
      return;
    }
    List<TermIndex> leaderEntries = new ArrayList<>();
    if (request.hasPreviousLog()) {
      leaderEntries.add(TermIndex.valueOf(request.getPreviousLog()));
    }
    request.getEntriesList().forEach(entry -> leaderEntries.add(TermIndex.valueOf(entry)));
    for (TermIndex entry : leaderEntries) {
      boolean isCommitted = entry.getTerm() > 0 && entry.getIndex() <= commitIndex;
      TermIndex localEntry = isCommitted ? findLocalEntry(entry.getIndex()) : null;
      if (localEntry != null && !localEntry.equals(entry)) {
        KeymineException failure =
            new KeymineException(
                ErrorCode.STATE_LOST,
                "Coordinator %s committed log index %d, which the cluster has lost since. Start it with an empty state directory"
                    .formatted(member.getDivision().getId(), entry.getIndex()));
        failureListener.accept(failure);
        throw failure;
      }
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
