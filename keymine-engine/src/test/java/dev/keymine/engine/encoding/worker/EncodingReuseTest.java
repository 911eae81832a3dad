package dev.keymine.engine.encoding.worker;

import static dev.keymine.engine.encoding.worker.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.dictionary.SavedDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OwnerRequest;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReadColumnFile;
import dev.keymine.engine.encoding.store.ColumnFile;
import dev.keymine.engine.encoding.worker.TestCluster.Message;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SplitSizing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault costs only the work of the faulty worker and the work in flight. */
class EncodingReuseTest {
  private static final int WORKER_COUNT = 4;

  /** Each column has a dictionary with partitions on every worker. */
  private static final List<TestTable.ColumnGenerator> WORD_COLUMNS =
      Collections.nCopies(
          6,
          (random, _) ->
              random.nextInt(9) == 0 ? null : TestTable.createWord(random.nextInt(20_000)));

  @TempDir Path directory;

  private enum Fault {
    RESTART,
    LOST_CODES,
    LOST_DISK,
    CORRUPT_FILES,
    /** The worker stays down until the next fault. */
    OUTAGE
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void keepsTheFinishedColumnsWhenAWorkerRestarts(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TestTable table = createWordTable(seed);
    int victimIndex = seed % WORKER_COUNT;
    try (TestCluster cluster = createCluster(3 << 20)) {
      Snapshot snapshot = cluster.createSnapshot("s", table, 1);
      Set<Integer> finishedColumns =
          failAfterColumns(
              cluster,
              snapshot,
              random.nextInt(2, 5),
              () -> cluster.restartWorker("w" + victimIndex));

      cluster.assertExact(cluster.encode(snapshot), table);

      assertThat(cluster.takeOpenedFileNames())
          .containsExactly(getFileName(victimIndex, victimIndex));
      assertThat(listRequests(cluster.takeMessages(), EncodeColumns.class))
          .flatMap(EncodeColumns::plans)
          .isNotEmpty()
          .noneMatch(plan -> finishedColumns.contains(plan.getColumnIndex()));
    }
  }

