package dev.keymine.engine.encoding.store;

import static dev.keymine.engine.encoding.store.CacheDescriptorsTest.CODES;
import static dev.keymine.engine.encoding.store.CacheDescriptorsTest.ENCODING;
import static dev.keymine.engine.encoding.store.CacheDescriptorsTest.SHARD_KEY;
import static dev.keymine.engine.encoding.store.CacheDescriptorsTest.VERSION;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.LostShards;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An I/O error hides a file of codes until it is readable, and only damage deletes it. */
class CacheReadErrorTest {
  /** A read of the first page, which is never mapped, fails with EIO. */
  private static final Path FAILING_FILE = Path.of("/proc/self/mem");

  /** Exceeds the longest delay of a retry. */
  private static final int ROUND_COUNT = 100;

  enum FileKind {
    SEGMENT,
    SHARD
  }

  @TempDir Path path;
  private CacheDirectory directory;
  private BlockCache blocks;
  private SegmentCache segments;
  private EncodedShardCache shards;

  @BeforeEach
  void openCaches() {
    directory = new CacheDirectory(new SharedDisk(path), 1L << 30);
    // The pool holds no block, so every read uses the file.
    blocks = new BlockCache(new MemoryPool(1), directory);
    segments = new SegmentCache(directory, Long.MAX_VALUE, /* activeNanos= */ -1);
    shards = new EncodedShardCache();
  }

  @AfterEach
  void closeCaches() {
    segments.close();
    shards.close();
  }

  @ParameterizedTest
  @CsvSource({"SEGMENT, false", "SEGMENT, true", "SHARD, false", "SHARD, true"})
  void hidesAFileUntilItIsReadable(FileKind kind, boolean failsLookup) throws IOException {
    Path file = addFile(kind);
    injectFault(file, failsLookup ? file : FAILING_FILE);
    assertReadFails(kind);
    assertThat(directory.disk.getHealth().isDegraded()).isEqualTo(!failsLookup);
    retryFailedReads();
    assertNotListed(kind);

    removeFault(file);
    retryFailedReads();
    assertReadable(kind);
  }

  @ParameterizedTest
  @CsvSource({"SEGMENT, false", "SEGMENT, true", "SHARD, false", "SHARD, true"})
  void recoversAFileThatWasUnreadableAtTheStart(FileKind kind, boolean failsLookup)
      throws IOException {
    Path file = addFile(kind);
    closeCaches();
    openCaches();
    if (failsLookup) {
      injectFault(file, file);
    }
    CacheFile existing = CacheFile.openExisting(directory, List.of(file));
    if (!failsLookup) {
      injectFault(file, FAILING_FILE);
    }
    recoverFile(kind, existing);
    retryFailedReads();
    assertNotListed(kind);

    removeFault(file);
    retryFailedReads();
    assertReadable(kind);
  }

