package dev.keymine.testing;

import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.testing.FaultyNetwork.Interceptor;
import dev.keymine.testing.FaultyNetwork.Message;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Passes one message between a worker and its peers to a fault, and delivers all others. */
final class FaultTrigger implements Interceptor {
  private final FaultyCluster cluster;
  private final FaultSite point;
  private final String workerId;
  private final Interceptor fault;
  private final Interceptor delivery;
  private final AtomicInteger remainingCount;
  private volatile @Nullable StreamPlan lastStream;

  private FaultTrigger(
      FaultyCluster cluster, FaultSite point, String workerId, int skipCount, Interceptor fault) {
    this.cluster = cluster;
    this.point = point;
    this.workerId = workerId;
    this.fault = fault;
    delivery = point.createDelivery(cluster);
    remainingCount = new AtomicInteger(skipCount + 1);
  }

  /**
   * Injects {@code fault} when {@code workerId} has passed {@code point} {@code skipCount} times.
   */
  static FaultTrigger installTrigger(
      FaultyCluster cluster, FaultSite point, String workerId, int skipCount, Interceptor fault) {
    FaultTrigger trigger = new FaultTrigger(cluster, point, workerId, skipCount, fault);
    cluster.network.setInterceptor(trigger);
    return trigger;
  }

  boolean hasFired() {
    return remainingCount.get() <= 0;
  }

  /** Returns whether the fault has fired, and keeps it from firing later. */
  boolean disarmTrigger() {
    return remainingCount.getAndSet(0) <= 0;
  }

  @Override
  public Object interceptMessage(Message message) {
    String phase = cluster.getPhase();
    boolean isRuleCount = !phase.equals("check") && FaultPoint.countsRule(message.request());
    if (!isRuleCount && message.request() instanceof PackRows send) {
      lastStream = send.streams().getFirst();
    }
    boolean matches =
        point.prepareMessage(cluster, message.request())
            && message.isRemote()
            && message.involvesNode(workerId)
            && point.matches(
                message.request(),
                isRuleCount ? "rules" : FaultPoint.describeStage(phase, lastStream));
    return matches && remainingCount.decrementAndGet() == 0
        ? fault.interceptMessage(message)
        : delivery.interceptMessage(message);
  }
}
