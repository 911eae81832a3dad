package dev.keymine.raft.ratis;

import dev.keymine.raft.peer.IncarnationLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;

/**
 * Withdraws the acknowledgements of followers that have restarted. Ratis never lowers a follower's
 * match index, so it would count entries that the follower has lost, and would never resend them.
 */
final class FollowerTracker {
  private final IncarnationLog incarnations;
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();

  FollowerTracker(IncarnationLog incarnations) {
    this.incarnations = incarnations;
  }

  /** Starts to track the follower of a new leader's {@code appender}. */
  void addFollower(LogAppender appender) {
    followers.put(appender.getFollowerId().toString(), new Follower(appender));
  }

  Follower getFollower(String followerId, long leaderTerm) throws IOException {
    Follower follower = followers.get(followerId);
    if (follower == null || follower.term != leaderTerm) {
      throw new IOException("Leadership of term " + leaderTerm + " has ended");
    }
    return follower;
  }

  /** Fails while a new acknowledgement could complete a quorum with one that is to be withdrawn. */
  void requireNoPendingReset() throws IOException {
    for (Follower follower : followers.values()) {
      if (follower.hasRestarted()) {
        follower.appender.triggerHeartbeat();
        throw new IOException(
            "Match index of " + follower.id + " is not yet reset after its restart");
      }
    }
  }

  /** A follower in one term of this member's leadership. */
  final class Follower {
    private final LogAppender appender;
    private final String id;
    private final long term;
    private volatile int incarnationCount;

    private Follower(LogAppender appender) {
      this.appender = appender;
      id = appender.getFollowerId().toString();
      term = appender.getServer().getInfo().getCurrentTerm();
      incarnationCount = incarnations.getCount(id);
      // Ratis assumes that a new follower has a snapshot of index 0. If the leader's log starts at
      // index 1, it would send that entry to an empty follower forever, instead of the snapshot.
      clearIndexes(appender.getFollower().getNextIndex());
    }

    boolean hasRestarted() {
      return incarnations.getCount(id) != incarnationCount;
    }

    /**
     * Resets the match index and returns the index to resend from. Only the appender's own thread
     * calls this, so that no reply from before the restart is being processed concurrently.
     */
    long resetProgress() {
      int currentCount = incarnations.getCount(id);
      FollowerInfo info = appender.getFollower();
      RaftServer.Division division = appender.getServer();
      long nextIndex =
          Math.min(info.getNextIndex(), division.getRaftLog().getLastCommittedIndex() + 1);
      // Ratis computes the commit index under this lock.
      synchronized (division) {
        clearIndexes(nextIndex);
      }
      incarnationCount = currentCount;
      return nextIndex;
    }

    private void clearIndexes(long nextIndex) {
      // This sets all three indexes, and is the only method that lowers the match index.
      appender.getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
      appender.getFollower().setNextIndex(nextIndex);
    }

    /**
     * Returns a heartbeat that refers to no log position, and so can overtake any other request.
     */
    AppendEntriesRequestProto createHeartbeat() {
      RaftGroupMemberId leader = appender.getServer().getMemberId();
      return AppendEntriesRequestProto.newBuilder()
          .setServerRequest(
              RaftRpcRequestProto.newBuilder()
                  .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(leader.getGroupId()))
                  .setRequestorId(leader.getPeerId().toByteString())
                  .setReplyId(appender.getFollowerId().toByteString()))
          .setLeaderTerm(term)
          .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
          .build();
    }

    /** Keeps the leader from stepping down while this follower is reachable but slow. */
    void recordHeartbeatReply(byte[] reply) {
      try {
        if (AppendEntriesReplyProto.parseFrom(reply).getServerReply().getSuccess()) {
          appender.getFollower().updateLastRpcResponseTime();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