  @Test
  void keepsTheFinishedColumnsWhenTheDriverIsLost() throws IOException {
    TestTable table = createWordTable(1);
    try (TestCluster cluster = createCluster(3 << 20)) {
      Snapshot snapshot = cluster.createSnapshot("s", table, 1);
      Set<Integer> finishedColumns =
          failAfterColumns(cluster, snapshot, 3, Thread.currentThread()::interrupt);

      cluster.assertExact(cluster.encode(snapshot), table);

      assertThat(cluster.takeOpenedFileNames()).isEmpty();
      assertThat(listRequests(cluster.takeMessages(), EncodeColumns.class))
          .flatMap(EncodeColumns::plans)
          .isNotEmpty()
          .noneMatch(plan -> finishedColumns.contains(plan.getColumnIndex()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void sendsOnlyTheLostPartitionsAgainWhenAReplicaTakesOver(int victimIndex) throws IOException {
    TestTable table = createWordTable(victimIndex);
    String replicaId = "w" + (victimIndex + 1) % WORKER_COUNT;
    // The smaller pool needs several passes for each column.
    try (TestCluster cluster = createCluster(victimIndex % 2 == 0 ? 3 << 20 : 1 << 20)) {
      Snapshot snapshot = cluster.createSnapshot("s", table, 2);
      failAfterColumns(cluster, snapshot, 4, () -> cluster.stopWorker("w" + victimIndex));

      cluster.assertExact(cluster.encode(snapshot), table);

      assertThat(cluster.takeOpenedFileNames()).isEmpty();
      assertThat(cluster.takeMessages())
          .filteredOn(
              message -> message.request() instanceof AddValues add && readsSavedPartition(add))
          .extracting(Message::sourceId)
          .as("workers that look values up in the surviving partitions")
          .containsOnly(replicaId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void givesALostShardItsCodesAgainWithoutTheOtherShards(int victimIndex) throws IOException {
    TestTable table =
        TestTable.generateTable(victimIndex, TestTable.MIXED_COLUMNS, 15_000, 12_000, 1_000, 1);
    try (TestCluster cluster = new TestCluster(directory, WORKER_COUNT, Settings.DEFAULT)) {
      assertOnlyLostShardIsEncoded(cluster, table, victimIndex);
    }
  }

  @Test
  void givesALostShardItsOffsetsAgain() throws IOException {
    List<TestTable.ColumnGenerator> columns =
        List.of(
            (random, shardIndex) -> Long.toString(random.nextInt(100) + 60L * shardIndex),
            (random, _) -> Long.toString(random.nextInt(100) * (Long.MAX_VALUE / 100)));
    try (TestCluster cluster = new TestCluster(directory, WORKER_COUNT, Settings.DEFAULT)) {
      cluster.setReaderFactory((storage, file, schema, sizing) ->
          new LongColumnReader(ShardReaders.openShard(storage, file, schema, sizing)));
      assertOnlyLostShardIsEncoded(cluster, TestTable.generateTable(1, columns, 500, 500, 500), 2);
    }
  }

  @Test
  void cutsARescannedShardIntoItsStoredChunks() throws IOException {
    TestTable table = TestTable.generateTable(2, WORD_COLUMNS, 14_000, 9_000, 5_000, 5_000);
    try (TestCluster cluster = createCluster(3 << 20)) {
      Snapshot snapshot = cluster.createSnapshot("s", table, 1);
      Encoding first = cluster.encode(snapshot);
      cluster.setReaderFactory((storage, file, schema, _) ->
          ShardReaders.openShard(storage, file, schema, new SplitSizing(2, 77_777)));
      injectFault(cluster, Fault.LOST_DISK, "w2");
      cluster.takeMessages();

      Encoding second = cluster.encode(snapshot);

      cluster.assertExact(second, table);
      assertThat(second.id()).isNotEqualTo(first.id());
      assertThat(listRequests(cluster.takeMessages(), AddValues.class))
          .anyMatch(EncodingReuseTest::readsSavedPartition);
    }
  }

  /** Workers fail at random requests, also during repairs, and return with outdated files. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysExactUnderASequenceOfFaults(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TestTable table =
        TestTable.generateTable(seed, TestTable.MIXED_COLUMNS, 6_000, 3_000, 1_500, 700);
    Settings settings =
        new Settings(1 << random.nextInt(20, 24), 1L << 30, true, seed % 4 == 0 ? 8 : 64);
    try (TestCluster cluster = new TestCluster(directory, WORKER_COUNT, settings)) {
      Snapshot snapshot = cluster.createSnapshot("s" + seed, table, 2);
      int interruptedRunCount = 0;
      for (int i = 0; i < 12; i++) {
        int splitBytes = random.nextInt(65_536, 200_000);
        cluster.setReaderFactory((storage, file, schema, _) ->
            ShardReaders.openShard(storage, file, schema, new SplitSizing(2, splitBytes)));
        AtomicInteger remainingCount = new AtomicInteger(1 << random.nextInt(i == 0 ? 5 : 10));
        cluster.setInterceptor((_, request) -> {
          if (request instanceof ReadColumnFile
              || (request instanceof OwnerRequest && remainingCount.decrementAndGet() <= 0)) {
            throw new KeymineException(ErrorCode.STATE_LOST, "Injected fault");
          }
        });
        try {
          cluster.assertExact(cluster.encode(snapshot), table);
        } catch (KeymineException e) {
          assertThat(e.getCode()).as("%s", e).isEqualTo(ErrorCode.STATE_LOST);
        }
        interruptedRunCount += remainingCount.get() <= 0 ? 1 : 0;
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> "w" + index)
            .filter(id -> cluster.getWorker(id) == null)
            .forEach(cluster::startWorker);
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        injectFault(cluster, fault, "w" + random.nextInt(WORKER_COUNT));
        if (random.nextBoolean() || i == 11) {
          remainingCount.set(Integer.MAX_VALUE);
          cluster.assertExactAfterRetries(snapshot, table);
        }
      }
      assertThat(interruptedRunCount).isPositive();
    }
  }

  private static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("keymine.seedCount", 12));
  }

  private static void assertOnlyLostShardIsEncoded(
      TestCluster cluster, TestTable table, int victimIndex) throws IOException {
    Snapshot snapshot = cluster.createSnapshot("s", table, 1);
    Encoding first = cluster.encode(snapshot);
    IntStream.range(0, WORKER_COUNT).forEach(i -> cluster.restartWorker("w" + i));
    injectFault(cluster, Fault.LOST_CODES, "w" + victimIndex);
    cluster.takeOpenedFileNames();
    cluster.takeMessages();

    Encoding second = cluster.encode(snapshot);

    cluster.assertExact(second, table);
    assertThat(second.id()).isEqualTo(first.id());
    assertThat(second.columns()).isEqualTo(first.columns());
    assertThat(cluster.takeOpenedFileNames())
        .containsExactly(getFileName(victimIndex, victimIndex));
    assertThat(listRequests(cluster.takeMessages(), EncodeColumns.class))
        .extracting(EncodeColumns::shardIndex)
        .containsOnly(victimIndex);
  }

  private static void injectFault(TestCluster cluster, Fault fault, String workerId)
      throws IOException {
    cluster.stopWorker(workerId);
    List<Path> files = new ArrayList<>(cluster.listCacheFiles(workerId, ColumnFile.SUFFIX));
    if (fault != Fault.LOST_CODES) {
      files.addAll(cluster.listCacheFiles(workerId, SavedDictionaries.SUFFIX));
    }
    for (Path file : files) {
      if (fault == Fault.LOST_CODES || fault == Fault.LOST_DISK) {
        Files.deleteIfExists(file);
      } else if (fault == Fault.CORRUPT_FILES) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 3] ^= 1;
        Files.write(file, bytes);
      }
    }
    if (fault != Fault.OUTAGE) {
      cluster.startWorker(workerId);
    }
  }

  /**
   * Starts a run, and injects {@code fault} at the next step once all shards have finished {@code
   * columnCount} columns. Returns those columns after the run has failed and stopped.
   */
  private static Set<Integer> failAfterColumns(
      TestCluster cluster, Snapshot snapshot, int columnCount, Runnable fault) {
    Set<Integer> finishedColumns = ConcurrentHashMap.newKeySet();
    CompletableFuture<Set<Integer>> finishedAtFault = new CompletableFuture<>();
    AtomicBoolean firing = new AtomicBoolean();
    cluster.setInterceptor((_, request) -> {
      if (request instanceof CloseDictionaries close) {
        close.plans().stream()
            .filter(plan -> plan.pass().isLast())
            .forEach(plan -> finishedColumns.add(plan.getColumnIndex()));
      } else if (request instanceof EncodeColumns && finishedColumns.size() >= columnCount) {
        if (firing.compareAndSet(false, true)) {
          Set<Integer> finished = Set.copyOf(finishedColumns);
          Thread.startVirtualThread(() -> {
            fault.run();
            finishedAtFault.complete(finished);
          });
        }
        finishedAtFault.join();
      }
    });
    assertThatThrownBy(() -> cluster.encode(snapshot)).isInstanceOf(KeymineException.class);
    var _ = Thread.interrupted();
    assertThat(firing).as("the fault fired").isTrue();
    Set<Integer> finished = finishedAtFault.join();
    waitUntil(() -> cluster.countRequests(FinishRun.class) == WORKER_COUNT);
    cluster.setInterceptor((_, _) -> {});
    cluster.takeOpenedFileNames();
    cluster.takeMessages();
    return finished;
  }

  private TestCluster createCluster(int memoryBytes) {
    return new TestCluster(directory, WORKER_COUNT, new Settings(memoryBytes, 1L << 30, true, 64));
  }

  private static TestTable createWordTable(int seed) {
    return TestTable.generateTable(seed, WORD_COLUMNS, 6_000, 6_000, 6_000, 6_000);
  }

  private static String getFileName(int shardIndex, int workerIndex) {
    return "s-" + shardIndex + "-w" + workerIndex + ".csv";
  }

  private static <T> List<T> listRequests(List<Message> messages, Class<T> type) {
    return messages.stream()
        .map(Message::request)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  private static boolean readsSavedPartition(AddValues request) {
    return request.lookups().stream().anyMatch(lookup -> lookup.savedLineage() != null);
  }
}
