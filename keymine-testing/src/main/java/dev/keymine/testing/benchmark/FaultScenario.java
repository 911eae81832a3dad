package dev.keymine.testing.benchmark;

import java.io.IOException;
import java.util.List;

/**
 * The faults of one {@link FaultRun}. Their times are fractions of the job's time without faults.
 */
enum FaultScenario {
  NONE,

  /** A worker without the driver is killed at 40%, for good. */
  LOST,

  /** Two workers are killed at once at 40%, the driver's among them. */
  TWO_LOST,

  /** One worker runs for a quarter of the time, throughout. */
  SLOW,

  /** One worker's link is limited, throughout. */
  SLOW_LINK,

  /** From 30% to 70%, a tenth of the workers are killed and replaced, the driver's first. */
  REPLACED,

  /** From 10% to 60%, every worker gets SIGTERM, and is replaced when it has exited. */
  NOTICE,

  /** Every process is killed at 70%, and restarted. */
  RESTART;

  private static final double SLOW_SPEED = 0.25;

  /** A quarter of what each core of the reference machine has. */
  private static final long SLOW_LINK_BYTES_PER_SECOND = 110_000_000 / 4 / 4;

  void prepareCluster(FaultRun run) throws IOException, InterruptedException {
    if (this == SLOW) {
      run.setSpeed(run.listWorkerIds().getLast(), SLOW_SPEED);
    } else if (this == SLOW_LINK) {
      run.limitLink(run.listWorkerIds().getLast(), SLOW_LINK_BYTES_PER_SECOND);
    }
  }

  void injectFaults(FaultRun run, double baselineSeconds) throws IOException, InterruptedException {
    List<String> workerIds = run.listWorkerIds();
    switch (this) {
      case NONE, SLOW, SLOW_LINK -> {}
      case LOST, TWO_LOST -> {
        run.awaitTime(0.4 * baselineSeconds);
        String driverId = run.awaitDriverId();
        workerIds.remove(driverId);
        run.removeWorker(workerIds.getFirst(), /* withNotice= */ false);
        if (this == TWO_LOST) {
          run.removeWorker(driverId, /* withNotice= */ false);
        }
      }
      case REPLACED -> {
        int count = Math.ceilDiv(workerIds.size(), 10);
        for (int i = 0; i < count; i++) {
          run.awaitTime((0.3 + 0.4 * i / count) * baselineSeconds);
          String workerId = i == 0 ? run.awaitDriverId() : workerIds.getLast();
          workerIds.remove(workerId);
          run.replaceWorker(workerId, /* withNotice= */ false);
        }
      }
      case NOTICE -> {
        for (int i = 0; i < workerIds.size(); i++) {
          run.awaitTime((0.1 + 0.5 * i / workerIds.size()) * baselineSeconds);
          run.replaceWorker(workerIds.get(i), /* withNotice= */ true);
        }
      }
      case RESTART -> {
        run.awaitTime(0.7 * baselineSeconds);
        run.restartNodes();
      }
    }
  }
}
