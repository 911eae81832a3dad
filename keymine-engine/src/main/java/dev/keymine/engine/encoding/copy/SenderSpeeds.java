package dev.keymine.engine.encoding.copy;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How fast each worker has recently sent its rows, relative to the median one. Scans show a slow
 * processor or disk, and the reducers' pulls also a slow link. Thread-safe.
 */
public final class SenderSpeeds {
  /** The times of a shorter step are mostly noise. */
  private static final double MIN_STEP_NANOS = 0.5e9;

  /** The pulls of all stages in this long count as one step. */
  private static final double PULL_STEP_NANOS = 2e9;

  /** The duration of later steps that halves the weight of a measurement. */
  private static final double HALF_LIFE_NANOS = 30e9;

  /**
   * A worker is compared with the one that only this fraction of all is slower than. If many are
   * slow, they are busy with their tasks, and moving their rows only costs new row copies.
   */
  private static final int MAX_SLOW_DIVISOR = 5;

  /** Healthy workers differ this much from that one in a scan. */
  private static final double MIN_HEALTHY_SCAN_SPEED = 0.6;

  /** A pull also waits for the holder's other work. */
  private static final double MIN_HEALTHY_PULL_SPEED = 0.3;

  /** {@code size} counts the rows of a scan, or the bytes of a pull. */
  public record Measurement(String workerId, long size, long elapsedNanos) {
    public Measurement addMeasurement(Measurement other) {
      return new Measurement(workerId, size + other.size, elapsedNanos + other.elapsedNanos);
    }
  }

  private record Times(double expectedNanos, double actualNanos) {
    double getSpeed() {
      return expectedNanos / actualNanos;
    }
  }

  private record PullSum(int count, double bytes, double nanos) {
    PullSum addSum(PullSum other) {
      return new PullSum(count + other.count, bytes + other.bytes, nanos + other.nanos);
    }
  }

  /** A moving average of one kind of step. Long steps count most. */
  private static final class History {
    private final double minHealthyRatio;
    private final Map<String, Times> timesByWorker = new ConcurrentHashMap<>();
    private volatile double minHealthySpeed;

    History(double minHealthyRatio) {
      this.minHealthyRatio = minHealthyRatio;
    }

    synchronized void addStep(Map<String, Times> step, double stepNanos) {
      double weight = Math.pow(0.5, stepNanos / HALF_LIFE_NANOS);
      // A worker that has lost all its rows gradually gets some again, which shows whether it has
      // recovered.
      timesByWorker.replaceAll((workerId, times) ->
          new Times(
              (step.containsKey(workerId) ? weight : 1) * times.expectedNanos,
              weight * times.actualNanos + 1));
      step.forEach((workerId, latest) ->
          timesByWorker.merge(
              workerId,
              latest,
              (a, b) ->
                  new Times(a.expectedNanos + b.expectedNanos, a.actualNanos + b.actualNanos)));
      double[] speeds =
          timesByWorker.values().stream().mapToDouble(Times::getSpeed).sorted().toArray();
      int index = Math.min(speeds.length - 1, Math.max(1, speeds.length / MAX_SLOW_DIVISOR));
      minHealthySpeed = minHealthyRatio * Math.min(1, speeds[index]);
    }

    double getSpeed(String workerId) {
      Times times = timesByWorker.get(workerId);
      double speed = times == null ? 1 : times.getSpeed();
      return speed >= minHealthySpeed ? 1 : speed;
    }
  }

  private final History scans = new History(MIN_HEALTHY_SCAN_SPEED);
  private final History pulls = new History(MIN_HEALTHY_PULL_SPEED);

  @GuardedBy("this")
  private final Map<String, PullSum> pullSumsByHolder = new HashMap<>();

  @GuardedBy("this")
  private long pullStepStartNanos;

  /** Records the senders of one scan, whatever resource limits them. */
  public void recordScan(Collection<Measurement> senders) {
    long stepNanos = senders.stream().mapToLong(Measurement::elapsedNanos).max().orElse(0);
    if (stepNanos < MIN_STEP_NANOS) {
      return;
    }
    double nanosPerRow = computeMedian(senders, each -> each.elapsedNanos / (each.size + 1.0));
    Map<String, Times> step = new HashMap<>();
    for (Measurement sender : senders) {
      step.put(
          sender.workerId, new Times((sender.size + 1) * nanosPerRow, sender.elapsedNanos + 1.0));
    }
    scans.addStep(step, (double) stepNanos);
  }

  /** Records the slices of one task, whose last one has arrived at {@code nowNanos}. */
  public synchronized void recordPulls(Collection<Measurement> slices, long nowNanos) {
    pullStepStartNanos = pullSumsByHolder.isEmpty() ? nowNanos : pullStepStartNanos;
    for (Measurement slice : slices) {
      pullSumsByHolder.merge(
          slice.workerId,
          new PullSum(1, slice.size + 1.0, slice.elapsedNanos + 1.0),
          PullSum::addSum);
    }
    if (nowNanos - pullStepStartNanos >= PULL_STEP_NANOS
        && pullSumsByHolder.values().stream().anyMatch(sum -> sum.nanos >= MIN_STEP_NANOS)) {
      pulls.addStep(comparePulls(), (double) (nowNanos - pullStepStartNanos));
      pullSumsByHolder.clear();
    }
  }

  /** Returns 1 for a healthy or unmeasured worker, and less for a slow one. */
  public double getSpeed(String workerId) {
    return Math.min(scans.getSpeed(workerId), pulls.getSpeed(workerId));
  }

  public Set<String> listSlowIds() {
    return Stream.of(scans, pulls)
        .flatMap(history -> history.timesByWorker.keySet().stream())
        .filter(workerId -> getSpeed(workerId) < 1)
        .collect(Collectors.toSet());
  }

  /** Returns whether the reducers wait for the slices of {@code holderId}. */
  private boolean delaysPulls(String holderId) {
    return pulls.getSpeed(holderId) < 1;
  }

  /**
   * A small slice takes about as long as the median one, so a new worker is not slow for having few
   * rows. A slow worker must be on time for its size, or it would get its rows back at once.
   */
  @GuardedBy("this")
  private Map<String, Times> comparePulls() {
    double medianNanos = computeMedian(pullSumsByHolder.values(), sum -> sum.nanos / sum.count);
    double medianBytes = computeMedian(pullSumsByHolder.values(), sum -> sum.bytes / sum.count);
    Map<String, Times> step = new HashMap<>();
    pullSumsByHolder.forEach((holderId, sum) -> {
      double sliceCount = Math.max(sum.bytes / medianBytes, delaysPulls(holderId) ? 0 : sum.count);
      step.put(holderId, new Times(sliceCount * medianNanos, sum.nanos));
    });
    return step;
  }

  private static <T> double computeMedian(Collection<T> values, ToDoubleFunction<T> measure) {
    return values.stream().mapToDouble(measure).sorted().toArray()[(values.size() - 1) / 2];
  }
}
