package dev.keymine.raft.ratis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.peer.IncarnationLog;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.raft.peer.PeerClient;
import dev.keymine.raft.peer.RejoinGuard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends the RPCs of the local candidate or leader over the node's transport, and withholds every
 * reply that could form a quorum with one from a member that has restarted since.
 */
public final class RaftSender implements RaftServerRpc {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(150);

  private final PeerClient peers;
  private final IncarnationLog incarnations;
  private final RejoinGuard guard;
  private final StateDirectory directory;
  private final FollowerTracker followers;

  private volatile RaftServer.@Nullable Division division;

  @GuardedBy("this")
  private long electionTerm = -1;

  @GuardedBy("this")
  private int electionIncarnationCount;

  public RaftSender(
      PeerClient peers, IncarnationLog incarnations, RejoinGuard guard, StateDirectory directory) {
    this.peers = peers;
    this.incarnations = incarnations;
    this.guard = guard;
    this.directory = directory;
    followers = new FollowerTracker(incarnations);
  }

  void setDivision(RaftServer.Division localDivision) {
    division = localDivision;
  }

  void addFollower(LogAppender appender) {
    followers.addFollower(appender);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RejoinGuard.Fence fence = guard.requireFence();
    // A candidate votes for itself.
    if (!RaftReplies.isVoteAllowed(fence, request)) {
      return RaftReplies.rejectVote(request, fence.term());
    }
    requireAppliedLog();
    if (!request.getPreVote()) {
      directory.syncLogDirectory();
      requireNoRestartDuringElection(request.getCandidateTerm());
    }
    CompletableFuture<byte[]> call =
        peers.sendRaftCall(
            getPeerId(request.getServerRequest()), RaftMethod.REQUEST_VOTE, request.toByteArray());
    byte[] reply =
        awaitReply(call, CALL_TIMEOUT).orElseThrow(() -> createTimeout(RaftMethod.REQUEST_VOTE));
    if (!request.getPreVote()) {
      requireNoRestartDuringElection(request.getCandidateTerm());
    }
    // Ratis ignores the vote of a member that reports an empty log, which can block every election
    // after one disk is lost. The voter's fence has already made that vote safe.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    String peerId = getPeerId(request.getServerRequest());
    FollowerTracker.Follower follower = followers.getFollower(peerId, request.getLeaderTerm());
    Optional<byte[]> reply =
        callFollower(peerId, follower, RaftMethod.APPEND_ENTRIES, request.toByteArray());
    return reply.isPresent()
        ? AppendEntriesReplyProto.parseFrom(reply.get())
        : RaftReplies.requestResend(request, follower.resetProgress());
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    String peerId = getPeerId(request.getServerRequest());
    FollowerTracker.Follower follower = followers.getFollower(peerId, request.getLeaderTerm());
    try {
      Optional<byte[]> reply =
          callFollower(peerId, follower, RaftMethod.INSTALL_SNAPSHOT, request.toByteArray());
      if (reply.isEmpty()) {
        throw new IOException(
            peerId + " restarted; resending from index " + follower.resetProgress());
      }
      return InstallSnapshotReplyProto.parseFrom(reply.get());
    } catch (IOException e) {
      // Ratis retries a failed snapshot installation without a delay.
      LockSupport.parkNanos(HEARTBEAT_INTERVAL.toNanos());
      throw e;
    }
  }

  /** Returns the follower's reply, or nothing if the follower has restarted. */
  private Optional<byte[]> callFollower(
      String peerId, FollowerTracker.Follower follower, RaftMethod method, byte[] payload)
      throws IOException {
    if (follower.hasRestarted()) {
      return Optional.empty();
    }
    long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
    CompletableFuture<byte[]> call = peers.sendRaftCall(peerId, method, payload);
    CompletableFuture<?> heartbeat = CompletableFuture.completedFuture(true);
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<byte[]> reply = awaitReply(call, HEARTBEAT_INTERVAL);
      if (follower.hasRestarted()) {
        return Optional.empty();
      }
      if (reply.isPresent()) {
        followers.requireNoPendingReset();
        return reply;
      }
      // Ratis sends no heartbeat during a call, so a large entry or a slow disk would end the term.
      if (heartbeat.isDone()) {
        heartbeat =
            peers
                .sendRaftCall(
                    peerId, RaftMethod.APPEND_ENTRIES, follower.createHeartbeat().toByteArray())
                .thenAccept(follower::recordHeartbeatReply);
      }
    }
    throw createTimeout(method);
  }

  /**
   * Raft would elect a member whose state machine is stuck, and that leader would serve nothing.
   */
  private void requireAppliedLog() throws IOException {
    RaftServer.Division local = Objects.requireNonNull(division);
    long commitIndex = local.getRaftLog().getLastCommittedIndex();
    if (local.getInfo().getLastAppliedIndex() < commitIndex) {
      throw new IOException(
          "Coordinator " + local.getId() + " has not yet applied log index " + commitIndex);
    }
  }

  private synchronized void requireNoRestartDuringElection(long term) throws IOException {
    if (term > electionTerm) {
      electionTerm = term;
      electionIncarnationCount = incarnations.getCount();
    }
    if (term < electionTerm || incarnations.getCount() != electionIncarnationCount) {
      throw new IOException(
          "Election of term " + term + " was superseded, or a member restarted during it");
    }
  }

  private static Optional<byte[]> awaitReply(CompletableFuture<byte[]> call, Duration timeout)
      throws IOException {
    try {
      return Optional.of(call.get(timeout.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException("Raft call was interrupted", e);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  private static IOException createTimeout(RaftMethod method) {
    return new IOException("No reply to " + method + " within " + CALL_TIMEOUT);
  }

  private static String getPeerId(RaftRpcRequestProto header) {
    return header.getReplyId().toStringUtf8();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership transfer is not supported");
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  // The transport owns the sockets and the addresses, so the remaining methods have no work to do.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("localhost", 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
