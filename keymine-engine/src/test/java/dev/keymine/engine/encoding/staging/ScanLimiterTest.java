package dev.keymine.engine.encoding.staging;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.job.JobTag;
import dev.keymine.testsupport.SmallHeap;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanLimiterTest {
  /** A heap of 64 MiB has three scans. */
  @Test
  void dividesTheScansBetweenJobs(@TempDir Path directory) throws Exception {
    assertThat(SmallHeap.runMain(directory, "64m", ScanRunner.class)).endsWith("[3, 1, 1]");
  }

  /** Prints the concurrent scans of three jobs, which start in turn and never end. */
  static final class ScanRunner {
    private ScanRunner() {}

    public static void main(String[] arguments) {
      ScanLimiter limiter = new ScanLimiter();
      System.out.println(Stream.of("a", "b", "c").map(id -> startScans(limiter, id)).toList());
    }

    private static int startScans(ScanLimiter limiter, String jobId) {
      JobTag tag = new JobTag(jobId, 1, "user", JobOptions.Priority.NORMAL);
      AtomicInteger scanCount = new AtomicInteger();
      Runnable scan =
          () ->
              limiter.runScan(
                  tag,
                  () -> {
                    scanCount.incrementAndGet();
                    return new CompletableFuture<Boolean>().join();
                  });
      for (int index = 0; index < 5; index++) {
        Thread thread = Thread.ofPlatform().daemon().start(scan);
        waitUntil("the scan runs or waits", () -> thread.getState() == Thread.State.WAITING);
      }
      return scanCount.get();
    }
  }
}
