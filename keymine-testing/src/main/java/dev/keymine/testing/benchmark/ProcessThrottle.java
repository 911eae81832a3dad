package dev.keymine.testing.benchmark;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.testing.history.fault.Commands;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/** Slows a process by pinning it to one core, or by stopping it for a part of every 100 ms. */
final class ProcessThrottle {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_PIN_ATTEMPT_COUNT = 5;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private ProcessThrottle() {}

  static void pinProcess(ProcessHandle process, int coreIndex)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        Commands.runCommand(
            "taskset", "-a", "-c", "-p", Integer.toString(coreIndex), Long.toString(process.pid()));
        return;
      } catch (IOException e) {
        // taskset stops at a thread that has exited since it was listed.
        if (attemptCount == MAX_PIN_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Lets {@code process} run for the fraction {@code speed} of the time, until it exits. */
  static void throttleProcess(ProcessHandle process, double speed) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          while (speed < 1 && process.isAlive()) {
            sendSignal(process, SIGSTOP);
            Futures.sleep(Duration.ofNanos((long) (PERIOD_NANOS * (1 - speed))));
            sendSignal(process, SIGCONT);
            Futures.sleep(Duration.ofNanos((long) (PERIOD_NANOS * speed)));
          }
        });
  }

  private static void sendSignal(ProcessHandle process, int signal) {
    try {
      var _ = (int) KILL.invokeExact(Math.toIntExact(process.pid()), signal);
    } catch (Throwable e) {
      throw KeymineException.from(e);
    }
  }
}
