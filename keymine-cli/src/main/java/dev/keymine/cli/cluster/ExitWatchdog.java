package dev.keymine.cli.cluster;

import dev.keymine.cli.process.ExitStatus;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Halts the process of a node that has failed, unless it exits by itself. An orderly exit needs
 * heap, and waits for threads that the failure may have ended. So everything that the halt needs is
 * allocated in advance, and its thread waits on a monitor, which takes no heap.
 */
final class ExitWatchdog {
  private static final long EXIT_TIMEOUT_MILLIS = 10_000;

  private final Runtime runtime = Runtime.getRuntime();
  private final PrintStream standardError = System.err;
  private final byte[] message =
      ("keymine: the node failed and did not exit within " + EXIT_TIMEOUT_MILLIS + " ms; halting\n")
          .getBytes(StandardCharsets.UTF_8);

  private boolean hasFailed;

  private ExitWatchdog() {}

  static ExitWatchdog start() {
    ExitWatchdog watchdog = new ExitWatchdog();
    Thread.ofPlatform().name("exit-watchdog").daemon().start(watchdog::haltAfterTimeout);
    return watchdog;
  }

  /** Starts the exit timeout. */
  synchronized void reportFailure() {
    hasFailed = true;
    notifyAll();
  }

  private synchronized void haltAfterTimeout() {
    try {
      while (!hasFailed) {
        wait();
      }
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < EXIT_TIMEOUT_MILLIS * 1_000_000) {
        wait(EXIT_TIMEOUT_MILLIS / 10);
      }
    } catch (InterruptedException _) {
      return;
    }
    try {
      standardError.write(message, 0, message.length);
    } finally {
      runtime.halt(ExitStatus.FAILURE);
    }
  }
}
