package dev.keymine.engine.snapshot;

import static dev.keymine.api.snapshot.SnapshotDefinition.ANY_SHARD_COUNT;
import static dev.keymine.api.snapshot.SnapshotDefinition.NO_SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotBuilderTest {
  private static final JobTag TAG = new JobTag("snapshot", 0, "user", JobOptions.Priority.NORMAL);
  private static final String HEADER = "id,city\n";

  private final InMemoryTransport transport = new InMemoryTransport();
  private final ComputePool computePool = new ComputePool(2);
  private final List<String> workerIds = new ArrayList<>();
  private final AtomicInteger scanCount = new AtomicInteger();

  @TempDir Path directory;

  @AfterEach
  void closePool() {
    computePool.close();
  }

  @Test
  void decidesDialectFromFirstFileWithContent() throws IOException {
    addWorker("a.csv", "");
    addWorker("a.csv", "id;city\n1;Oslo\n2;Bern\n", "_SUCCESS", "");
    addWorker("a.csv", "city;id\nRome;3\n");
    Snapshot snapshot = buildSnapshot(3, EqualFiles.REFUSE);
    assertThat(snapshot.schema().csvDialect())
        .extracting(
            CsvDialect::delimiter,
            CsvDialect::header,
            CsvDialect::skipLineCount,
            CsvDialect::nullValue)
        .containsExactly(";", true, 0, "");
    assertThat(snapshot.shards())
        .extracting(Shard::id)
        .containsExactly("w0:a.csv", "w1:a.csv", "w2:a.csv");
    assertThat(snapshot.shards()).extracting(Shard::rowCount).containsExactly(0L, 2L, 1L);
    assertThat(buildSnapshot(3, EqualFiles.REFUSE).id()).isNotEqualTo(snapshot.id());
  }

  @Test
  void needsAnswerFromEveryWorkerUnlessTheOthersHaveAllShards() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n");
    addWorker();
    transport.removeNode("w1");
    for (int shardCount : new int[] {ANY_SHARD_COUNT, 2}) {
      assertRefused(
          () -> buildSnapshot(shardCount, EqualFiles.REFUSE),
          ErrorCode.UNAVAILABLE,
          "Worker w1 did not answer");
    }
    assertThat(buildSnapshot(1, EqualFiles.REFUSE).countRows()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(classes = {ListFiles.class, InferSchema.class, ScanShard.class})
  void usesReplicasOfAWorkerThatFailsAtAnyStep(Class<?> failingRequest) throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n", "b.csv", HEADER + "2,Bern\n");
    addWorker("b.csv", HEADER + "2,Bern\n", "c.csv", HEADER + "3,Rome\n");
    addWorker("c.csv", HEADER + "3,Rome\n", "a.csv", HEADER + "1,Oslo\n");
    Transport failing =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            return transport.send(
                nodeId.equals("w0") && failingRequest.isInstance(request) ? "absent" : nodeId,
                request);
          }
        };
    SnapshotDefinition definition =
        new SnapshotDefinition(
            "table", List.of("*"), List.of(), 3, EqualFiles.REPLICAS, InputOptions.DEFAULT);
    Snapshot snapshot = new DiskTable(failing, workerIds, 3, definition).createSnapshot(TAG);
    assertThat(snapshot.countRows()).isEqualTo(3);
    assertThat(snapshot.shards())
        .flatMap(Shard::locations)
        .map(ShardLocation::workerId)
        .containsOnly("w1", "w2");

    // A repeated request accepts the worker's return, and the loss of another.
    SnapshotVerifier.verifyFiles(transport, workerIds, definition, snapshot);
    ThrowingCallable verification =
        () -> SnapshotVerifier.verifyFiles(transport, workerIds, definition, snapshot);
    Path added = Files.writeString(directory.resolve("w0/d.csv"), HEADER + "4,Riga\n");
    assertRefused(verification, ErrorCode.CONFLICT, "w0:d.csv was added");
    Files.delete(added);
    Snapshot replicated = buildSnapshot(3, EqualFiles.REPLICAS);
    transport.removeNode("w1");
    SnapshotVerifier.verifyFiles(transport, workerIds, definition, replicated);
    assertRefused(
        () -> new DiskTable(failing, workerIds, 3, definition).createSnapshot(TAG),
        ErrorCode.UNAVAILABLE,
        "Worker w0 did not answer");
  }

  @Test
  void divergedReplicaDoesNotReplaceAShardOfLostWorkers() throws IOException {
    addWorker("primary/a.csv", HEADER + "1,Oslo\n");
    addWorker("replica/a.csv", HEADER + "1,Bern\n");
    addWorker("primary/b.csv", HEADER + "2,Rome\n");
    addWorker("replica/b.csv", HEADER + "2,Rome\n");
    transport.removeNode("w2");
    transport.removeNode("w3");
    assertRefused(() -> buildSnapshot(2, EqualFiles.REPLICAS), ErrorCode.UNAVAILABLE, "w2");
  }

  @Test
  void noticesAWorkerWithoutFilesOnlyByTheCount() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n");
    addWorker();
    assertRefused(
        () -> buildSnapshot(2, EqualFiles.REFUSE), ErrorCode.INVALID_INPUT, "Found 1 shards");
    assertThat(scanCount).hasValue(0);
    assertThat(buildSnapshot(1, EqualFiles.REFUSE).countRows()).isEqualTo(1);
    assertThat(buildOnCluster(2, ANY_SHARD_COUNT, EqualFiles.REFUSE, "*").countRows()).isEqualTo(1);
  }

  @Test
  void patternsNeedShardCountOrEveryDeclaredWorker() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n");
    assertRefused(
        () -> buildOnCluster(0, ANY_SHARD_COUNT, EqualFiles.REFUSE, "*"),
        ErrorCode.INVALID_INPUT,
        "not declared",
        "set-size",
        "--expect-shards");
    assertRefused(
        () -> buildOnCluster(2, ANY_SHARD_COUNT, EqualFiles.REFUSE, "*"),
        ErrorCode.INVALID_INPUT,
        "2 workers, but 1 are registered");
    assertThat(scanCount).hasValue(0);
    assertThat(buildOnCluster(0, 1, EqualFiles.REFUSE, "*").countRows()).isEqualTo(1);
    addWorker("b.csv", HEADER + "2,Bern\n");
    assertThat(buildOnCluster(2, ANY_SHARD_COUNT, EqualFiles.REFUSE, "*").countRows()).isEqualTo(2);
  }

  @Test
  void noticesOneEmptyDiskOfTwoOnlyByTheCount() throws IOException {
    addWorker("disk1/t/a.csv", HEADER + "1,Oslo\n", "disk2/t/b.csv", HEADER + "2,Oslo\n");
    addWorker("disk1/t/c.csv", HEADER + "3,Oslo\n");
    Files.createDirectory(directory.resolve("w1/disk2"));
    List<String[]> patternLists =
        Stream.of("disk1/t disk2/t", "disk*/t/*.csv", "{disk1,disk2}/t", "**/*.csv", ".")
            .map(patterns -> patterns.split(" "))
            .toList();
    for (String[] patterns : patternLists) {
      assertThat(buildOnCluster(2, ANY_SHARD_COUNT, EqualFiles.REFUSE, patterns).countRows())
          .isEqualTo(3);
      assertRefused(
          () -> buildOnCluster(2, 4, EqualFiles.REFUSE, patterns),
          ErrorCode.INVALID_INPUT,
          "Found 3 shards");
    }
    Files.writeString(
        Files.createDirectory(directory.resolve("w1/disk2/t")).resolve("d.csv"),
        HEADER + "4,Oslo\n");
    for (String[] patterns : patternLists) {
      assertThat(buildOnCluster(2, 4, EqualFiles.REFUSE, patterns).countRows()).isEqualTo(4);
    }
  }

  @Test
  void divergedReplicaDoesNotBecomeShard() throws IOException {
    addWorker("primary/a.csv", HEADER + "1,Oslo\n", "replica/b.csv", HEADER + "2,Bern\n");
    addWorker("replica/a.csv", HEADER + "1,Oslo\n3,Rome\n", "primary/b.csv", HEADER + "2,Bern\n");
    assertRefused(
        () -> buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REPLICAS),
        ErrorCode.INVALID_INPUT,
        "w0:primary/a.csv",
        "replica count of 1");
    assertRefused(
        () -> buildSnapshot(2, EqualFiles.REPLICAS), ErrorCode.INVALID_INPUT, "Found 3 shards");
    Files.writeString(directory.resolve("w1/primary/b.csv"), HEADER + "2,Bern\n4,Rome\n");
    assertRefused(
        () -> buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REFUSE),
        ErrorCode.INVALID_INPUT,
        "w0:replica/b.csv",
        "w1:primary/b.csv",
        "diverged replica");
    assertThat(buildSnapshot(ANY_SHARD_COUNT, EqualFiles.DISTINCT).shards()).hasSize(4);
    Files.writeString(directory.resolve("w1/replica/a.csv"), HEADER + "1,Oslo\n");
    Files.writeString(directory.resolve("w1/primary/b.csv"), HEADER + "2,Bern\n");
    assertThat(buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REPLICAS).countRows()).isEqualTo(2);
  }

  @Test
  void equalNamesInDifferentPartitionsAreShards() throws IOException {
    addWorker("day=1/a.csv", HEADER + "1,Oslo\n", "day=2/a.csv", HEADER + "2,Bern\n");
    Snapshot snapshot = buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REFUSE);
    assertThat(snapshot.shards()).hasSize(2);
    SnapshotVerifier.verifyFiles(
        transport,
        workerIds,
        SnapshotDefinition.ofPatterns("table", List.of("*"), InputOptions.DEFAULT),
        snapshot);
  }

  @Test
  void verificationFindsChangedAddedAndRemovedFilesWithoutScan() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n", "b.csv", HEADER + "2,Bern\n");
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("w0/c.csv.gz")))) {
      output.write((HEADER + "3,Rome\n").getBytes(StandardCharsets.UTF_8));
    }
    Snapshot snapshot = buildPatterns("*");
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("table", List.of("*"), InputOptions.DEFAULT);
    Runnable verification =
        () -> SnapshotVerifier.verifyFiles(transport, workerIds, definition, snapshot);
    verification.run();

    Path file = directory.resolve("w0/b.csv");
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.writeString(file, HEADER + "1,Bern\n"), modificationTime);
    assertRefused(verification::run, ErrorCode.CONFLICT, "w0:b.csv has changed");
    Files.delete(file);
    assertRefused(verification::run, ErrorCode.CONFLICT, "w0:b.csv was removed");
    Files.writeString(file, HEADER + "2,Bern\n");
    addWorker("d.csv", HEADER);
    assertRefused(verification::run, ErrorCode.CONFLICT, "w1:d.csv was added");
    assertThat(scanCount).hasValue(3);
  }

  @Test
  void equalFilesNeedPolicyUnlessTheyHaveNoRows() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n", "c.csv", HEADER);
    addWorker("b.csv", HEADER + "1,Oslo\n", "c.csv", HEADER);
    assertRefused(
        () -> buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REFUSE),
        ErrorCode.INVALID_INPUT,
        "w0:a.csv and w1:b.csv",
        "--equal-files");
    assertThat(buildSnapshot(4, EqualFiles.DISTINCT).countRows()).isEqualTo(2);
    assertThat(buildSnapshot(2, EqualFiles.REPLICAS).shards().getFirst().locations())
        .containsExactly(new ShardLocation("w0", "a.csv"), new ShardLocation("w1", "b.csv"));
    assertRefused(
        () -> buildSnapshot(4, EqualFiles.REPLICAS), ErrorCode.INVALID_INPUT, "Found 2 shards");
    Files.delete(directory.resolve("w1/b.csv"));
    assertThat(buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REFUSE).shards()).hasSize(3);
  }

  @Test
  void refusesReplicasThatDiffer() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n");
    addWorker("a.csv", HEADER + "1,Bern\n");
    assertRefused(
        () -> buildSnapshot(ANY_SHARD_COUNT, EqualFiles.REPLICAS),
        ErrorCode.INVALID_INPUT,
        "w0:a.csv",
        "w1:a.csv",
        "differ");
    assertRefused(
        () -> buildManifest("w0:a.csv w1:a.csv"), ErrorCode.INVALID_INPUT, "differ", "'shard-0'");
  }

  @Test
  void manifestNamesShardsAndReplicas() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n", "ignored.csv", "x\n");
    addWorker("b.csv", HEADER + "1,Oslo\n", "c.csv", HEADER + "2,Bern\n");
    addWorker();
    Snapshot snapshot = buildManifest("w1:c.csv", "w0:a.csv w1:b.csv");
    assertThat(snapshot.shards()).extracting(Shard::id).containsExactly("shard-0", "shard-1");
    assertThat(snapshot.shards())
        .extracting(shard -> shard.locations().size())
        .containsExactly(1, 2);
    assertRefused(
        () -> buildManifest("w0:a.csv", "w0:./a.csv"), ErrorCode.INVALID_ARGUMENT, "twice");
    assertRefused(() -> buildManifest("w9:a.csv"), ErrorCode.INVALID_ARGUMENT, "not registered");
    assertRefused(() -> buildManifest("w0:missing.csv"), ErrorCode.INVALID_INPUT, "missing.csv");
    assertRefused(
        () -> buildManifest("w0:../w1/c.csv"),
        ErrorCode.PERMISSION_DENIED,
        "outside the data root");
  }

  @Test
  void overlappingPatternsListFileOnceAndEachMustMatch() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n");
    Files.createSymbolicLink(directory.resolve("w0/link.csv"), Path.of("a.csv"));
    assertThat(buildPatterns("a.csv", "link.csv", "*.csv", ".").shards())
        .extracting(Shard::id)
        .containsExactly("a.csv");
    assertRefused(() -> buildPatterns("a.csv", "typo.csv"), ErrorCode.INVALID_ARGUMENT, "typo.csv");
  }

  @Test
  void refusesTableWithoutContent() throws IOException {
    addWorker("a.csv", "\n");
    assertRefused(() -> buildPatterns("a.csv"), ErrorCode.INVALID_INPUT, "no columns");
  }

  @Test
  void scansEachFileOfThousandWorkersOnce() throws IOException {
    for (int i = 0; i < 1000; i++) {
      addWorker("a.csv", HEADER + i + ",Oslo\n", "b.csv", HEADER + i + ",Bern\n");
    }
    assertThat(buildSnapshot(2000, EqualFiles.REFUSE).countRows()).isEqualTo(2000);
    assertThat(scanCount).hasValue(2000);
  }

  @Test
  void readsRowOnlyFromUnchangedFile() throws IOException {
    String text =
        HEADER + IntStream.range(0, 200_000).mapToObj(i -> i + ",\n").collect(Collectors.joining());
    addWorker("a.csv", text);
    Snapshot snapshot = buildPatterns("a.csv");
    IntFunction<ReadRow> request =
        rowIndex ->
            new ReadRow(
                TAG,
                ShardFile.ofLocalPath("a.csv"),
                snapshot.schema(),
                snapshot.shards().getFirst().checksum(),
                new int[] {0, 1},
                new long[] {rowIndex});
    for (int rowIndex : new int[] {0, 4096, 199_999}) {
      assertThat(
              ViolationFile.decodeValues(
                  transport.call("w0", request.apply(rowIndex)).blocks().getFirst().data(), 0, 2))
          .containsExactly(String.valueOf(rowIndex).getBytes(StandardCharsets.UTF_8), null);
    }
    assertRefused(
        () -> transport.call("w0", request.apply(200_000)),
        ErrorCode.INVALID_ARGUMENT,
        "rowCount=200000");
    Files.writeString(directory.resolve("w0/a.csv"), text + "7,Oslo\n");
    assertRefused(
        () -> transport.call("w0", request.apply(0)), ErrorCode.SHARD_UNAVAILABLE, "has changed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void refusesANumberedSetThatLacksAFile(int missingIndex) throws IOException {
    for (int index = 0; index < 4; index++) {
      if (index != missingIndex) {
        addWorker("t/part-%05d-of-00004.csv".formatted(index), HEADER + index + ",Oslo\n");
      }
    }
    for (String pattern : List.of("t", "t/*.csv", "*/part-*")) {
      assertRefused(
          () -> buildOnCluster(3, ANY_SHARD_COUNT, EqualFiles.REFUSE, pattern),
          ErrorCode.INVALID_INPUT,
          "-of-00004.csv",
          "is missing");
    }
    assertThat(buildOnCluster(3, 3, EqualFiles.REFUSE, "t").countRows()).isEqualTo(3);
  }

  @Test
  void refusesANumberedSetThatLacksAFileWhosePathAnotherWorkerHas() throws IOException {
    addWorker("t/x-1-of-2.csv", HEADER + "1,Oslo\n", "t/x-2-of-2.csv", HEADER + "2,Oslo\n");
    addWorker("t/x-1-of-2.csv", HEADER + "3,Oslo\n", "t/x-2-of-2.csv", HEADER + "4,Oslo\n");
    assertThat(buildSnapshot(ANY_SHARD_COUNT, EqualFiles.DISTINCT).countRows()).isEqualTo(4);
    Files.delete(directory.resolve("w1/t/x-2-of-2.csv"));
    assertRefused(
        () -> buildSnapshot(ANY_SHARD_COUNT, EqualFiles.DISTINCT),
        ErrorCode.INVALID_INPUT,
        "x-2-of-2.csv",
        "is missing");
    assertThat(buildSnapshot(3, EqualFiles.DISTINCT).countRows()).isEqualTo(3);
  }

  @Test
  void checksTheStreamingSinkAboveADataRootThatIsALink() throws IOException {
    Path target = Files.createDirectory(directory.resolve("disk2"));
    Files.writeString(target.resolve("committed.csv"), HEADER);
    Files.writeString(
        Files.createDirectories(directory.resolve("sink/_spark_metadata")).resolve("0"),
        "v1\n{\"path\":\"file:///sink/shard=0/committed.csv\"}");
    var dataRoot =
        DirectoryDataRoot.createConfined(
            Files.createSymbolicLink(directory.resolve("sink/shard=0"), target));
    ListFiles request = new ListFiles(List.of("*.csv"));
    assertThat(request.listUnder(dataRoot).paths()).containsExactly("committed.csv");
    Files.writeString(target.resolve("failed.csv"), HEADER);
    assertRefused(
        () -> request.listUnder(dataRoot),
        ErrorCode.INVALID_INPUT,
        "failed.csv",
        "_spark_metadata");
  }

  @Test
  void acceptsCompleteNumberedSetsAndSubsetsThatAPatternSelects() throws IOException {
    addWorker(
        "a/x-1-of-2.csv",
        HEADER + "1,Oslo\n",
        "a/x-2-of-2.csv",
        HEADER + "2,Oslo\n",
        "b/x-1-of-2.csv",
        HEADER + "3,Oslo\n");
    assertThat(buildPatterns("a").countRows()).isEqualTo(2);
    assertThat(buildPatterns("*/x-1-*").countRows()).isEqualTo(2);
    assertThat(buildPatterns("b/x-1-of-2.csv").countRows()).isEqualTo(1);
    assertRefused(() -> buildPatterns("."), ErrorCode.INVALID_INPUT, "x-2-of-2.csv", "is missing");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.csv.bak",
        "a.csv~",
        "a.csv.~1~",
        "a.csv.orig",
        "a.csv.gz",
        "a - Copy.csv",
        "a copy 2.csv",
        "a_old.csv",
        "a - Kopie.csv",
        "a (1).csv",
        "a.bak.csv"
      })
  void refusesAFileThatIsNamedAsACopyOfAnother(String name) throws IOException {
    addWorker("t/a.csv", HEADER + "1,Oslo\n", "t/" + name, HEADER + "1,Bern\n");
    // With a count, the copy could stand in for a missing shard.
    for (int shardCount : new int[] {ANY_SHARD_COUNT, 2}) {
      assertRefused(
          () -> buildOnCluster(1, shardCount, EqualFiles.REFUSE, "t"),
          ErrorCode.INVALID_INPUT,
          name,
          "copy of t/a.csv");
    }
    assertThat(buildOnCluster(1, 2, EqualFiles.DISTINCT, "t").countRows()).isEqualTo(2);
    assertRefused(() -> buildPatterns("t/a.csv", "t/" + name), ErrorCode.INVALID_INPUT, "copy of");
    assertThat(buildPatterns("t", "t/" + name).countRows()).isEqualTo(2);
  }

  @Test
  void refusesADirectoryThatHasLostAFileWithoutACountInItsName() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n", "b.csv", HEADER + "1,Bern\n");
    Files.delete(directory.resolve("w0/b.csv"));
    assertRefused(
        () -> buildSnapshot(NO_SHARD_COUNT, EqualFiles.REFUSE),
        ErrorCode.INVALID_INPUT,
        "--expect-shards");
    assertRefused(
        () -> buildSnapshot(2, EqualFiles.REFUSE), ErrorCode.INVALID_INPUT, "Found 1 shards");
  }

  @Test
  void refusesADivergedReplicaWithAnUnrelatedName() throws IOException {
    addWorker("a.csv", HEADER + "1,Oslo\n2,Bern\n");
    addWorker("b.csv", HEADER + "1,Oslo\n2,Rome\n");
    assertRefused(
        () -> buildSnapshot(NO_SHARD_COUNT, EqualFiles.REFUSE),
        ErrorCode.INVALID_INPUT,
        "--expect-shards");
    assertRefused(
        () -> buildSnapshot(1, EqualFiles.REFUSE), ErrorCode.INVALID_INPUT, "Found 2 shards");
  }

  @Test
  void refusesAFileThatAStreamingSinkHasNotCommitted() throws IOException {
    addWorker(
        "t/a b.csv",
        HEADER + "1,Oslo\n",
        "t/day=1/b.csv",
        HEADER + "2,Bern\n",
        "t/_spark_metadata/9.compact",
        "v1\n{\"path\":\"file:///old/t/a%20b.csv\",\"action\":\"add\"}",
        "t/_spark_metadata/10",
        "v1\n{\"path\":\"file:///old/t/day=1/b.csv\",\"action\":\"add\"}");
    assertThat(buildPatterns("t/day=1").countRows()).isEqualTo(1);
    Path movedFile = Files.move(directory.resolve("w0/t/day=1/b.csv"), directory.resolve("b"));
    assertRefused(() -> buildPatterns("t"), ErrorCode.INVALID_INPUT, "b.csv", "is missing");
    Files.move(movedFile, directory.resolve("w0/t/day=1/b.csv"));
    assertThat(buildPatterns("t").countRows()).isEqualTo(2);
    Files.writeString(directory.resolve("w0/t/day=1/retried.csv"), HEADER + "2,Bern\n3,Rome\n");
    assertRefused(
        () -> buildPatterns("t"), ErrorCode.INVALID_INPUT, "retried.csv", "_spark_metadata");
  }

  private static void assertRefused(
      ThrowingCallable call, ErrorCode expectedCode, String... expectedTexts) {
    assertThatThrownBy(call)
        .hasFieldOrPropertyWithValue("code", expectedCode)
        .hasMessageContainingAll(expectedTexts);
  }

  private Snapshot buildSnapshot(int expectedShardCount, EqualFiles equalFiles) {
    return buildOnCluster(workerIds.size(), expectedShardCount, equalFiles, "*");
  }

  private Snapshot buildOnCluster(
      int declaredWorkerCount, int expectedShardCount, EqualFiles equalFiles, String... patterns) {
    return new DiskTable(
            transport,
            workerIds,
            declaredWorkerCount,
            new SnapshotDefinition(
                "table",
                List.of(patterns),
                List.of(),
                expectedShardCount,
                equalFiles,
                InputOptions.DEFAULT))
        .createSnapshot(TAG);
  }

  private Snapshot buildPatterns(String... patterns) {
    return SnapshotBuilder.build(
        transport,
        workerIds,
        TAG,
        SnapshotDefinition.ofPatterns("table", List.of(patterns), InputOptions.DEFAULT));
  }

  /** Each argument lists the replicas of one shard as {@code worker:path}. */
  private Snapshot buildManifest(String... replicaLists) {
    List<ManifestShard> shards = new ArrayList<>();
    for (String replicas : replicaLists) {
      shards.add(
          new ManifestShard(
              "shard-" + shards.size(),
              Stream.of(replicas.split(" "))
                  .map(replica -> replica.split(":"))
                  .map(parts -> new ShardLocation(parts[0], parts[1]))
                  .toList()));
    }
    return SnapshotBuilder.build(
        transport,
        workerIds,
        TAG,
        SnapshotDefinition.ofManifest("table", shards, InputOptions.DEFAULT));
  }

  private void addWorker(String... namesAndContents) throws IOException {
    String workerId = "w" + workerIds.size();
    Path rootDirectory = Files.createDirectory(directory.resolve(workerId));
    for (int i = 0; i < namesAndContents.length; i += 2) {
      Path file = rootDirectory.resolve(namesAndContents[i]);
      Files.createDirectories(file.getParent());
      Files.writeString(file, namesAndContents[i + 1]);
    }
    transport.addNode(
        workerId,
        SnapshotWorker.createRouter(workerId, rootDirectory, transport, computePool, scanCount));
    workerIds.add(workerId);
  }
}
