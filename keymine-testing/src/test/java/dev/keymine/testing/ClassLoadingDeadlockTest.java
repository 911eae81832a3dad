package dev.keymine.testing;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.Main;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM of the command survives when all carriers of its virtual threads wait for one class. */
class ClassLoadingDeadlockTest {
  private static final int CARRIER_COUNT = 2;

  /** The queued ones take the first carriers that are added. */
  private static final int WAITER_COUNT = 3 * CARRIER_COUNT;

  /** These fill every queue of the scheduler, which starts a carrier only for a short queue. */
  private static final int SUBMITTER_COUNT = 500;

  @Test
  void loadsAClassThatNeedsAMonitorWhoseNextOwnerHasNoCarrier(@TempDir Path directory)
      throws IOException, InterruptedException {
    String output =
        SmallHeap.runMain(
            directory,
            List.of("-Xmx128m", "-Djdk.virtualThreadScheduler.parallelism=" + CARRIER_COUNT),
            Deadlock.class);

    assertThat(output.lines())
        .endsWith("users=" + (WAITER_COUNT + 1) + " carriers=" + CARRIER_COUNT);
  }

  /** {@link #MONITOR} stands for that of the JDK's cleaner, which reading a class file needs. */
  static final class Deadlock {
    private static final Object MONITOR = new Object();
    private static final AtomicInteger USER_COUNT = new AtomicInteger();

    private Deadlock() {}

    public static void main(String[] arguments) throws InterruptedException {
      Main.main(new String[] {"--version"});
      VirtualThreadSchedulerMXBean scheduler =
          ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
      Thread nextOwner = Thread.ofVirtual().unstarted(Deadlock::enterMonitor);
      Thread loader = Thread.ofPlatform().daemon().unstarted(Deadlock::useClass);
      synchronized (MONITOR) {
        for (Thread thread : List.of(nextOwner, loader)) {
          thread.start();
          waitUntil(() -> thread.getState() == Thread.State.BLOCKED);
        }
        for (int i = 0; i < WAITER_COUNT; i++) {
          var _ = Thread.startVirtualThread(Deadlock::useClass);
        }
        waitUntil(() -> scheduler.getMountedVirtualThreadCount() >= CARRIER_COUNT);
        for (int i = 0; i < SUBMITTER_COUNT; i++) {
          Thread.ofPlatform().start(() -> Thread.startVirtualThread(() -> {})).join();
        }
      }
      if (loader.join(Duration.ofMinutes(1))) {
        waitUntil(
            () -> USER_COUNT.get() > WAITER_COUNT && scheduler.getParallelism() == CARRIER_COUNT);
      }
      System.out.println("users=" + USER_COUNT + " carriers=" + scheduler.getParallelism());
    }

    private static int enterMonitor() {
      synchronized (MONITOR) {
        return 1;
      }
    }

    private static void useClass() {
      USER_COUNT.addAndGet(LateClass.INCREMENT);
    }
  }

  private static final class LateClass {
    static final int INCREMENT = Deadlock.enterMonitor();
  }
}