  @ParameterizedTest
  @EnumSource
  void replacesAnUnreadableFile(FileKind kind) throws IOException {
    injectFault(addFile(kind), FAILING_FILE);
    assertReadFails(kind);

    addFile(kind);
    retryFailedReads();

    assertReadable(kind);
    assertThat(directory.recoverFiles()).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void deletesAnUnreadableFileWithItsSnapshot(FileKind kind) throws IOException {
    injectFault(addFile(kind), FAILING_FILE);
    assertReadFails(kind);

    segments.listSnapshotIds().forEach(segments::dropSnapshot);
    shards.listSnapshotIds().forEach(shards::dropSnapshot);

    assertThat(directory.recoverFiles()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void evictsAFileThatWasNeverRecovered(FileKind kind) throws IOException {
    Path file = addFile(kind);
    closeCaches();
    openCaches();
    injectFault(file, file);
    recoverFile(kind, CacheFile.openExisting(directory, List.of(file)));

    assertThat(segments.evictIdle() || shards.evictOne()).isTrue();

    assertThat(directory.recoverFiles()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SEGMENT, 0", "SEGMENT, 4096", "SHARD, 0", "SHARD, 4096"})
  void deletesATruncatedOrCorruptFile(FileKind kind, int sizeBytes) throws IOException {
    Path file = Files.write(addFile(kind), new byte[sizeBytes]);
    assertReadFails(kind);
    assertThat(file).doesNotExist();

    Files.write(file, new byte[sizeBytes]);
    recoverFile(kind, CacheFile.openExisting(directory, List.of(file)));
    assertThat(file).doesNotExist();
  }

  @Test
  void retriesOtherFilesWhileOneReadHangs() {
    ReadRetrier retrier = new ReadRetrier();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    AtomicInteger hungReadCount = new AtomicInteger();
    AtomicInteger otherReadCount = new AtomicInteger();
    retrier.scheduleRetry(
        blocks.createPersistentStore(0),
        () -> {
          if (hungReadCount.incrementAndGet() == 1) {
            resumption.join();
            throw new KeymineException(ErrorCode.STATE_LOST, "EIO", new IOException());
          }
        },
        () -> {});
    try {
      assertThat(CompletableFuture.runAsync(retrier::runRound))
          .succeedsWithin(Duration.ofSeconds(30));
      retrier.scheduleRetry(
          blocks.createPersistentStore(0), otherReadCount::incrementAndGet, () -> {});
      retrier.runRound();

      waitUntil(() -> otherReadCount.get() == 1);
      assertThat(hungReadCount).hasValue(1);
    } finally {
      resumption.complete(true);
    }
    waitUntil(
        "the read is repeated after its late error",
        () -> {
          retrier.runRound();
          return hungReadCount.get() == 2;
        });
  }

  @Test
  void expiresIdleSegmentsWhileARetryHoldsTheLockOfItsFile() throws IOException {
    BlockStore store = blocks.createPersistentStore(0);
    segments.addSegment(CacheDescriptorsTest.createSegment(store));
    injectFault(directory.recoverFiles().getFirst().getFirst(), FAILING_FILE);
    assertReadFails(FileKind.SEGMENT);
    store.markIdle(Duration.ofDays(1).toNanos());

    synchronized (store.getFile()) {
      assertThat(CompletableFuture.runAsync(segments::expireIdle))
          .succeedsWithin(Duration.ofSeconds(20));
    }
  }

  /** The file becomes a named pipe, whose opening blocks until it has a writer. */
  @Test
  void dropsASnapshotWhileAReadOfItsFileHangs() throws Exception {
    Path file = addFile(FileKind.SHARD);
    Path pipe = path.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    injectFault(file, pipe);
    Thread read = Thread.ofPlatform().start(() -> assertReadFails(FileKind.SHARD));
    Thread deletion = new Thread(() -> shards.dropSnapshot(SHARD_KEY.snapshotId()));
    try {
      waitUntil(() -> Arrays.toString(read.getStackTrace()).contains("RandomAccessFile.open"));
      deletion.start();

      assertThat(deletion.join(Duration.ofSeconds(10))).as("the deletion is not blocked").isTrue();
      assertThat(directory.recoverFiles()).isEmpty();
    } finally {
      new RandomAccessFile(pipe.toFile(), "rw").close();
      read.join();
    }
  }

  @ParameterizedTest
  @CsvSource({"SEGMENT, false", "SEGMENT, true", "SHARD, false", "SHARD, true"})
  void keepsAnUnreadableFileThatAJobNeedsInAFullCache(FileKind kind, boolean restarts)
      throws IOException {
    Path file = addFile(kind);
    if (restarts) {
      closeCaches();
      openCaches();
      injectFault(file, file);
      recoverFile(kind, CacheFile.openExisting(directory, List.of(file)));
    } else {
      injectFault(file, FAILING_FILE);
      assertReadFails(kind);
    }
    segments.pinSegments(
        List.of(new LostShards(EncodingId.parse(ENCODING.id()).snapshotId(), List.of(0))));
    shards.pinSnapshots(List.of(new LostShards(SHARD_KEY.snapshotId(), List.of(1))));

    assertThat(segments.evictIdle() || shards.evictOne() || segments.evictUnused()).isFalse();

    removeFault(file);
    retryFailedReads();
    assertReadable(kind);
  }

  private Path addFile(FileKind kind) {
    BlockStore store = blocks.createPersistentStore(0);
    switch (kind) {
      case SEGMENT -> segments.addSegment(CacheDescriptorsTest.createSegment(store));
      case SHARD -> shards.addFile(SHARD_KEY, CacheDescriptorsTest.createColumnFile(store));
    }
    return directory.recoverFiles().getFirst().getFirst();
  }

  private void recoverFile(FileKind kind, CacheFile file) {
    switch (kind) {
      case SEGMENT -> segments.recoverFile(blocks.openPersistentStore(file));
      case SHARD -> shards.recoverFile(blocks.openPersistentStore(file), 0);
    }
  }

  /** Replaces {@code file} with a link. A link to itself makes every system call on it fail. */
  private void injectFault(Path file, Path linkTarget) throws IOException {
    Files.move(file, path.resolve("intact"));
    Files.createSymbolicLink(file, linkTarget);
  }

  private void removeFault(Path file) throws IOException {
    assertThat(file).as("the cache has not deleted it").isSymbolicLink();
    Files.move(path.resolve("intact"), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private void retryFailedReads() {
    for (int i = 0; i < ROUND_COUNT; i++) {
      segments.retryFailedReads();
      shards.retryFailedReads();
    }
  }

  private @Nullable EncodedShard findCodes(FileKind kind) {
    return switch (kind) {
      case SEGMENT -> segments.findSegment(ENCODING.id(), 0);
      case SHARD -> shards.findShard(SHARD_KEY.snapshotId(), 0, List.of(VERSION));
    };
  }

  private long[] readCodes(FileKind kind) {
    long[] codes = new long[CODES.length];
    Objects.requireNonNull(findCodes(kind)).readCodes(0, 0, codes);
    return codes;
  }

  private void assertReadFails(FileKind kind) {
    assertThatThrownBy(() -> readCodes(kind))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
    assertNotListed(kind);
  }

  private void assertNotListed(FileKind kind) {
    assertThat(findCodes(kind)).isNull();
    assertThat(segments.listSegments()).isEmpty();
    assertThat(segments.retainSegments(ENCODING.id())).isEmpty();
    assertThat(shards.listColumns(SHARD_KEY.snapshotId())).isEmpty();
  }

  private void assertReadable(FileKind kind) {
    assertThat(segments.listSegments().size() + shards.listColumns(SHARD_KEY.snapshotId()).size())
        .isOne();
    assertThat(readCodes(kind)).isEqualTo(CODES);
  }
}
