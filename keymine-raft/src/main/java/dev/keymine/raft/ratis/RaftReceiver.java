package dev.keymine.raft.ratis;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.DiskState;
import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.peer.IncarnationLog;
import dev.keymine.raft.peer.MemberMessages.ForceRejoin;
import dev.keymine.raft.peer.MemberMessages.GetStatus;
import dev.keymine.raft.peer.MemberMessages.IncarnationCursor;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.PrepareRejoin;
import dev.keymine.raft.peer.MemberMessages.RaftCall;
import dev.keymine.raft.peer.MemberMessages.RaftReply;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import dev.keymine.raft.peer.PeerClient;
import dev.keymine.raft.peer.RejoinGuard;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Passes to the local Ratis server those RPCs of other members that the {@link RejoinGuard} allows.
 */
public final class RaftReceiver {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final RaftServer.Division division;
  private final IncarnationLog incarnations;
  private final RejoinGuard guard;
  private final StateDirectory directory;
  private final DivergenceCheck divergenceCheck;
  private final PeerClient peers;
  private final TermLock termLock;

  /** The transport interrupts cancelled handlers, and an interrupt would close Ratis's files. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("raft-receiver-", 0).daemon().factory());

  public RaftReceiver(
      RaftMember member,
      IncarnationLog incarnations,
      RejoinGuard guard,
      StateDirectory directory,
      DivergenceCheck divergenceCheck,
      PeerClient peers,
      TermLock termLock) {
    this.termLock = termLock;
    this.peers = peers;
    this.divergenceCheck = divergenceCheck;
    division = member.getDivision();
    this.incarnations = incarnations;
    this.guard = guard;
    this.directory = directory;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(GetStatus.class, this::getStatus);
    router.register(
        PrepareRejoin.class,
        request -> {
          guard.prepareRejoin(request);
          return Acknowledgement.INSTANCE;
        });
    router.register(
        ForceRejoin.class,
        request -> {
          Futures.await(CompletableFuture.runAsync(() -> guard.forceRejoin(request), executor));
          return Acknowledgement.INSTANCE;
        });
    router.register(
        RaftCall.class,
        call -> Futures.await(CompletableFuture.supplyAsync(() -> handleCall(call), executor)));
  }

  private MemberStatus getStatus(GetStatus request) {
    peers.requireSameVersion(request.version());
    if (!division.getInfo().isAlive()) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "Coordinator " + division.getId() + " has stopped");
    }
    // The order matters: an entry or a vote is either in this status, or is acknowledged by a reply
    // that reports the sender's restart.
    incarnations.add(request.sender());
    return createStatus(request.cursor());
  }

  public MemberStatus getLocalStatus() {
    return createStatus(new IncarnationCursor(0, 0));
  }

  private MemberStatus createStatus(IncarnationCursor cursor) {
    RejoinPhase phase = guard.getPhase();
    DiskState diskState = directory.getDiskState();
    // Read before the end of the log, which therefore includes it.
    LogPosition lastCommit = directory.getCommitPosition();
    LogPosition logEnd = getLogEnd();
    return new MemberStatus(
        division.getId().toString(),
        getEffectiveTerm(),
        logEnd,
        lastCommit,
        directory.getIdentity(),
        phase,
        diskState,
        incarnations.createUpdate(cursor));
  }

  private LogPosition getLogEnd() {
    LogPosition logEnd = RaftReplies.toLogPosition(division.getRaftLog().getLastEntryTermIndex());
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    LogPosition snapshotEnd =
        RaftReplies.toLogPosition(snapshot == null ? null : snapshot.getTermIndex());
    return logEnd.isBehind(snapshotEnd) ? snapshotEnd : logEnd;
  }

  private RaftReply handleCall(RaftCall call) {
    peers.requireSameOrigin(call.origin());
    try {
      RejoinGuard.Fence fence = guard.requireFence();
      byte[] payload =
          switch (call.method()) {
            case REQUEST_VOTE ->
                requestVote(fence, RequestVoteRequestProto.parseFrom(call.payload())).toByteArray();
            case APPEND_ENTRIES -> {
              var request = AppendEntriesRequestProto.parseFrom(call.payload());
              yield termLock
                  .runInTerm(request.getLeaderTerm(), () -> appendEntries(fence, request))
                  .toByteArray();
            }
            case INSTALL_SNAPSHOT -> {
              var request = InstallSnapshotRequestProto.parseFrom(call.payload());
              yield termLock
                  .runInTerm(request.getLeaderTerm(), () -> installSnapshot(fence, request))
                  .toByteArray();
            }
          };
      return new RaftReply(payload, incarnations.createUpdate(call.cursor()));
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, call.method() + " failed: " + e.getMessage(), e);
    }
  }

  private RequestVoteReplyProto requestVote(
      RejoinGuard.Fence fence, RequestVoteRequestProto request) throws IOException {
    if (!RaftReplies.isVoteAllowed(fence, request)) {
      return RaftReplies.rejectVote(request, getEffectiveTerm());
    }
    // Ratis counts a pre-vote that it grants as contact with the leader. The follower would then
    // reject other candidates, and never time out while one that cannot win keeps asking.
    if (request.getPreVote()) {
      return isFollowerWithoutLeaderContact()
          ? RaftReplies.answerPreVote(request, getLogEnd(), getEffectiveTerm())
          : division.getRaftServer().requestVote(request);
    }
    RequestVoteReplyProto reply =
        termLock.runInTerm(TermLock.VOTE_TERM, () -> division.getRaftServer().requestVote(request));
    directory.syncLogDirectory();
    return reply;
  }

  private boolean isFollowerWithoutLeaderContact() {
    RoleInfoProto role = division.getInfo().getRoleInfoProto();
    return role.hasFollowerInfo()
        && (division.getInfo().getLeaderId() == null
            || role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs()
                >= division.properties().minRpcTimeoutMs());
  }

  private AppendEntriesReplyProto appendEntries(
      RejoinGuard.Fence fence, AppendEntriesRequestProto request) throws IOException {
    if (!fence.allowsLeader(request.getLeaderTerm())) {
      return RaftReplies.rejectLeader(request, getEffectiveTerm());
    }
    divergenceCheck.requireMatchingCommits(request);
    if (request.getEntriesCount() == 0) {
      return division.getRaftServer().appendEntries(request);
    }
    AppendEntriesReplyProto reply;
    // Excludes truncateConflictingEntries.
    synchronized (this) {
      reply = division.getRaftServer().appendEntries(request);
    }
    directory.syncLogDirectoryIfChanged(reply.getTerm());
    return reply;
  }

  private synchronized InstallSnapshotReplyProto installSnapshot(
      RejoinGuard.Fence fence, InstallSnapshotRequestProto request) throws IOException {
    if (!fence.allowsLeader(request.getLeaderTerm())) {
      throw new IOException(
          "Leader term " + request.getLeaderTerm() + " is below term " + fence.term());
    }
    truncateConflictingEntries(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
    InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
    if (request.getSnapshotChunk().getDone()) {
      DurableFiles.sync(division.getRaftStorage().getStorageDir().getRoot().toPath());
      directory.syncLogDirectory();
    }
    return reply;
  }

  /**
   * Ratis keeps a log segment that extends past an installed snapshot even if it conflicts with the
   * snapshot, and could later replicate its uncommitted entries. It purges a log that ends earlier.
   */
  private void truncateConflictingEntries(TermIndex snapshotEnd) throws IOException {
    TermIndex localEntry = division.getRaftLog().getTermIndex(snapshotEnd.getIndex());
    if (localEntry != null && !localEntry.equals(snapshotEnd)) {
      if (division.getInfo().isLeader()) {
        throw new IOException("Coordinator " + division.getId() + " has not yet stepped down");
      }
      division.getRaftLog().truncate(snapshotEnd.getIndex()).join();
      // Ratis ignores an I/O error of a truncation, and has already dropped the cached entries.
      if (division.getRaftLog().getFlushIndex() >= snapshotEnd.getIndex()) {
        division.close();
        throw new IOException("Cannot truncate the log at index " + snapshotEnd.getIndex());
      }
    }
  }

  private long getEffectiveTerm() {
    return guard.getEffectiveTerm(division.getInfo().getCurrentTerm());
  }

  /** Refuses further calls, and waits for those that are writing to the directory. */
  public void stop() throws InterruptedException {
    executor.shutdown();
    var _ = executor.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
