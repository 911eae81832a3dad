package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.peer.MemberMessages;
import dev.keymine.raft.peer.MemberMessages.IncarnationUpdate;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.raft.peer.MemberMessages.RaftReply;
import dev.keymine.raft.peer.RejoinGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The guard has no switch. The control cases disable it from the network, by removing from the
 * replies the information that it acts on.
 */
@Execution(ExecutionMode.CONCURRENT)
class RejoinGuardTest {
  enum DiskLoss {
    EMPTY,
    OLD
  }

  /** The members of the lost-disk scenario. */
  private record Roles(String holderId, String lostDiskId, String laggingId) {
    List<String> getIdsWithoutEntry() {
      return List.of(lostDiskId, laggingId);
    }
  }

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource(DiskLoss.class)
  void keepsEntryThatOneDiskLost(DiskLoss loss) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      Roles roles = restartAllAfterDiskLoss(cluster, loss);
      assertNoLeader(cluster, roles.getIdsWithoutEntry());
      assertThat(cluster.getStore(roles.lostDiskId()).isJoined()).isFalse();
      cluster.deliverAllCalls();
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @ParameterizedTest
  @EnumSource(DiskLoss.class)
  void losesEntryWithoutFence(DiskLoss loss) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.mapReplies((_, reply) ->
          reply instanceof MemberStatus status
              ? new MemberStatus(
                  status.memberId(),
                  0,
                  LogPosition.EMPTY,
                  LogPosition.EMPTY,
                  status.identity(),
                  status.phase(),
                  status.diskState(),
                  status.update())
              : reply);
      Roles roles = restartAllAfterDiskLoss(cluster, loss);
      String leaderId = cluster.waitForLeader(roles.getIdsWithoutEntry());
      assertThat(cluster.getState(leaderId).getValues()).doesNotContain("x");
    }
  }

  @Test
  void waitsWhileOneOfThreeMembersIsDownAndAnotherRestarts() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      cluster.submit(leaderId, "x");
      List<String> followerIds = cluster.getOtherIds(leaderId);
      cluster.stop(followerIds);
      cluster.start(followerIds.getFirst());
      waitUntil("leader steps down", () -> cluster.findLeader(cluster.getMemberIds()).isEmpty());
      assertNoLeader(cluster, cluster.getMemberIds());
      // Replacing the dead member ends the wait.
      cluster.wipeDisk(followerIds.getLast());
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @Test
  void waitsForFifthMemberUntilOperatorExcludesIt() {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      String downId = cluster.startAll();
      cluster.submit(downId, "x");
      assertFailsWith(ErrorCode.CONFLICT, () -> cluster.getStore(downId).forceRejoin(List.of()));
      cluster.stop(cluster.getMemberIds());
      List<String> ids = cluster.getOtherIds(downId);
      ids.subList(0, 2).forEach(cluster::start);
      ReplicatedStore store = cluster.getStore(ids.getFirst());
      assertFailsWith(
          ErrorCode.CONFLICT, () -> store.forceRejoin(List.of(downId, ids.get(2), ids.get(3))));
      ids.subList(2, 4).forEach(cluster::start);
      ids.forEach(id -> cluster.waitUntilWaitingFor(id, List.of(downId)));
      assertThat(store.findRejoinWait().reason()).contains("force-rejoin --without " + downId);
      assertFailsWith(ErrorCode.INVALID_ARGUMENT, () -> store.forceRejoin(List.of("unknown")));
      assertFailsWith(ErrorCode.CONFLICT, () -> store.forceRejoin(List.of()));
      assertFailsWith(ErrorCode.CONFLICT, () -> store.forceRejoin(List.of(downId, ids.get(1))));
      assertNoLeader(cluster, ids);

      assertThat(store.forceRejoin(List.of(downId))).isEqualTo(ids);
      ids.forEach(cluster::waitUntilJoined);
      assertThat(store.findRejoinWait()).isNull();
      cluster.waitForValues(List.of("x"));
    }
  }

  @ParameterizedTest
  @CsvSource({"EMPTY, EMPTY", "EMPTY, OLD", "OLD, OLD"})
  void keepsEntryThatTwoOfFiveDisksLost(DiskLoss firstLoss, DiskLoss secondLoss)
      throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      String holderId = restartWithoutLastHolder(cluster, firstLoss, secondLoss);
      List<String> otherIds = cluster.getOtherIds(holderId);
      Futures.sleep(Duration.ofSeconds(6));
      assertNoLeader(cluster, otherIds);
      otherIds.forEach(id -> cluster.waitUntilWaitingFor(id, List.of(holderId)));
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @Test
  void refusesExcludedMemberAfterForcedRejoin() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      String holderId = restartWithoutLastHolder(cluster, DiskLoss.OLD, DiskLoss.OLD);
      List<String> otherIds = cluster.getOtherIds(holderId);
      long holderTerm = cluster.getNotifications(holderId).getLast().term();
      cluster.getStore(otherIds.getFirst()).forceRejoin(List.of(holderId));
      otherIds.forEach(cluster::waitUntilJoined);
      String leaderId = cluster.waitForLeader(otherIds);
      assertThat(cluster.getStore(leaderId).awaitReadBarrier()).isGreaterThan(holderTerm + 1000);
      assertThat(cluster.submit(leaderId, "y")).isEqualTo("1");
      cluster.start(holderId);
      waitUntil("excluded member stops", cluster.getStore(holderId).getFailure()::isDone);
      cluster.stop(holderId);
      cluster.wipeDisk(holderId);
      cluster.startAll();
      cluster.waitForValues(List.of("y"));
    }
  }

  @Test
  void stopsExcludedMemberThatAppliedLostEntry() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String holderId = cluster.startAll();
      List<String> otherIds = cluster.getOtherIds(holderId);
      cluster.stop(otherIds.getLast());
      cluster.submit(holderId, "x");
      cluster.dropCalls(call -> call.involvesMember(holderId));
      cluster.stop(otherIds.getFirst());
      cluster.wipeDisk(otherIds.getFirst());
      otherIds.forEach(cluster::start);
      cluster.getStore(otherIds.getFirst()).forceRejoin(List.of(holderId));
      cluster.submit(cluster.waitForLeader(otherIds), "y");
      cluster.deliverAllCalls();
      CompletableFuture<KeymineException> failure = cluster.getStore(holderId).getFailure();
      waitUntil("excluded member stops", failure::isDone);
      assertThat(failure.join())
          .hasMessageContaining("empty state directory")
          .hasMessageContaining("except for its subdirectory 'files'");
      cluster.stop(holderId);
      cluster.wipeDisk(holderId);
      cluster.startAll();
      cluster.waitForValues(List.of("y"));
    }
  }

  @Test
  void stopsExcludedMemberWhoseSnapshotIsBeyondTheNewLog() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotEntryCount(16);
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
      String excludedId = cluster.getMemberIds().getLast();
      List<String> otherIds = cluster.getOtherIds(excludedId);
      for (String id : otherIds) {
        cluster.backUpDisk(id);
      }
      String leaderId = cluster.startAll();
      List<String> lostValues = Collections.nCopies(40, "lost");
      lostValues.forEach(value -> cluster.submit(leaderId, value));
      cluster.waitForValues(lostValues);
      cluster.stop(cluster.getMemberIds());
      for (String id : otherIds) {
        cluster.restoreDisk(id);
        cluster.start(id);
      }
      cluster.getStore(otherIds.getFirst()).forceRejoin(List.of(excludedId));
      cluster.submit(cluster.waitForLeader(otherIds), "y");

      cluster.start(excludedId);
      ReplicatedStore excluded = cluster.getStore(excludedId);
      CompletableFuture<KeymineException> failure = excluded.getFailure();
      waitUntil("excluded member stops or joins", () -> failure.isDone() || excluded.isJoined());
      assertThat(pollCondition(excluded::isJoined, Duration.ofSeconds(1))).as("joined").isFalse();
      assertThat(failure.join()).hasMessageContaining("empty state directory");
    }
  }

  /** No member that takes part in the second forced rejoin remembers the term of the first. */
  @Test
  void keepsNoLostEntryOfAnEarlierForcedRejoin() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      String wipedId = cluster.getMemberIds().getFirst();
      List<String> excludedIds = cluster.getOtherIds(wipedId);
      List<String> runningIds = cluster.getMemberIds();
      for (String excludedId : excludedIds) {
        cluster.stop(runningIds);
        cluster.wipeDisk(wipedId);
        runningIds = cluster.getOtherIds(excludedId);
        runningIds.forEach(cluster::start);
        cluster.getStore(wipedId).forceRejoin(List.of(excludedId));
        cluster.submit(cluster.waitForLeader(runningIds), excludedId);
        cluster.waitForValues(List.of(excludedId));
      }

      String lastId = excludedIds.getLast();
      cluster.start(lastId);
      cluster.submit(cluster.waitForLeader(runningIds), "y");
      CompletableFuture<KeymineException> failure = cluster.getStore(lastId).getFailure();
      waitUntil("excluded member stops", failure::isDone);
      assertThat(failure.join()).hasMessageContaining("holds the state of another cluster");
    }
  }

  /** The first forced rejoin has higher terms than the second, which knows nothing of it. */
  @Test
  void keepsCommitOfSecondForcedRejoinWithLowerTerms() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
      List<String> firstIds = List.of("member-0", "member-2");
      firstIds.forEach(cluster::start);
      for (int i = 0; i < 2; i++) {
        cluster.getStore("member-0").forceRejoin(List.of("member-1"), /* hasLostCommits= */ true);
      }
      cluster.submit(cluster.waitForLeader(firstIds), "discarded");
      cluster.waitForValues(List.of("discarded"));

      cluster.stop(firstIds);
      cluster.wipeDisk("member-0");
      List<String> secondIds = List.of("member-0", "member-1");
      secondIds.forEach(cluster::start);
      cluster.getStore("member-0").forceRejoin(List.of("member-2"));
      cluster.submit(cluster.waitForLeader(secondIds), "x");
      cluster.waitForValues(List.of("x"));

      cluster.stop(secondIds);
      cluster.getMemberIds().forEach(cluster::start);
      waitUntil("excluded member stops", cluster.getStore("member-2").getFailure()::isDone);
      cluster.stop("member-2");
      cluster.wipeDisk("member-2");
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"member-0", "member-1"})
  void completesInterruptedForcedRejoin(String retryId) {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.submit(cluster.startAll(), "x");
      cluster.waitForValues(List.of("x"));
      cluster.stop(cluster.getMemberIds());
      List<String> ids = List.of("member-0", "member-1");
      ids.forEach(cluster::start);
      cluster.dropCalls(call -> call.request() instanceof MemberMessages.ForceRejoin);
      assertFailsWith(
          ErrorCode.UNAVAILABLE,
          () -> cluster.getStore("member-0").forceRejoin(List.of("member-2")));
      cluster.stop(ids);
      cluster.deliverAllCalls();
      ids.forEach(cluster::start);

      cluster.getStore(retryId).forceRejoin(List.of("member-2"));

      cluster.submit(cluster.waitForLeader(ids), "y");
      cluster.waitForValues(List.of("x", "y"));
    }
  }

  @ParameterizedTest
  @EnumSource(DiskLoss.class)
  void catchesUpUnderSameLeader(DiskLoss loss) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      long term = cluster.getStore(leaderId).awaitReadBarrier();
      List<String> followerIds = cluster.getOtherIds(leaderId);
      String id = followerIds.getFirst();
      cluster.stop(id);
      cluster.backUpDisk(id);
      cluster.startAll();
      cluster.submit(leaderId, "x");
      cluster.waitForValues(List.of("x"));
      cluster.stop(id);
      loseDisk(cluster, id, loss);
      cluster.startAll();
      assertThat(cluster.getState(id).getValues()).containsExactly("x");
      cluster.stop(followerIds.getLast());
      assertThat(cluster.submit(leaderId, "y")).isEqualTo("2");
      assertThat(cluster.getStore(leaderId).awaitReadBarrier()).isEqualTo(term);
    }
  }

  /**
   * Of five members, only the leader and one follower have an entry. That follower is wiped and
   * polls the three others, so its fence omits the entry. One more copy must not commit it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withdrawsAcknowledgementOfWipedFollower(boolean reportsRestarts) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      String leaderId = cluster.startAll();
      List<String> followerIds = cluster.getOtherIds(leaderId);
      String wipedId = followerIds.getFirst();
      Set<String> receiverIds = ConcurrentHashMap.newKeySet();
      Set<String> isolatedIds = ConcurrentHashMap.newKeySet();
      AtomicBoolean acknowledged = new AtomicBoolean();
      Set<String> pollingIds = ConcurrentHashMap.newKeySet();
      receiverIds.add(wipedId);
      cluster.dropCalls(call -> {
        if (call.isRaftMethod(RaftMethod.REQUEST_VOTE)
            || isolatedIds.equals(Set.of(call.sourceId(), call.targetId()))) {
          return true;
        }
        // Delaying the entry, unlike dropping it, leaves the leader in contact with a majority.
        if (call.carriesCommand("delayed-entry")) {
          waitUntil("entry is released", () -> receiverIds.contains(call.targetId()));
        }
        return false;
      });
      cluster.mapReplies((call, reply) -> {
        acknowledged.compareAndSet(false, call.carriesCommand("delayed-entry"));
        if (call.sourceId().equals(wipedId) && !isolatedIds.isEmpty()) {
          pollingIds.add(call.targetId());
        }
        return reportsRestarts ? reply : removeIncarnations(reply);
      });
      CompletableFuture<String> commit =
          CompletableFuture.supplyAsync(
              () -> cluster.submit(leaderId, "delayed-entry"), Thread::startVirtualThread);
      waitUntil("first follower has the entry", acknowledged::get);
      cluster.stop(wipedId);
      cluster.wipeDisk(wipedId);
      isolatedIds.addAll(List.of(leaderId, wipedId));
      cluster.start(wipedId);
      waitUntil("wiped follower has polled", () -> pollingIds.size() == 3);
      receiverIds.add(followerIds.get(1));
      assertThat(pollCondition(commit::isDone, Duration.ofMillis(1500)))
          .as("committed with two copies")
          .isEqualTo(!reportsRestarts);
      receiverIds.addAll(followerIds);
      assertThat(Futures.await(commit)).isEqualTo("1");
    }
  }

  @Test
  void allowsVotesOnlyInLaterTermsForCompleteLogs() {
    RejoinGuard.Fence fence = new RejoinGuard.Fence(5, new LogPosition(4, 10));
    assertThat(fence.allowsVote(6, new LogPosition(4, 10))).isTrue();
    assertThat(fence.allowsVote(6, new LogPosition(5, 9))).isTrue();
    assertThat(fence.allowsVote(5, new LogPosition(4, 10))).isFalse();
    assertThat(fence.allowsVote(6, new LogPosition(4, 9))).isFalse();
    assertThat(fence.allowsVote(6, new LogPosition(3, 11))).isFalse();
    assertThat(fence.allowsLeader(5)).isTrue();
    assertThat(fence.allowsLeader(4)).isFalse();
  }

  /**
   * Commits "x" on two of three members, and restarts all three after one of the two has lost it.
   * The remaining holder answers status requests, but cannot take part in an election.
   */
  private static Roles restartAllAfterDiskLoss(TestCluster cluster, DiskLoss loss)
      throws IOException {
    String laggingId = cluster.getMemberIds().getLast();
    List<String> activeIds = cluster.getOtherIds(laggingId);
    if (loss == DiskLoss.OLD) {
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
      for (String id : activeIds) {
        cluster.backUpDisk(id);
      }
    }
    // For an empty disk the lagging member has no commit, because Ratis's own check covers the
    // rest.
    cluster.dropCalls(call ->
        call.involvesMember(laggingId) && call.request() instanceof MemberMessages.RaftCall);
    cluster.getMemberIds().forEach(cluster::start);
    String holderId = cluster.waitForLeader(activeIds);
    cluster.submit(holderId, "x");
    cluster.stop(cluster.getMemberIds());
    String lostDiskId = activeIds.get(1 - activeIds.indexOf(holderId));
    loseDisk(cluster, lostDiskId, loss);
    cluster.dropCalls(
        call -> call.involvesMember(holderId) && call.request() instanceof MemberMessages.RaftCall);
    cluster.getMemberIds().forEach(cluster::start);
    return new Roles(holderId, lostDiskId, laggingId);
  }

  /**
   * Commits "x" on three of five members, of which two then lose it. Restarts all but the third,
   * and returns its id.
   */
  private static String restartWithoutLastHolder(
      TestCluster cluster, DiskLoss firstLoss, DiskLoss secondLoss) throws IOException {
    String holderId = cluster.startAll();
    List<String> followerIds = cluster.getOtherIds(holderId);
    for (String id : followerIds.subList(0, 2)) {
      cluster.stop(id);
      cluster.backUpDisk(id);
      cluster.startAll();
    }
    cluster.stop(followerIds.subList(2, 4));
    cluster.submit(holderId, "x");
    cluster.stop(List.of(holderId, followerIds.get(0), followerIds.get(1)));
    loseDisk(cluster, followerIds.get(0), firstLoss);
    loseDisk(cluster, followerIds.get(1), secondLoss);
    followerIds.forEach(cluster::start);
    return holderId;
  }

  private static void loseDisk(TestCluster cluster, String id, DiskLoss loss) throws IOException {
    switch (loss) {
      case EMPTY -> cluster.wipeDisk(id);
      case OLD -> cluster.restoreDisk(id);
    }
  }

  private static void assertNoLeader(TestCluster cluster, List<String> ids) {
    assertThat(
            pollCondition(() -> cluster.findLeader(ids).isPresent(), TestCluster.ELECTION_PERIOD))
        .as("one of %s is the leader", ids)
        .isFalse();
  }

  private static Object removeIncarnations(Object reply) {
    UnaryOperator<IncarnationUpdate> clear =
        update -> new IncarnationUpdate(List.of(), update.cursor());
    return switch (reply) {
      case RaftReply raftReply ->
          new RaftReply(raftReply.payload(), clear.apply(raftReply.update()));
      case MemberStatus status ->
          new MemberStatus(
              status.memberId(),
              status.term(),
              status.lastEntry(),
              status.lastCommit(),
              status.identity(),
              status.phase(),
              status.diskState(),
              clear.apply(status.update()));
      default -> reply;
    };
  }
}
