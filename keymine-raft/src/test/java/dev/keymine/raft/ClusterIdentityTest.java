package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.peer.MemberMessages.GetStatus;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters with the same member ids follow each other, as before and after a restore. */
@Execution(ExecutionMode.CONCURRENT)
class ClusterIdentityTest {
  @TempDir Path root;

  /** The first member creates a new identity, so it is tested as well as the last one. */
  @ParameterizedTest
  @CsvSource({"3, member-0, false", "3, member-2, false", "3, member-0, true", "5, member-4, true"})
  void refusesDiskOfEarlierClusterWhenAllRestart(int memberCount, String id, boolean isFirstFormat)
      throws IOException {
    try (TestCluster cluster = new TestCluster(root, memberCount)) {
      List<String> expectedValues = replaceCluster(cluster, List.of(id));
      cluster.stop(cluster.getMemberIds());
      cluster.restoreDisk(id);
      if (isFirstFormat) {
        cluster.convertToFirstFormat(id);
      }
      cluster.getMemberIds().forEach(cluster::start);
      waitForRefusal(cluster, id);
      for (String otherId : cluster.getOtherIds(id)) {
        cluster.waitUntilWaitingFor(otherId, List.of(id));
      }
      assertThat(listFiles(cluster, id)).hasSize(1);
      cluster.stop(id);
      cluster.wipeDisk(id);
      assertState(cluster, expectedValues);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDiskOfEarlierClusterWhileOthersRun(boolean isFirstFormat) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String id = "member-2";
      List<String> expectedValues = replaceCluster(cluster, List.of(id));
      cluster.stop(id);
      cluster.restoreDisk(id);
      if (isFirstFormat) {
        cluster.convertToFirstFormat(id);
      }
      List<String> oldFiles = listFiles(cluster, id);
      cluster.start(id);
      waitForRefusal(cluster, id);
      assertThat(listFiles(cluster, id)).isEqualTo(oldFiles);
      cluster.stop(id);
      cluster.wipeDisk(id);
      assertState(cluster, expectedValues);
    }
  }

