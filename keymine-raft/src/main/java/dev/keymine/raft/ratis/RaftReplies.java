package dev.keymine.raft.ratis;

import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.peer.RejoinGuard;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** Replies that the guard gives in place of Ratis. Ratis adopts a higher term from each of them. */
final class RaftReplies {
  private RaftReplies() {}

  /** Returns whether {@code fence} lets this member vote for the candidate of {@code request}. */
  static boolean isVoteAllowed(RejoinGuard.Fence fence, RequestVoteRequestProto request) {
    // A pre-vote carries the term before the one that the candidate would run in.
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    return fence.allowsVote(term, getCandidateLogEnd(request));
  }

  static RequestVoteReplyProto rejectVote(RequestVoteRequestProto request, long term) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(createHeader(request.getServerRequest()))
        .setTerm(term)
        .build();
  }

  /** Grants a pre-vote unless the candidate's log is behind {@code logEnd}. */
  static RequestVoteReplyProto answerPreVote(
      RequestVoteRequestProto request, LogPosition logEnd, long term) {
    RequestVoteReplyProto.Builder reply = rejectVote(request, term).toBuilder();
    reply.getServerReplyBuilder().setSuccess(!getCandidateLogEnd(request).isBehind(logEnd));
    return reply.build();
  }

  static AppendEntriesReplyProto rejectLeader(AppendEntriesRequestProto request, long term) {
    return createAppendReply(request)
        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
        .setTerm(term)
        .build();
  }

  static AppendEntriesReplyProto requestResend(AppendEntriesRequestProto request, long nextIndex) {
    return createAppendReply(request)
        .setResult(AppendEntriesReplyProto.AppendResult.INCONSISTENCY)
        .setTerm(request.getLeaderTerm())
        .setNextIndex(nextIndex)
        .build();
  }

  private static LogPosition getCandidateLogEnd(RequestVoteRequestProto request) {
    return toLogPosition(TermIndex.valueOf(request.getCandidateLastEntry()));
  }

  private static AppendEntriesReplyProto.Builder createAppendReply(
      AppendEntriesRequestProto request) {
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(createHeader(request.getServerRequest()))
        .setFollowerCommit(RaftLog.INVALID_LOG_INDEX)
        .setMatchIndex(RaftLog.INVALID_LOG_INDEX);
  }

  private static RaftRpcReplyProto createHeader(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .build();
  }

  /** Terms start at 1. Ratis encodes an empty log with term 0 and either index 0 or index -1. */
  static LogPosition toLogPosition(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() <= 0
        ? LogPosition.EMPTY
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }
}
