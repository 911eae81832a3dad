package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ComputePoolTest {
  private static final int TASK_COUNT = 500;
  private static final Duration TASK_DURATION = Duration.ofMillis(2);

  private final ComputePool pool = new ComputePool(1);
  private volatile boolean allQueued;
  private final CompletableFuture<Map<String, Long>> nanosAtFirstEnd = new CompletableFuture<>();

  private final Map<String, Long> nanosByAccount = new ConcurrentHashMap<>();

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void aGuaranteedAccountGetsFiveSixthsBesideFiftyOthers() {
    for (int i = 0; i < 50; i++) {
      queueTasks("analyst-" + i, 4, /* guaranteed= */ false);
    }
    queueTasks("nightly", 32, /* guaranteed= */ true);
    assertThat(measureShare("nightly")).isBetween(0.75, 0.9);
  }

  @Test
  void aShortJobPrecedesAGuaranteedAccountThatHasEarnedItsCredit() {
    Compute nightly = pool.getShare("nightly", 32, /* guaranteed= */ true);
    Compute.TaskGroup nightlyTasks = nightly.createGroup();
    Queue<String> order = new ConcurrentLinkedQueue<>();
    nightlyTasks.submit(() -> Futures.sleep(Duration.ofSeconds(2)));
    nightlyTasks.submit(() -> {
      Compute.TaskGroup analystTasks =
          pool.getShare("analyst", 4, /* guaranteed= */ false).createGroup();
      for (int i = 0; i < 20; i++) {
        nightlyTasks.submit(() -> order.add("nightly"));
        analystTasks.submit(() -> {
          Futures.sleep(Duration.ofMillis(1));
          order.add("analyst");
        });
      }
    });
    nightlyTasks.await();
    // An overflow thread may reorder the two at the boundary, if the machine delays a task.
    assertThat(order.stream().limit(10)).filteredOn("analyst"::equals).hasSizeGreaterThan(5);
  }

  @Test
  void anAccountWithFiveHundredGroupsGetsNoMoreThanOneWithOne() {
    for (int i = 0; i < 500; i++) {
      queueTasks("ben", 4, /* guaranteed= */ false);
    }
    queueTasks("ana", 4, /* guaranteed= */ false);
    assertThat(measureShare("ana")).isBetween(0.4, 0.6);
  }

  @Test
  void aTaskThatOverrunsItsTimeSliceDoesNotBlockAnotherAccount() {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> otherRan = new CompletableFuture<>();
    pool.getShare("ben", 4, /* guaranteed= */ false)
        .createGroup()
        .submit(() -> {
          started.complete(true);
          otherRan.join();
        });
    started.join();
    pool.getShare("ana", 4, /* guaranteed= */ false)
        .createGroup()
        .submit(() -> otherRan.complete(true));
    assertThat(otherRan).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void weightsApplyToAccountsThatSubmitOneTaskAtATime() {
    queueTasks("ana", 32, /* guaranteed= */ false);
    for (int i = 0; i < 8; i++) {
      startSequentialTasks("other-" + i, 1);
    }
    assertThat(measureShare("ana")).isBetween(0.7, 0.95);
  }

  @Test
  void overflowThreadsLeaveAGuaranteedAccountItsShare() {
    Compute nightly = pool.getShare("nightly", 32, /* guaranteed= */ true);
    nightly
        .createGroup()
        .submit(() -> {
          queueTasks("analyst", 4, /* guaranteed= */ false);
          runMeasuredTask("nightly", Duration.ofMillis(500));
          nanosAtFirstEnd.complete(Map.copyOf(nanosByAccount));
        });
    assertThat(measureShare("nightly")).isGreaterThan(0.75);
  }

  /** Returns the account's share of the time until the first group ended. */
  private double measureShare(String accountName) {
    allQueued = true;
    Map<String, Long> nanos = nanosAtFirstEnd.join();
    return (double) nanos.get(accountName)
        / nanos.values().stream().mapToLong(Long::longValue).sum();
  }

  private void queueTasks(String accountName, int weight, boolean guaranteed) {
    Compute.TaskGroup group = pool.getShare(accountName, weight, guaranteed).createGroup();
    for (int i = 0; i < TASK_COUNT; i++) {
      group.submit(() -> runMeasuredTask(accountName, TASK_DURATION));
    }
    group.submit(() -> nanosAtFirstEnd.complete(Map.copyOf(nanosByAccount)));
  }

  private void startSequentialTasks(String accountName, int weight) {
    Compute compute = pool.getShare(accountName, weight, /* guaranteed= */ false);
    Thread.startVirtualThread(() -> {
      while (!nanosAtFirstEnd.isDone()) {
        compute.runAll(1, _ -> runMeasuredTask(accountName, TASK_DURATION));
      }
    });
  }

  private void runMeasuredTask(String accountName, Duration duration) {
    if (!nanosAtFirstEnd.isDone()) {
      long startNanos = System.nanoTime();
      Futures.sleep(duration);
      nanosByAccount.merge(accountName, allQueued ? System.nanoTime() - startNanos : 0, Long::sum);
    }
  }
}