  @Test
  @ExpectedFailure(bug = "L1", message = "the member file of the earlier cluster")
  void refusesDiskOfEarlierClusterAtTheFirstStartAfterTheUpgrade() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      replaceCluster(cluster, List.of("member-2"));
      cluster.stop(cluster.getMemberIds());
      cluster.restoreDisk("member-2");
      for (String id : cluster.getMemberIds()) {
        cluster.convertToFirstFormat(id);
      }
      cluster.getMemberIds().forEach(cluster::start);
      // Whether that member then catches up depends on which log wins the election.
      File file = cluster.getDirectory("member-2").resolve("member").toFile();
      waitUntil(() ->
          cluster.getStore("member-2").getFailure().isDone()
              || contentOf(file).contains(" cluster="));
      assertThat(contentOf(file))
          .as("the member file of the earlier cluster")
          .doesNotContain(" cluster=");
    }
  }

  @Test
  void emptyDiskJoinsTheMajorityAndNotADiskOfEarlierCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      List<String> expectedValues = replaceCluster(cluster, List.of("member-1"));
      cluster.stop(cluster.getMemberIds());
      cluster.wipeDisk("member-0");
      cluster.restoreDisk("member-1");
      List.of("member-0", "member-1").forEach(cluster::start);
      cluster.waitUntilWaitingFor("member-0", List.of("member-2", "member-3", "member-4"));
      List.of("member-2", "member-3", "member-4").forEach(cluster::start);
      waitForRefusal(cluster, "member-1");
      cluster.stop("member-1");
      cluster.wipeDisk("member-1");
      assertState(cluster, expectedValues);
    }
  }

  /** A member that was paused or cut off during a restore never polls again. */
  @Test
  void ignoresRunningMemberOfEarlierCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String oldId = cluster.startAll();
      List<String> oldValues = List.of(commitFile(cluster, oldId));
      List<String> otherIds = cluster.getOtherIds(oldId);
      cluster.dropCalls(call -> call.involvesMember(oldId));
      cluster.stop(otherIds);
      otherIds.forEach(cluster::wipeDisk);
      otherIds.forEach(cluster::start);
      cluster.getStore(otherIds.getFirst()).forceRejoin(List.of(oldId));
      String leaderId = cluster.waitForLeader(otherIds);
      cluster.submit(leaderId, "new");
      cluster.deliverAllCalls();
      cluster.stop(otherIds.stream().filter(id -> !id.equals(leaderId)).toList());

      assertFailsWith(ErrorCode.UNAVAILABLE, cluster.getStore(leaderId)::awaitReadBarrier);
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.submit(leaderId, "uncommitted"));
      assertThat(cluster.getState(oldId).getValues()).isEqualTo(oldValues);
      assertThat(listFiles(cluster, oldId)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void waitsForOperatorWhenMajorityWasReplaced(int memberCount) throws IOException {
    try (TestCluster cluster = new TestCluster(root, memberCount)) {
      List<String> expectedValues = List.of(commitFile(cluster, cluster.startAll()));
      assertState(cluster, expectedValues);
      cluster.stop(cluster.getMemberIds());
      List<String> emptyIds = cluster.getMemberIds().subList(0, memberCount / 2 + 1);
      emptyIds.forEach(cluster::wipeDisk);
      cluster.getMemberIds().forEach(cluster::start);
      cluster.getMemberIds().forEach(id -> cluster.waitUntilWaitingFor(id, emptyIds));
      cluster.getStore("member-0").forceRejoin(List.of());
      assertState(cluster, expectedValues);
    }
  }

  /** The member that the first format left behind has not stored the new identity yet. */
  @Test
  void completesInterruptedMigration() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> expectedValues = List.of(commitFile(cluster, cluster.startAll()));
      cluster.stop(cluster.getMemberIds());
      for (String id : cluster.getMemberIds()) {
        cluster.convertToFirstFormat(id);
      }
      cluster.dropCalls(
          call -> call.sourceId().equals("member-2") && call.request() instanceof GetStatus);
      cluster.getMemberIds().forEach(cluster::start);
      cluster.waitForLeader(cluster.getOtherIds("member-2"));
      cluster.stop(cluster.getMemberIds());
      cluster.deliverAllCalls();
      assertState(cluster, expectedValues);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, member", "3, member", "3, raft/member", "1, commit", "3, commit"})
  void rebuildsDamagedFile(int memberCount, String name) throws IOException {
    try (TestCluster cluster = new TestCluster(root, memberCount)) {
      List<String> expectedValues = List.of(commitFile(cluster, cluster.startAll()));
      Path file = cluster.getDirectory("member-0").resolve(name);
      for (int mask : List.of(0, 1, 0x80)) {
        cluster.stop("member-0");
        byte[] content = mask == 0 ? new byte[0] : Files.readAllBytes(file);
        if (mask != 0) {
          content[content.length / 3] ^= (byte) mask;
        }
        Files.write(file, content);
        assertState(cluster, expectedValues);
      }
    }
  }

  /** Without the cluster's id, the directory cannot be told from one of an earlier cluster. */
  @Test
  @ExpectedFailure(bug = "X11", message = "holds the state of another cluster")
  void rejoinsAfterBothMemberFilesAreDamaged() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> expectedValues = List.of(commitFile(cluster, cluster.startAll()));
      assertState(cluster, expectedValues);
      String id = "member-0";
      cluster.stop(id);
      for (String name : List.of("member", "raft/member")) {
        Files.write(cluster.getDirectory(id).resolve(name), new byte[0]);
      }
      cluster.start(id);
      ReplicatedStore store = cluster.getStore(id);
      CompletableFuture<KeymineException> failure = store.getFailure();
      waitUntil(id + " has stopped or joined", () -> failure.isDone() || store.isJoined());
      assertThat(failure.getNow(null)).doesNotThrowAnyException();
      assertState(cluster, expectedValues);
    }
  }

  @Test
  void refusesOtherMemberListWithoutMemberFiles() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1);
        TestCluster largerCluster = new TestCluster(root, 3)) {
      String id = cluster.startAll();
      cluster.stop(id);
      cluster.convertToFirstFormat(id);
      Files.delete(cluster.getDirectory(id).resolve("member"));
      assertFailsWith(ErrorCode.CONFLICT, () -> largerCluster.start(id));
    }
  }

  /**
   * Runs one cluster into a higher term than the next one reaches, and backs up its disks {@code
   * ids}. Then starts the next one on empty disks, and returns its values.
   */
  private static List<String> replaceCluster(TestCluster cluster, List<String> ids)
      throws IOException {
    for (int restart = 0; restart < 3; restart++) {
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
    }
    assertState(cluster, List.of(commitFile(cluster, cluster.startAll())));
    cluster.stop(cluster.getMemberIds());
    for (String id : ids) {
      cluster.backUpDisk(id);
    }
    cluster.getMemberIds().forEach(cluster::wipeDisk);
    List<String> values = List.of(commitFile(cluster, cluster.startAll()));
    assertState(cluster, values);
    return values;
  }

  private static String commitFile(TestCluster cluster, String leaderId) {
    cluster
        .getStore(leaderId)
        .getFiles()
        .commitFile(output -> output.write(1), ListState::encodeReference);
    return cluster.getState(leaderId).getValues().getLast();
  }

  private static void waitForRefusal(TestCluster cluster, String id) {
    ReplicatedStore store = cluster.getStore(id);
    CompletableFuture<KeymineException> failure = store.getFailure();
    waitUntil(id + " has stopped or joined", () -> failure.isDone() || store.isJoined());
    assertThat(pollCondition(store::isJoined, TestCluster.ELECTION_PERIOD))
        .as("%s has joined", id)
        .isFalse();
    assertThat(failure.join()).hasMessageContaining("another cluster");
  }

  /** Starts the members that are down. Each must get the values, and the one file among them. */
  private static void assertState(TestCluster cluster, List<String> expectedValues) {
    cluster.startAll();
    cluster.waitForValues(expectedValues);
    for (String id : cluster.getMemberIds()) {
      String fileId = cluster.getState(id).getReferencedFiles().iterator().next().id();
      waitUntil(id + " has the file", () -> listFiles(cluster, id).equals(List.of(fileId)));
    }
  }

  private static List<String> listFiles(TestCluster cluster, String id) {
    return List.of(cluster.getDirectory(id).resolve("files").toFile().list());
  }
}
