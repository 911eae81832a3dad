package dev.keymine.engine.encoding.worker;

import static dev.keymine.engine.encoding.worker.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ActivateRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ListColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RunOutcome;
import dev.keymine.engine.encoding.store.CacheDirectory;
import dev.keymine.engine.encoding.store.ColumnFile;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncodingRecoveryTest {
  private static final TestTable TABLE =
      TestTable.generateTable(5, TestTable.MIXED_COLUMNS, 12_000, 1_000, 1_000);

  /** Its templates are too wide, so it gets a dictionary in a second, concurrent batch. */
  private static final int WIDE_TEMPLATE_COLUMN = 5;

  @TempDir Path directory;

  private static void assertFailsWith(ThrowingCallable call, ErrorCode... expectedCodes) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            KeymineException.class, e -> assertThat(e.getCode()).isIn((Object[]) expectedCodes));
  }

  @Test
  void findsTheEncodingAgainAfterAllWorkersRestart() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      Encoding first = cluster.encode(snapshot);
      Path abandonedFile =
          Files.writeString(cluster.listCacheFiles("w0").getFirst().resolveSibling("1.tmp"), "x");
      List.of("w0", "w1", "w2").forEach(cluster::restartWorker);
      Encoding second = cluster.encode(snapshot);
      assertThat(second.id()).isEqualTo(first.id());
      assertThat(cluster.countRequests(EncodeSnapshot.class)).isEqualTo(1);
      assertThat(abandonedFile).doesNotExist();
      cluster.assertExact(second, TABLE);
    }
  }

  @Test
  void resumesIfAWorkerRestartsInAnyStep() throws IOException {
    List<Class<?>> steps =
        List.of(
            PrepareShard.class,
            RegisterTemplates.class,
            AddTemplates.class,
            GetTemplateBases.class,
            AddValues.class,
            CloseDictionaries.class,
            EncodeColumns.class);
    for (Class<?> step : steps) {
      Path stepDirectory = Files.createDirectory(directory.resolve(step.getSimpleName()));
      try (TestCluster cluster = new TestCluster(stepDirectory, 3, Settings.DEFAULT)) {
        Snapshot snapshot = cluster.createSnapshot(step.getSimpleName(), TABLE, 1);
        AtomicBoolean fired = new AtomicBoolean();
        AtomicBoolean restarted = new AtomicBoolean();
        Set<Integer> dictionaryColumns = ConcurrentHashMap.newKeySet();
        cluster.setInterceptor((workerId, request) -> {
          if (request instanceof EncodeColumns encode && !restarted.get()) {
            encode.plans().stream()
                .filter(PassPlan.class::isInstance)
                .forEach(plan -> dictionaryColumns.add(plan.getColumnIndex()));
          }
          if (step.isInstance(request)
              && workerId.equals("w1")
              && fired.compareAndSet(false, true)) {
            cluster.restartWorker(workerId);
            restarted.set(true);
          }
        });
        assertFailsWith(
            () -> cluster.encode(snapshot), ErrorCode.STATE_LOST, ErrorCode.UNAVAILABLE);
        waitUntil(restarted::get);
        assertResumesAfterRestart(cluster, snapshot, dictionaryColumns);
      }
    }
  }

  /** The restarted worker has every column, but one dictionary was never saved. */
  @Test
  void parsesAgainForADictionaryThatWasInFlight() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("CloseDictionaries", TABLE, 1);
      CompletableFuture<Void> restarted = new CompletableFuture<>();
      AtomicBoolean fired = new AtomicBoolean();
      cluster.setInterceptor((workerId, request) -> {
        if (workerId.equals("w0")
            && request instanceof EncodeColumns encode
            && encode.plans().getFirst() instanceof PassPlan plan
            && plan.getColumnIndex() == WIDE_TEMPLATE_COLUMN
            && !restarted.isDone()) {
          restarted.join();
          throw new KeymineException(ErrorCode.UNAVAILABLE, "Injected loss of the request");
        }
        if (workerId.equals("w1")
            && request instanceof CloseDictionaries
            && fired.compareAndSet(false, true)) {
          waitUntil(() -> cluster.countCachedShards("w1", snapshot) == 1);
          cluster.restartWorker(workerId);
          restarted.complete(null);
        }
      });
      assertFailsWith(() -> cluster.encode(snapshot), ErrorCode.STATE_LOST, ErrorCode.UNAVAILABLE);

      assertThat(cluster.countCachedShards("w1", snapshot)).isEqualTo(1);
      assertThat(assertResumesAfterRestart(cluster, snapshot, Set.of(WIDE_TEMPLATE_COLUMN)))
          .containsExactly(WIDE_TEMPLATE_COLUMN);
    }
  }

  /**
   * Encodes again after a restart of w1, and returns the columns that it had and did not keep. Only
   * one of {@code dictionaryColumns} that another shard lacks may be among them.
   */
  private static List<Integer> assertResumesAfterRestart(
      TestCluster cluster, Snapshot snapshot, Set<Integer> dictionaryColumns) {
    cluster.takeOpenedFileNames();
    List<ColumnVersion> stored = listVersions(cluster, "w1", snapshot);
    List<ColumnVersion> finished = new ArrayList<>(listVersions(cluster, "w0", snapshot));
    finished.retainAll(listVersions(cluster, "w2", snapshot));

    Encoding encoding = cluster.encode(snapshot);
    cluster.assertExact(encoding, TABLE);
    List<ColumnVersion> versions = EncodingId.parse(encoding.id()).versions();
    List<ColumnVersion> replaced =
        stored.stream().filter(version -> !versions.contains(version)).toList();
    assertThat(replaced)
        .as("the versions that were encoded afresh")
        .noneMatch(finished::contains)
        .allMatch(version -> dictionaryColumns.contains(version.columnIndex()));
    assertThat(cluster.takeOpenedFileNames())
        .as("only the restarted worker parses again, and only for a version that it lacks")
        .isEqualTo(stored.containsAll(versions) ? List.of() : List.of(snapshot.id() + "-1-w1.csv"));
    return replaced.stream().map(ColumnVersion::columnIndex).toList();
  }

  private static List<ColumnVersion> listVersions(
      TestCluster cluster, String workerId, Snapshot snapshot) {
    return cluster.call(workerId, new ListColumns(snapshot.id())).columns().stream()
        .map(column -> column.header().version())
        .toList();
  }

  @Test
  void assignsNoCodesFromAStateThatARepeatedOpenHasReplaced() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      AtomicReference<OpenRun> open = new AtomicReference<>();
      AtomicReference<ActivateRun> activation = new AtomicReference<>();
      CompletableFuture<Void> refused = new CompletableFuture<>();
      AtomicBoolean fired = new AtomicBoolean();
      RequestRouter victim = cluster.getWorker("w2").router();
      cluster.setInterceptor((workerId, request) -> {
        if (!workerId.equals("w2")) {
          return;
        }
        if (request instanceof OpenRun first) {
          open.set(first);
        } else if (request instanceof PrepareShard prepare) {
          activation.set(prepare.activation());
        } else if (request instanceof AddValues && fired.compareAndSet(false, true)) {
          cluster.getWorker(workerId).context().jobs().expireJobs(Duration.ZERO);
          victim.handle(open.get());
          assertFailsWith(() -> victim.handle(activation.get()), ErrorCode.STATE_LOST);
          assertFailsWith(() -> victim.handle(request), ErrorCode.STATE_LOST);
          refused.complete(null);
        } else if (request instanceof FinishRun) {
          refused.orTimeout(30, TimeUnit.SECONDS).join();
        }
      });

      assertFailsWith(() -> cluster.encode(snapshot), ErrorCode.STATE_LOST);
      assertThat(refused).succeedsWithin(Duration.ofSeconds(30));
      cluster.assertExact(cluster.encode(snapshot), TABLE);
    }
  }

  @Test
  void rebuildsACorruptOrTruncatedCacheFile() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      Encoding first = cluster.encode(snapshot);
      Path file = cluster.listCacheFiles("w1", ColumnFile.SUFFIX).getFirst();
      byte[] content = Files.readAllBytes(file);
      content[0] ^= 1;
      Files.write(file, content);
      cluster.restartWorker("w1");
      assertFailsWith(() -> cluster.assertExact(first, TABLE), ErrorCode.STATE_LOST);
      Encoding second = cluster.encode(snapshot);
      cluster.assertExact(second, TABLE);

      Files.write(cluster.listCacheFiles("w1", ColumnFile.SUFFIX).getFirst(), new byte[3]);
      cluster.restartWorker("w1");
      Encoding third = cluster.encode(snapshot);
      cluster.assertExact(third, TABLE);
      assertThat(List.of(second.id(), third.id())).containsOnly(first.id());
      assertThat(cluster.getOpenedFileCount())
          .as("only the damaged shard is parsed again")
          .isEqualTo(5);
    }
  }

  @Test
  void neverReadsAChangedFileAsTheSnapshots() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 2);
      Files.writeString(cluster.getShardFile("s", 1, "w1"), TABLE.formatCsv(1).replace('3', '4'));
      Files.delete(cluster.getShardFile("s", 1, "w2"));
      List.of("w1", "w2").forEach(cluster::restartWorker);
      assertThatThrownBy(() -> cluster.encode(snapshot))
          .isInstanceOfSatisfying(
              ShardsUnreachableException.class,
              e -> assertThat(e.getShardIds()).containsExactly("shard-1"));

      Files.writeString(cluster.getShardFile("s", 1, "w2"), TABLE.formatCsv(1));
      Encoding encoding = cluster.encode(snapshot);
      assertThat(encoding.shardWorkerIds().get(1)).isEqualTo("w2");
      cluster.assertExact(encoding, TABLE);
    }
  }

  @Test
  void failsOverToACopiedShardWithoutEncodingAgain() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 2);
      Encoding first = cluster.encode(snapshot);
      waitUntil(() ->
          Stream.of("w0", "w1", "w2").allMatch(id -> cluster.countCachedShards(id, snapshot) == 2));
      cluster.stopWorker("w0");
      Encoding second = cluster.encode(snapshot);
      assertThat(second.id()).isEqualTo(first.id());
      assertThat(second.shardWorkerIds()).containsExactly("w1", "w2", "w2");
      cluster.assertExact(second, TABLE);

      cluster.stopWorker("w1");
      assertThatThrownBy(() -> cluster.encode(snapshot))
          .isInstanceOfSatisfying(
              ShardsUnreachableException.class,
              e -> assertThat(e.getShardIds()).containsExactly("shard-0"));
    }
  }

  @Test
  void sharesOneRunThatSurvivesTheCancellationOfItsFirstJob() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      cluster.setInterceptor((_, request) -> {
        if (request instanceof CloseDictionaries) {
          resumed.join();
        }
      });
      Thread firstJob =
          Thread.startVirtualThread(
              () -> assertFailsWith(() -> cluster.encode(snapshot), ErrorCode.CANCELLED));
      waitUntil(() -> cluster.countRequests(CloseDictionaries.class) > 0);
      String controllerId = "w" + Math.floorMod("s".hashCode(), 3);
      List<WorkerCapacity> live = List.of(new WorkerCapacity(controllerId, 1, 1));
      CompletableFuture<RunOutcome> secondOutcome = new CompletableFuture<>();
      Thread secondJob =
          Thread.startVirtualThread(() ->
              secondOutcome.complete(
                  cluster
                      .getWorker(controllerId)
                      .router()
                      .handle(
                          new EncodeSnapshot(
                              TestCluster.TAG, controllerId, snapshot, live, false))));
      waitUntil(() -> secondJob.getState() == Thread.State.WAITING);
      firstJob.interrupt();
      firstJob.join();
      resumed.complete(null);
      cluster.assertExact(secondOutcome.get(30, TimeUnit.SECONDS).encoding(), TABLE);
      assertThat(cluster.countRequests(OpenRun.class)).isEqualTo(3);
    }
  }

  @Test
  void releasesMemoryAndFilesAfterACancellationAndADrop() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      cluster.setInterceptor((_, request) -> {
        if (request instanceof CloseDictionaries) {
          Futures.sleep(Duration.ofMinutes(1));
        }
      });
      Thread job =
          Thread.startVirtualThread(
              () -> assertFailsWith(() -> cluster.encode(snapshot), ErrorCode.CANCELLED));
      waitUntil(() -> cluster.countRequests(CloseDictionaries.class) > 0);
      assertThat(cluster.listCacheFiles("w0")).isNotEmpty();
      job.interrupt();
      job.join();
      waitUntil(() -> cluster.countRequests(FinishRun.class) == 3);
      waitUntil(() ->
          Stream.of("w0", "w1", "w2")
              .allMatch(
                  id -> cluster.listCacheFiles(id, CacheDirectory.TEMPORARY_SUFFIX).isEmpty()));

      cluster.setInterceptor((_, _) -> {});
      cluster.assertExact(cluster.encode(snapshot), TABLE);
      for (String workerId : List.of("w0", "w1", "w2")) {
        cluster.call(workerId, new DropSnapshot("s"));
        assertThat(cluster.listCacheFiles(workerId)).isEmpty();
        waitUntil(() -> cluster.getWorker(workerId).context().memory().getReservedBytes() == 0);
      }
    }
  }

  @Test
  void yieldsItsMemoryToOtherReservations() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 1, new Settings(64 << 20, 1L << 30, false, 64))) {
      Encoding encoding = cluster.encode(cluster.createSnapshot("s", TABLE, 1));
      cluster.createSnapshot("unused", TABLE, 1);
      cluster.getWorker("w0").context().memory().reserve(64 << 20);
      cluster.assertExact(encoding, TABLE);
    }
  }

  @Test
  void scansAShardWhileOtherJobsHoldAllMemory() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, Settings.DEFAULT)) {
      MemoryPool memory = cluster.getWorker("w0").context().memory();
      memory.reserve(memory.getCapacityBytes());
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      memory.release(memory.getCapacityBytes());
      cluster.assertExact(cluster.encode(snapshot), TABLE);
    }
  }

  @Test
  void evictsIdleShardsButReportsAFullDiskForActiveOnes() throws IOException {
    List<TestTable.ColumnGenerator> columns =
        List.of((random, _) -> "" + random.nextLong(1L << 40));
    TestTable table = TestTable.generateTable(6, columns, 20_000);
    try (TestCluster cluster =
        new TestCluster(directory, 1, new Settings(64 << 20, 150_000, true, 64))) {
      Snapshot first =
          cluster.createSnapshot("first", TestTable.generateTable(7, columns, 20_000), 1);
      cluster.encode(first);
      Snapshot second = cluster.createSnapshot("second", table, 1);
      assertFailsWith(() -> cluster.encode(second), ErrorCode.DISK_FULL);

      waitUntil(() -> cluster.listCacheFiles("w0").size() == 1);
      cluster.restartWorker("w0");
      cluster.assertExact(cluster.encode(second), table);
      assertThat(cluster.countCachedShards("w0", first)).isZero();
    }
  }
}
