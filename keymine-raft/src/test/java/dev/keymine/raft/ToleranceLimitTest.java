package dev.keymine.raft;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults after which the running members cannot tell whether a commit is missing. */
@Execution(ExecutionMode.CONCURRENT)
class ToleranceLimitTest {
  @TempDir Path root;

  /** No worker runs, so no watermark shows the loss. */
  @Test
  @ExpectedFailure(bug = "K18", message = "the acknowledged values")
  void keepsCommitWhenBothOfItsDisksAreOld() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      for (String id : commitOnBareMajority(cluster)) {
        cluster.restoreDisk(id);
      }
      assertThat(cluster.getState(cluster.startAll()).getValues())
          .as("the acknowledged values")
          .contains("x");
    }
  }

  @Test
  @ExpectedFailure(bug = "K19", message = "the acknowledged values")
  void keepsCommitWhenItsLastDiskIsExcluded() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> holderIds = commitOnBareMajority(cluster);
      cluster.restoreDisk(holderIds.getFirst());
      List<String> ids = cluster.getOtherIds(holderIds.getLast());
      ids.forEach(cluster::start);
      cluster.getStore(ids.getFirst()).forceRejoin(List.of(holderIds.getLast()));
      assertThat(cluster.getState(cluster.waitForLeader(ids)).getValues())
          .as("the acknowledged values")
          .contains("x");
    }
  }

  @Test
  @ExpectedFailure(bug = "K26", message = "the running majority has a leader")
  void electsLeaderWhileOneOfThreeIsDownAndAnotherRestarts() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> ids = commitOnBareMajority(cluster);
      ids.forEach(cluster::start);
      assertThat(
              pollCondition(() -> cluster.findLeader(ids).isPresent(), TestCluster.ELECTION_PERIOD))
          .as("the running majority has a leader")
          .isTrue();
    }
  }

  @Test
  @ExpectedFailure(bug = "X21", message = "the four running members have a leader")
  void electsLeaderWhileOneOfFiveIsDownAndTwoHaveRestarted() {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      List<String> followerIds = cluster.getOtherIds(cluster.startAll());
      cluster.stop(followerIds.subList(0, 3));
      Conditions.waitUntil(() -> cluster.findLeader(cluster.getMemberIds()).isEmpty());
      followerIds.subList(0, 2).forEach(cluster::start);
      List<String> runningIds = cluster.getOtherIds(followerIds.get(2));

      assertThat(
              pollCondition(
                  () -> cluster.findLeader(runningIds).isPresent(), TestCluster.ELECTION_PERIOD))
          .as("the four running members have a leader")
          .isTrue();
    }
  }

  /** Backs up two disks, commits "x" on them alone, stops all members, and returns the two ids. */
  private static List<String> commitOnBareMajority(TestCluster cluster) throws IOException {
    cluster.startAll();
    cluster.stop(cluster.getMemberIds());
    for (String id : cluster.getMemberIds()) {
      cluster.backUpDisk(id);
    }
    String leaderId = cluster.startAll();
    String laggingId = cluster.getOtherIds(leaderId).getLast();
    cluster.stop(laggingId);
    cluster.submit(leaderId, "x");
    cluster.stop(cluster.getOtherIds(laggingId));
    return cluster.getOtherIds(laggingId);
  }
}
