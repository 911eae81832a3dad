package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoints on the disks of the two workers that do not drive the job. */
@Timeout(120)
class CheckpointStorageTest {
  private static final List<String> HOLDER_IDS = List.of(getWorkerId(1), getWorkerId(2));
  private static final SearchConfig CONFIG =
      NearMissTable.createSearchConfig(SearchConfig.ShuffleMode.WIDE, 4096);

  @TempDir Path directory;
  private final RandomTable table = NearMissTable.create(new SplittableRandom(1), 2, "id-");
  private FaultyCluster cluster;
  private Snapshot snapshot;
  private volatile Checkpoint checkpoint;

  @BeforeEach
  void recordCheckpoint() throws IOException {
    cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof Checkpoint.Save save) {
        checkpoint = save.checkpoint();
        return Acknowledgement.INSTANCE;
      }
      return cluster.network.deliverMessage(message);
    });
    var _ = cluster.runJob(DRIVER_ID, createTag("recorded", 1), snapshot, 0, CONFIG);
    cluster.network.setInterceptor(cluster.network::deliverMessage);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void resumesFromAnIntactCopyAfterItsHoldersRestart(boolean firstDamaged, boolean secondDamaged)
      throws IOException {
    for (String workerId : HOLDER_IDS) {
      callWorker(workerId, new Checkpoint.Save(createTag("job", 1), checkpoint));
      cluster.killWorker(workerId);
      if (workerId.equals(HOLDER_IDS.getFirst()) ? firstDamaged : secondDamaged) {
        Path file = directory.resolve(workerId, "checkpoints", "job.checkpoint");
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
      }
      cluster.startWorker(workerId);
    }

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("job", 2), snapshot, 0, CONFIG);

    assertThat(outcome.statistics().counters().containsKey("checkpoints_restored"))
        .isEqualTo(!firstDamaged || !secondDamaged);
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(NearMissTable.listExpectedItems(table));
  }

  @Test
  void savesACheckpointBesideAStrayFileWithTheNameOfARun() throws IOException {
    String workerId = HOLDER_IDS.getFirst();
    Path checkpoints = Files.createDirectories(directory.resolve(workerId, "checkpoints"));
    Files.createFile(checkpoints.resolve("job.run1.bak"));

    callWorker(workerId, new Checkpoint.Save(createTag("job", 1), checkpoint));

    assertThat(callWorker(workerId, new Checkpoint.Load(createTag("job", 2), false)).checkpoint())
        .isNotNull();
  }

  @Test
  void storesACoverThatIsLargerThanTheMemoryPool() {
    Checkpoint large = checkpoint;
    long[][] agreeSets = large.agreeSets();
    agreeSets[0] = new SplittableRandom(1).longs(40_000_000).toArray();
    String workerId = HOLDER_IDS.getFirst();

    callWorker(workerId, new Checkpoint.Save(createTag("job", 1), large));
    cluster.reclaimMemory(workerId);

    Checkpoint loaded =
        callWorker(workerId, new Checkpoint.Load(createTag("job", 2), false)).checkpoint();
    assertThat(Arrays.deepEquals(Objects.requireNonNull(loaded).agreeSets(), agreeSets)).isTrue();
  }

  private <R> R callWorker(String workerId, Request<R> request) {
    return cluster.getContext(DRIVER_ID).transport().call(workerId, request);
  }
}
