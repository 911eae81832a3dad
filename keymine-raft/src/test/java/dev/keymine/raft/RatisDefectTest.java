package dev.keymine.raft;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.raft.TestCluster.Call;
import dev.keymine.raft.peer.MemberMessages.RaftCall;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.raft.peer.MemberMessages.RaftReply;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends requests to an isolated follower while one of its threads is delayed, or its disk fails.
 */
class RatisDefectTest {
  @TempDir Path root;
  private final CompletableFuture<Void> delayStart = new CompletableFuture<>();
  private final CompletableFuture<Void> delayEnd = new CompletableFuture<>();
  private TestCluster cluster;
  private RaftServer.Division follower;
  private Call template;
  private AppendEntriesRequestProto heartbeat;

  @BeforeEach
  void isolateFollower() throws Exception {
    cluster = new TestCluster(root, 3);
    String leaderId = cluster.startAll();
    String followerId = cluster.getOtherIds(leaderId).getFirst();
    cluster.submit(leaderId, "first");
    cluster.waitForValues(List.of("first"));
    AtomicReference<Call> lastCall = new AtomicReference<>();
    cluster.dropCalls(call -> {
      if (call.targetId().equals(followerId) && call.isRaftMethod(RaftMethod.APPEND_ENTRIES)) {
        lastCall.set(call);
      }
      return true;
    });
    waitUntil(() -> lastCall.get() != null);
    template = lastCall.get();
    follower =
        (RaftServer.Division)
            readField(readField(cluster.getStore(followerId), "member"), "division");
    heartbeat =
        AppendEntriesRequestProto.parseFrom(((RaftCall) template.request()).payload()).toBuilder()
            .clearEntries()
            .setPreviousLog(follower.getRaftLog().getLastEntryTermIndex().toProto())
            .build();
  }

  @AfterEach
  void stopCluster() {
    delayEnd.complete(null);
    cluster.close();
  }

  @Test
  void grantsNoVoteOnLogWithoutAcknowledgedEntry() throws Exception {
    long term = heartbeat.getLeaderTerm();
    CompletableFuture<byte[]> append = startDelayedAppend(createAppend(term));
    CompletableFuture<byte[]> vote = sendCall(RaftMethod.REQUEST_VOTE, createVote(term + 1));
    endDelayAfter(vote);

    assertThat(AppendEntriesReplyProto.parseFrom(append.get()).getServerReply().getSuccess())
        .isTrue();
    assertThat(RequestVoteReplyProto.parseFrom(vote.get()).getServerReply().getSuccess())
        .as("the vote for a log without the acknowledged entry")
        .isFalse();
  }

