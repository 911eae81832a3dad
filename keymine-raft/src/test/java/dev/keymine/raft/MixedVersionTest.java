package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.raft.model.RejoinWait;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MixedVersionTest {
  private static final String OTHER_VERSION = "9.9.9+0123456789abcdef";

  @TempDir Path root;

  @Test
  void refusesMemberOfAnotherVersion() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      String id = cluster.getOtherIds(leaderId).getFirst();
      cluster.stop(id);
      cluster.setVersion(id, OTHER_VERSION);
      cluster.start(id);
      cluster.submit(leaderId, "x");
      waitUntil(
          id + " names both versions",
          () ->
              cluster.getStore(id).findRejoinWait() instanceof RejoinWait wait
                  && wait.reason().contains(Version.CURRENT + ", not " + OTHER_VERSION));
      assertThat(cluster.getState(id).getValues()).isEmpty();

      cluster.stop(id);
      cluster.setVersion(id, Version.CURRENT);
      cluster.startAll();
      cluster.waitForValues(List.of("x"));
    }
  }

  @Test
  void runningMemberAcknowledgesNothingToLeaderOfAnotherVersion() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String oldId = cluster.startAll();
      List<String> upgradedIds = cluster.getOtherIds(oldId);
      cluster.stop(upgradedIds);
      upgradedIds.forEach(id -> cluster.setVersion(id, OTHER_VERSION));
      upgradedIds.forEach(cluster::start);
      cluster.getStore(upgradedIds.getFirst()).forceRejoin(List.of(oldId));
      String leaderId = cluster.waitForLeader(upgradedIds);
      cluster.submit(leaderId, "x");
      cluster.stop(upgradedIds.stream().filter(id -> !id.equals(leaderId)).toList());
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.submit(leaderId, "y"));
      assertThat(cluster.getState(oldId).getValues()).isEmpty();
    }
  }

  @Test
  void stopsAtUnreadableCommandAndAppliesItAfterRestart() {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotEntryCount(8);
      String leaderId = cluster.startAll();
      String id = cluster.getOtherIds(leaderId).getFirst();
      cluster.getState(id).setUnreadableCommand("1");
      List<String> values = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
      values.forEach(value -> cluster.submit(leaderId, value));

      CompletableFuture<KeymineException> failure = cluster.getStore(id).getFailure();
      waitUntil(id + " stops", failure::isDone);
      assertThat(failure.join()).hasMessageContaining("cannot read the committed command");
      assertThat(cluster.getState(id).getValues()).containsExactly("0");
      cluster.stop(id);
      cluster.startAll();
      cluster.waitForValues(values);
    }
  }
}
