package dev.keymine.testing.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.encoding.protocol.EncodingProtocol;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.search.fingerprint.protocol.CheckFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.SortFingerprints;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.RefiningProfiler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which workers receive rows and dictionary values in a job on a small table. */
class SmallJobTest {
  /** Too large for one gatherer, which takes 8 MiB of codes for each thread. */
  private AnalystTable table = AnalystTable.create("table", 1, 640_000, 14);

  @TempDir Path directory;

  private final Set<String> reducerIds = ConcurrentHashMap.newKeySet();
  private final Set<String> ownerIds = ConcurrentHashMap.newKeySet();
  private final Set<Boolean> heldDuringEncoding = ConcurrentHashMap.newKeySet();
  private final Queue<String> senderIds = new ConcurrentLinkedQueue<>();
  private volatile boolean held;

  /** A worker that is not live until the job is held. */
  private volatile String absentId = "";

  @Test
  void usesAtMostEightReducersOfThirtyTwoWorkers() {
    runJob(32, "");
    assertThat(reducerIds).hasSizeBetween(2, 8);
  }

  @Test
  void usesOnlyTheDriversWorkerIfThatCanGatherTheTable() {
    table = AnalystTable.create("table", 1, 200_000, 14);

    runJob(32, "");

    assertThat(reducerIds).containsExactly("worker-0");
  }

  @Test
  void aTinyTableIsSentOnceAndHasAtMostEightDictionaryOwners() {
    table = AnalystTable.create("table", 1, 40_000, 14);

    runJob(32, "");

    assertThat(senderIds)
        .filteredOn(id -> !id.equals("worker-0"))
        .hasSize(31)
        .doesNotHaveDuplicates();
    assertThat(ownerIds).hasSizeBetween(2, 8);
  }

  @Test
  void aDrainingWorkerOnlyServesItsShard() {
    runJob(3, "worker-1");
    assertThat(reducerIds).containsExactlyInAnyOrder("worker-0", "worker-2");
    assertThat(ownerIds).containsExactlyInAnyOrder("worker-0", "worker-2");
  }

  @Test
  void aHoldEndsWhenTheWorkerReturnsAndNotOnlyAfterTheEncoding() {
    table = AnalystTable.create("table", 1, 200_000, 14);
    absentId = "worker-1";
    runJob(3, "");
    assertThat(heldDuringEncoding).containsExactly(false);
  }

  private void runJob(int workerCount, String drainingId) {
    List<EngineConfig> configs = new ArrayList<>();
    for (int i = 0; i < workerCount; i++) {
      table.writeShard(directory, i, workerCount);
      configs.add(
          new EngineConfig(
              "worker-" + i,
              1,
              64 << 20,
              directory.resolve("cache-" + i),
              Long.MAX_VALUE,
              false,
              Long.SIZE));
    }
    try (LocalEngine engine =
        new LocalEngine(
            configs,
            0,
            DirectoryDataRoot.createConfined(directory),
            (_, network) -> recordTargets(network))) {
      Snapshot snapshot =
          engine.createSnapshot("table", List.of(table.getPattern()), InputOptions.DEFAULT);
      List<WorkerCapacity> workers =
          engine.getWorkers().stream()
              .map(WorkerEngine::getCapacity)
              .map(worker -> worker.withDraining(worker.workerId().equals(drainingId)))
              .toList();
      JobOutcome outcome =
          DiscoveryJob.runJob(
              engine.getWorkers().getFirst().getContext(),
              new JobSpecification(
                  new JobTag("job", 1, "ana", JobOptions.Priority.NORMAL),
                  snapshot,
                  JobOptions.DEFAULT,
                  0,
                  64 << 20),
              new JobListener() {
                @Override
                public List<WorkerCapacity> listLiveWorkers() {
                  return workers.stream()
                      .filter(worker -> !worker.workerId().equals(absentId))
                      .toList();
                }

                @Override
                public void reportProgress(JobProgress progress) {
                  held = !progress.unreachableShards().isEmpty();
                  if (held) {
                    absentId = "";
                  }
                }
              });
      ItemCounts counts = ItemCounter.countItems(outcome.result());
      assertThat(counts.keyCount() + counts.dependencyCount())
          .isEqualTo(RefiningProfiler.profileTable(table.computeValueNumbers()).size());
    }
  }

  private Transport recordTargets(Transport network) {
    return new Transport() {
      @Override
      public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
        if (request instanceof PackRows
            || request instanceof SortFingerprints
            || request instanceof GatherSplits.ReadSplits) {
          senderIds.add(nodeId);
        } else if (request instanceof LoadTask || request instanceof CheckFingerprints) {
          reducerIds.add(nodeId);
        } else if (request instanceof EncodingProtocol.AddValues
            || request instanceof EncodingProtocol.AddTemplates) {
          ownerIds.add(nodeId);
          heldDuringEncoding.add(held);
        }
        return network.send(nodeId, request);
      }
    };
  }
}
