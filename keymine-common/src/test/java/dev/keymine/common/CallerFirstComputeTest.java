package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CallerFirstComputeTest {
  @AutoClose private final ComputePool pool = new ComputePool(2);
  private final Compute compute = new CallerFirstCompute(pool.getShare("test", 1, false));

  @Test
  void runsLateTasksInThePoolAndAwaitsThem() {
    Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    Runnable recordThread = () -> threads.add(Thread.currentThread());
    Compute.TaskGroup group = compute.createGroup();
    group.submit(() -> {
      Futures.sleep(Duration.ofMillis(5));
      group.fork(recordThread);
      group.submit(recordThread);
    });
    group.submit(recordThread);

    group.await();

    assertThat(threads).hasSize(3).doesNotContain(Thread.currentThread());
  }

  @Test
  void throwsIfATaskMayHaveStoppedAtAnInterrupt() {
    Thread caller = Thread.currentThread();

    assertThatThrownBy(() -> compute.runAll(1, _ -> caller.interrupt()))
        .isInstanceOf(KeymineException.class);

    assertThat(Thread.interrupted()).isTrue();
  }
}
