package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.MemoryPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentCacheTest {
  private static final int SEGMENT_BYTES = 100_000;
  private static final SegmentProtocol.CopiedEncoding ENCODING =
      new SegmentProtocol.CopiedEncoding(
          new EncodingId("snapshot", List.of(new ColumnVersion(0, "run"))).format(),
          List.of(new Encoding.Column(8, 0, 0, 0)));

  /** Fits the entries of four segments of one column and chunk. */
  private static final int MAX_HEAP_BYTES = 5000;

  @TempDir Path path;

  @Test
  void evictsTheOldestIdleCopiesAboveTheHeapLimit() {
    assertThat(addTenSegments(/* activeNanos= */ -1)).containsExactlyInAnyOrder(6, 7, 8, 9);
  }

  @Test
  void keepsActiveCopiesAboveTheHeapLimit() {
    assertThat(addTenSegments(/* activeNanos= */ Long.MAX_VALUE)).hasSize(10);
  }

  /** Returns the ids of the segments that remain. */
  private List<Integer> addTenSegments(long activeNanos) {
    CacheDirectory directory =
        new CacheDirectory(new EngineConfig("w", 1, 1 << 20, path, 1 << 30, true, 64));
    BlockCache blocks = new BlockCache(new MemoryPool(1 << 20), directory);
    try (SegmentCache segments = new SegmentCache(directory, MAX_HEAP_BYTES, activeNanos)) {
      byte[] data = BitPacking.pack(new long[] {1}, 1);
      for (int segmentId = 0; segmentId < 10; segmentId++) {
        BlockStore store = blocks.createPersistentStore(0);
        BlockStore.Block[] chunk = {store.appendVerified(data, BlockStore.computeChecksum(data))};
        segments.addSegment(
            new StoredSegment(
                ENCODING, segmentId, 0, new int[] {1}, List.<BlockStore.Block[]>of(chunk), store));
        // The order of eviction needs distinct times of use.
        Futures.sleep(Duration.ofMillis(100));
      }
      return segments.retainSegments(ENCODING.id());
    }
  }

  @Test
  void onlyOtherFilesDisplaceAnActiveCopyAndNeverOneThatAJobReads() {
    CacheDirectory directory =
        new CacheDirectory(
            new EngineConfig("w", 1, 1 << 20, path, SEGMENT_BYTES * 5 / 2, true, 64));
    BlockCache blocks = new BlockCache(new MemoryPool(1 << 20), directory);
    try (SegmentCache segments = new SegmentCache(directory)) {
      directory.addEvictor(segments::evictIdle);
      directory.setLastEvictor(segments::evictUnused);
      long[] codes = LongStream.range(0, SEGMENT_BYTES).map(row -> row % 256).toArray();
      byte[] data = BitPacking.pack(codes, codes.length);
      for (int segmentId = 0; segmentId < 2; segmentId++) {
        BlockStore store = blocks.createPersistentStore(0);
        BlockStore.Block[] chunk = {store.appendVerified(data, BlockStore.computeChecksum(data))};
        segments.addSegment(
            new StoredSegment(
                ENCODING,
                segmentId,
                0,
                new int[] {codes.length},
                List.<BlockStore.Block[]>of(chunk),
                store));
      }
      Objects.requireNonNull(segments.findSegment(ENCODING.id(), 0)).readCodes(0, 0, codes);

      assertThatThrownBy(() -> segments.freeSpace(SEGMENT_BYTES))
          .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
      assertThat(segments.retainSegments(ENCODING.id())).hasSize(2);

      directory.reserve(SEGMENT_BYTES);
      assertThatThrownBy(() -> directory.reserve(SEGMENT_BYTES))
          .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
      assertThat(segments.retainSegments(ENCODING.id())).containsExactly(0);
    }
  }
}
