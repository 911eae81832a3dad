package dev.keymine.raft;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileReference;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes continuously during a seeded sequence of faults. The system property sets its length. */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultTest {
  private static final int ROUND_COUNT = Integer.getInteger("keymine.raft.rounds", 6);

  @TempDir Path root;

  /**
   * By member. The writer's thread outlives a stopped store, and still deletes its temporary file.
   */
  private final Map<String, Object> diskLocks = new ConcurrentHashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsEveryAcknowledgedCommandAndFile(int memberCount) throws IOException {
    Random random = new Random(memberCount);
    Queue<String> acknowledgedValues = new ConcurrentLinkedQueue<>();
    AtomicBoolean stopped = new AtomicBoolean();
    try (TestCluster cluster = new TestCluster(root, memberCount)) {
      cluster.setSnapshotEntryCount(64);
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
      for (String id : cluster.getMemberIds()) {
        cluster.backUpDisk(id);
      }
      cluster.startAll();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> writeUntilStopped(cluster, acknowledgedValues, stopped),
              Thread::startVirtualThread);
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          injectFaults(cluster, random, acknowledgedValues);
        }
      } finally {
        stopped.set(true);
      }
      Futures.await(writer);
      String leaderId = cluster.startAll();
      cluster.submit(leaderId, "last");
      List<String> values = cluster.getState(leaderId).getValues();
      Set<String> acknowledgedSet = Set.copyOf(acknowledgedValues);
      assertThat(values.stream().filter(acknowledgedSet::contains).toList())
          .isEqualTo(List.copyOf(acknowledgedValues));
      cluster.waitForValues(values);
      for (FileReference file : cluster.getState(leaderId).getReferencedFiles()) {
        assertThat(cluster.getStore(leaderId).getFiles().getVerifiedPath(file))
            .hasContent("content");
      }
    }
  }

  /** Isolates a member, restarts some or all members, and loses the disks of a minority. */
  private void injectFaults(TestCluster cluster, Random random, Queue<String> acknowledgedValues)
      throws IOException {
    List<String> ids = new ArrayList<>(cluster.getMemberIds());
    Collections.shuffle(ids, random);
    cluster.dropCalls(call -> call.involvesMember(ids.getLast()));
    int expectedCount = acknowledgedValues.size() + 1 + random.nextInt(60);
    waitUntil("writes are acknowledged", () -> acknowledgedValues.size() >= expectedCount);
    List<String> restartedIds = ids.subList(0, 1 + random.nextInt(ids.size()));
    cluster.stop(restartedIds);
    for (int i = 0; i < restartedIds.size(); i++) {
      String id = restartedIds.get(i);
      synchronized (getDiskLock(id)) {
        if (i >= ids.size() / 2) {
          cluster.backUpDisk(id);
        } else if (random.nextBoolean()) {
          cluster.wipeDisk(id);
        } else {
          cluster.restoreDisk(id);
        }
      }
    }
    restartedIds.forEach(cluster::start);
    Futures.sleep(Duration.ofMillis(random.nextInt(800)));
    cluster.deliverAllCalls();
    cluster.startAll();
  }

  private Object getDiskLock(String memberId) {
    return diskLocks.computeIfAbsent(memberId, _ -> new Object());
  }

  private void writeUntilStopped(
      TestCluster cluster, Queue<String> acknowledgedValues, AtomicBoolean stopped) {
    for (int index = 0; !stopped.get(); index++) {
      String leaderId = cluster.findLeader(cluster.getMemberIds()).orElse(null);
      if (leaderId == null) {
        Futures.sleep(Duration.ofMillis(5));
        continue;
      }
      synchronized (getDiskLock(leaderId)) {
        ReplicatedStore leader = cluster.findStore(leaderId).orElse(null);
        if (leader != null) {
          writeValue(leader, index, acknowledgedValues);
        }
      }
    }
  }

  private static void writeValue(
      ReplicatedStore leader, int index, Queue<String> acknowledgedValues) {
    AtomicReference<byte[]> command =
        new AtomicReference<>(ListState.encode(index + " ".repeat(20_000)));
    try {
      if (index % 50 == 0) {
        leader
            .getFiles()
            .commitFile(
                output -> output.write(ListState.encode("content")),
                file -> command.updateAndGet(_ -> ListState.encodeReference(file)));
      } else {
        leader.submit(command.get());
      }
      acknowledgedValues.add(new String(command.get(), StandardCharsets.UTF_8).stripTrailing());
    } catch (KeymineException _) {
      // The outcome is unknown, and either one is correct.
    }
  }
}
