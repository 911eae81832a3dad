package dev.keymine.testing;

import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import java.time.Duration;
import java.util.SplittableRandom;

/** The requests at which a {@link FaultCase} injects its fault, and a job that sends them. */
interface FaultSite {
  /** {@code stage} is as {@link FaultPoint#describeStage} returns it, or {@code rules}. */
  boolean matches(Request<?> request, String stage);

  /** Returns how many matching requests pass before the fault. */
  int drawSkipCount(SplittableRandom random);

  JobOutcome runJob(FaultyCluster cluster, Snapshot snapshot);

  /** Runs before each message is delivered, and returns whether the fault may occur at it. */
  default boolean prepareMessage(FaultyCluster cluster, Request<?> request) {
    return true;
  }

  /** Returns what delivers the messages of {@code cluster} that get no fault. */
  default FaultyNetwork.Interceptor createDelivery(FaultyCluster cluster) {
    return cluster.network::deliverMessage;
  }

  default Routing getRouting() {
    return Routing.DIRECT;
  }

  default Duration getCopyDelay() {
    return EngineConfig.DEFAULT_COPY_DELAY;
  }

  /** Returns the job's table, in which the same row breaks the same items. */
  default RandomTable adaptTable(RandomTable nearMissTable) {
    return nearMissTable;
  }
}
