package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.Leadership;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages;
import dev.keymine.raft.peer.MemberMessages.GetStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ReplicatedStoreTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsCommandsWhenAllMembersRestart(int memberCount) {
    try (TestCluster cluster = new TestCluster(root, memberCount)) {
      String leaderId = cluster.startAll();
      assertThat(cluster.submit(leaderId, "a")).isEqualTo("1");
      assertThat(cluster.submit(leaderId, "b")).isEqualTo("2");
      cluster.stop(cluster.getMemberIds());
      leaderId = cluster.startAll();
      cluster.getStore(leaderId).awaitReadBarrier();
      assertThat(cluster.getState(leaderId).getValues()).containsExactly("a", "b");
    }
  }

  @Test
  void refusesInvalidRequestsAndKeepsRunning() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      ReplicatedStore leader = cluster.getStore(leaderId);
      String followerId = cluster.getOtherIds(leaderId).getFirst();
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.submit(followerId, "follower"));
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.getStore(followerId).awaitReadBarrier());
      assertThat(cluster.getStore(followerId).getLeadership().leaderId()).isEqualTo(leaderId);
      assertFailsWith(
          ErrorCode.CONFLICT, () -> cluster.submit(leaderId, ListState.INVALID_COMMAND));
      assertFailsWith(
          ErrorCode.UNAVAILABLE,
          () -> leader.submit(leader.awaitReadBarrier() - 1, ListState.encode("old term")));
      assertFailsWith(
          ErrorCode.LIMIT_EXCEEDED,
          () -> leader.submit(new byte[StoreConfig.MAX_COMMAND_BYTES + 1]));
      cluster.submit(leaderId, "x" + " ".repeat(StoreConfig.MAX_COMMAND_BYTES - 1));
      cluster.waitForValues(List.of("x"));
      cluster.stop(cluster.getMemberIds());
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @Test
  void forgetsASilentLeaderInSpiteOfPreVotes() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      String leaderId = cluster.startAll();
      cluster.submit(leaderId, "a");
      cluster.waitForValues(List.of("a"));
      // The first follower to time out keeps asking the others, and never gets an answer.
      List<TestCluster.Call> preVotes = new CopyOnWriteArrayList<>();
      cluster.dropCalls(call -> {
        if (call.isRaftMethod(MemberMessages.RaftMethod.REQUEST_VOTE)) {
          preVotes.add(call);
        }
        return true;
      });
      Instant deadline = Instant.now().plus(TestCluster.ELECTION_PERIOD.multipliedBy(2));
      while (Instant.now().isBefore(deadline)) {
        preVotes.forEach(cluster::replayCall);
        Thread.sleep(10);
      }
      assertThat(cluster.getOtherIds(leaderId))
          .extracting(id -> cluster.getStore(id).getLeadership().leaderId())
          .doesNotContain(leaderId);
    }
  }

  @Test
  void refusesReadsOnIsolatedLeaderAndFailsOver() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String oldLeaderId = cluster.startAll();
      ReplicatedStore oldLeader = cluster.getStore(oldLeaderId);
      cluster.submit(oldLeaderId, "a");
      long oldTerm = oldLeader.awaitReadBarrier();
      waitUntil(
          "election is reported", () -> cluster.getNotifications(oldLeaderId).getLast().isLeader());
      cluster.dropCalls(call -> call.involvesMember(oldLeaderId));
      assertFailsWith(ErrorCode.UNAVAILABLE, oldLeader::awaitReadBarrier);
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.submit(oldLeaderId, "uncommitted"));
      String newLeaderId = cluster.waitForLeader(cluster.getOtherIds(oldLeaderId));
      cluster.submit(newLeaderId, "b");
      long newTerm = cluster.getStore(newLeaderId).awaitReadBarrier();
      assertThat(newTerm).isGreaterThan(oldTerm);
      cluster.deliverAllCalls();
      cluster.waitForValues(List.of("a", "b"));
      Leadership expected = new Leadership(newTerm, newLeaderId, false);
      waitUntil(
          "new leader is reported", () -> cluster.getNotifications(oldLeaderId).contains(expected));
    }
  }

  @Test
  void keepsLeadershipWhileFollowersAreSlow() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      long term = cluster.getStore(leaderId).awaitReadBarrier();
      cluster.dropCalls(call -> {
        if (call.carriesCommand("slow-entry")) {
          Futures.sleep(Duration.ofSeconds(2));
        }
        return false;
      });
      assertThat(cluster.submit(leaderId, "slow-entry")).isEqualTo("1");
      assertThat(cluster.getStore(leaderId).awaitReadBarrier()).isEqualTo(term);
    }
  }

  @Test
  void noticesASilentLeaderBeforeALongElectionTimeout() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      // Slow replies during the start double every member's election timeout.
      cluster.dropCalls(call -> {
        if (call.request() instanceof GetStatus) {
          Futures.sleep(Duration.ofMillis(1100));
        }
        return false;
      });
      String leaderId = cluster.startAll();
      ReplicatedStore follower = cluster.getStore(cluster.getOtherIds(leaderId).getFirst());
      waitUntil("the follower hears the leader", () -> !follower.isLeaderSilent());
      cluster.dropCalls(_ -> true);
      waitUntil(
          "the known leader is silent",
          () -> follower.isLeaderSilent() && leaderId.equals(follower.getLeadership().leaderId()));
    }
  }

  @Test
  void sendsSnapshotToEmptyAndOldDisksAfterLogIsPurged() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      cluster.setSnapshotEntryCount(8);
      String leaderId = cluster.startAll();
      List<String> laggingIds = cluster.getOtherIds(leaderId).subList(0, 2);
      cluster.stop(laggingIds);
      cluster.wipeDisk(laggingIds.getFirst());
      List<String> expectedValues = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
      expectedValues.forEach(value -> cluster.submit(leaderId, value + " ".repeat(300_000)));
      // Files.walk would fail on a segment that is purged during the walk.
      StoreConfig config =
          new StoreConfig(leaderId, cluster.getMemberIds(), cluster.getDirectory(leaderId));
      assertThat(DurableFiles.listNames(new StateDirectory(config).getLogDirectory()))
          .contains("raft-meta")
          .noneMatch(name -> name.startsWith("log_0-"));
      cluster.startAll();
      cluster.waitForValues(expectedValues);
      assertThat(laggingIds).allMatch(id -> cluster.getState(id).getLoadedSnapshotCount() > 0);
      cluster.stop(cluster.getMemberIds());
      cluster.startAll();
      cluster.waitForValues(expectedValues);
    }
  }

  /**
   * A member would otherwise keep these entries below its snapshot, and send them as the leader.
   */
  @Test
  void discardsUncommittedEntriesThatSnapshotOverlaps() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotEntryCount(8);
      String oldLeaderId = cluster.startAll();
      cluster.dropCalls(call -> call.involvesMember(oldLeaderId));
      Futures.mapConcurrently(
          Collections.nCopies(60, "uncommitted"),
          60,
          command -> {
            assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.submit(oldLeaderId, command));
            return command;
          });
      assertThat(readLog(cluster, oldLeaderId)).contains("uncommitted");
      String newLeaderId = cluster.waitForLeader(cluster.getOtherIds(oldLeaderId));
      List<String> expectedValues = IntStream.range(0, 10).mapToObj(Integer::toString).toList();
      expectedValues.forEach(value -> cluster.submit(newLeaderId, value));
      // A restart discards the request with entries from before the purge, which Ratis retries.
      cluster.stop(cluster.getOtherIds(oldLeaderId));
      cluster.deliverAllCalls();
      cluster.startAll();
      cluster.waitForValues(expectedValues);
      assertThat(cluster.getState(oldLeaderId).getLoadedSnapshotCount()).isPositive();
      cluster.stop(oldLeaderId);
      assertThat(readLog(cluster, oldLeaderId).contains("uncommitted"))
          .as("log has uncommitted entries")
          .isFalse();
    }
  }

  @Test
  void sendsSnapshotWhenOnlyFirstEntryIsPurged() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotEntryCount(8);
      cluster.startAll();
      // A new term starts a new log segment, and only whole segments are purged.
      cluster.stop(cluster.getMemberIds());
      String leaderId = cluster.startAll();
      List<String> expectedValues = IntStream.range(0, 10).mapToObj(Integer::toString).toList();
      expectedValues.forEach(value -> cluster.submit(leaderId, value));
      cluster.waitForValues(expectedValues);
      cluster.stop(cluster.getMemberIds());
      cluster.wipeDisk(leaderId);
      cluster.startAll();
      cluster.waitForValues(expectedValues);
    }
  }

  @Test
  void repairsCorruptLogFromLeader() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      cluster.submit(leaderId, "corrupted-value");
      cluster.submit(leaderId, "b");
      cluster.waitForValues(List.of("corrupted-value", "b"));
      String followerId = cluster.getOtherIds(leaderId).getFirst();
      cluster.stop(followerId);
      try (Stream<Path> paths = Files.walk(cluster.getDirectory(followerId))) {
        Path segment =
            paths
                .filter(path -> path.getFileName().toString().startsWith("log_inprogress"))
                .findAny()
                .orElseThrow();
        String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
        assertThat(content).contains("corrupted-value");
        Files.writeString(
            segment,
            content.replace("corrupted-value", "corrupted-xxxxx"),
            StandardCharsets.ISO_8859_1);
      }
      cluster.startAll();
      cluster.waitForValues(List.of("corrupted-value", "b"));
    }
  }

  @Test
  void refusesDirectoryOfAnotherClusterOrProcess() {
    try (TestCluster cluster = new TestCluster(root, 1);
        TestCluster sameCluster = new TestCluster(root, 1);
        TestCluster largerCluster = new TestCluster(root, 3)) {
      String id = cluster.startAll();
      assertThatThrownBy(() -> sameCluster.start(id))
          .isInstanceOf(KeymineException.class)
          .hasMessageContaining(root.toString());
      assertThat(cluster.submit(id, "a")).isEqualTo("1");
      cluster.stop(id);
      assertFailsWith(ErrorCode.CONFLICT, () -> largerCluster.start(id));
    }
    assertFailsWith(
        ErrorCode.INVALID_ARGUMENT, () -> new StoreConfig("a", List.of("a", "b"), root));
    assertFailsWith(ErrorCode.INVALID_ARGUMENT, () -> new StoreConfig("a", List.of("b"), root));
  }

  private static String readLog(TestCluster cluster, String memberId) throws IOException {
    StringBuilder content = new StringBuilder();
    try (Stream<Path> paths = Files.walk(cluster.getDirectory(memberId))) {
      for (Path segment :
          paths.filter(path -> path.getFileName().toString().startsWith("log_")).toList()) {
        content.append(Files.readString(segment, StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }
}