  @Test
  void commitsNoEntryThatDelayedAppendTruncates() throws Exception {
    long term = heartbeat.getLeaderTerm();
    long index = heartbeat.getPreviousLog().getIndex() + 1;
    sendCall(RaftMethod.APPEND_ENTRIES, createAppend(term)).get();
    CompletableFuture<byte[]> append = startDelayedAppend(createAppend(term + 1));
    endDelayAfter(
        sendCall(
            RaftMethod.APPEND_ENTRIES,
            heartbeat.toBuilder()
                .setLeaderTerm(term + 2)
                .setPreviousLog(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
                .setLeaderCommit(index)
                .build()));
    append.exceptionally(_ -> null).get();

    assertThat(follower.getRaftLog().getLastCommittedIndex()).isLessThan(index);
  }

  @Test
  void answersHeartbeatDuringAppendOfSameTerm() throws Exception {
    CompletableFuture<byte[]> append = startDelayedAppend(createAppend(heartbeat.getLeaderTerm()));

    waitUntil(sendCall(RaftMethod.APPEND_ENTRIES, heartbeat)::isDone);
    assertThat(append).isNotDone();
  }

  /** The delayed thread would apply the outcome of its election to the next one. */
  @Test
  void startsNoElectionWhileThreadOfPreviousOneRuns() {
    Logger logger = Logger.getLogger("org.apache.ratis.server.impl.LeaderElection");
    AtomicBoolean isFirst = new AtomicBoolean(true);
    logger.setLevel(Level.INFO);
    logger.setFilter(_ -> {
      if (follower.getThreadGroup().equals(Thread.currentThread().getThreadGroup())
          && Thread.currentThread().getName().contains("LeaderElection")
          && isFirst.getAndSet(false)) {
        delayThread();
      }
      return false;
    });
    try {
      waitUntil(delayStart::isDone);
      long nextTerm = follower.getInfo().getCurrentTerm() + 1;
      var _ = sendCall(RaftMethod.REQUEST_VOTE, createVote(nextTerm));
      waitUntil(() -> follower.getInfo().getCurrentTerm() == nextTerm);

      Duration timeout = TestCluster.ELECTION_PERIOD.multipliedBy(2);
      assertThat(pollCondition(follower.getInfo()::isCandidate, timeout))
          .as("a second candidacy")
          .isFalse();
      delayEnd.complete(null);
      waitUntil(follower.getInfo()::isCandidate);
    } finally {
      logger.setLevel(null);
      logger.setFilter(null);
    }
  }

  @Test
  void stopsWhenTruncationBeforeSnapshotFails() throws Exception {
    long term = heartbeat.getLeaderTerm();
    sendCall(RaftMethod.APPEND_ENTRIES, createAppend(term)).get();
    TermIndexProto conflict =
        follower.getRaftLog().getLastEntryTermIndex().toProto().toBuilder()
            .setTerm(term + 1)
            .build();
    AppendEntriesRequestProto next = createAppend(term);
    LogEntryProto.Builder entry = next.getEntries(0).toBuilder().setIndex(conflict.getIndex() + 1);
    sendCall(RaftMethod.APPEND_ENTRIES, next.toBuilder().addEntries(entry).build()).get();
    Path logDirectory = follower.getRaftStorage().getStorageDir().getCurrentDir().toPath();
    try (var segments = Files.newDirectoryStream(logDirectory, "log_inprogress_*")) {
      Path segment = segments.iterator().next();
      Files.delete(segment);
      Files.createDirectory(segment);
    }
    InstallSnapshotRequestProto request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(heartbeat.getServerRequest())
            .setLeaderTerm(term + 1)
            .setSnapshotChunk(SnapshotChunkProto.newBuilder().setTermIndex(conflict))
            .build();

    assertThatThrownBy(sendCall(RaftMethod.INSTALL_SNAPSHOT, request)::get)
        .hasMessageContaining("Cannot truncate the log");
    waitUntil(cluster.getStore(template.targetId()).getFailure()::isDone);
  }

  private AppendEntriesRequestProto createAppend(long term) throws Exception {
    long index = heartbeat.getPreviousLog().getIndex();
    LogEntryProto.Builder entry = follower.getRaftLog().get(index).toBuilder();
    return heartbeat.toBuilder()
        .setLeaderTerm(term)
        .addEntries(entry.setTerm(term).setIndex(index + 1))
        .build();
  }

  private RequestVoteRequestProto createVote(long term) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(heartbeat.getServerRequest())
        .setCandidateTerm(term)
        .setCandidateLastEntry(heartbeat.getPreviousLog())
        .build();
  }

  private CompletableFuture<byte[]> sendCall(RaftMethod method, Message request) {
    RaftCall original = (RaftCall) template.request();
    RaftCall copy =
        new RaftCall(original.origin(), method, request.toByteArray(), original.cursor());
    Call call = new Call(template.sourceId(), template.targetId(), copy);
    return CompletableFuture.supplyAsync(
        () -> ((RaftReply) cluster.replayCall(call)).payload(), Thread::startVirtualThread);
  }

  /** Returns once {@code request} is between Ratis's term check and its log append. */
  private CompletableFuture<byte[]> startDelayedAppend(AppendEntriesRequestProto request)
      throws ReflectiveOperationException {
    RaftLog log = follower.getRaftLog();
    Object logSupplier = readField(readField(follower, "state"), "log");
    findField(logSupplier.getClass(), "value")
        .set(
            logSupplier,
            Proxy.newProxyInstance(
                RaftLog.class.getClassLoader(),
                new Class<?>[] {RaftLog.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("append")) {
                    delayThread();
                  }
                  try {
                    method.setAccessible(true);
                    return method.invoke(log, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    CompletableFuture<byte[]> reply = sendCall(RaftMethod.APPEND_ENTRIES, request);
    waitUntil(delayStart::isDone);
    return reply;
  }

  private void delayThread() {
    delayStart.complete(null);
    delayEnd.join();
  }

  /** Lets {@code call} overtake the delayed thread if it can, and waits for its reply. */
  private void endDelayAfter(CompletableFuture<byte[]> call) {
    var _ = pollCondition(call::isDone, TestCluster.ELECTION_PERIOD);
    delayEnd.complete(null);
    call.join();
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    return findField(owner.getClass(), name).get(owner);
  }

  private static Field findField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException _) {
      return findField(type.getSuperclass(), name);
    }
  }
}
