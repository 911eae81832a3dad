package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.TextEvidence;
import dev.keymine.testsupport.Prerequisites;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The descriptors of a cache do not grow with its files, and a failed open deletes nothing. */
class CacheDescriptorsTest {
  private static final int FILE_COUNT = 1200;
  private static final int MAX_DESCRIPTOR_COUNT = 512;
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  static final long[] CODES = {3, 1, 2};
  static final ColumnVersion VERSION = new ColumnVersion(0, "run");
  private static final Encoding.Column STATISTICS = new Encoding.Column(2, 0, 0, 0);

  static final ShardKey SHARD_KEY = new ShardKey("snapshot", 0);
  static final CopiedEncoding ENCODING =
      new CopiedEncoding(
          new EncodingId("snapshot", List.of(VERSION)).format(), List.of(STATISTICS));

  @TempDir Path path;
  private CacheDirectory directory;

  /** Its pool holds no block, so every read uses the file. */
  private BlockCache blocks;

  @BeforeEach
  void createCache() {
    directory = new CacheDirectory(new SharedDisk(path), 1L << 30);
    blocks = new BlockCache(new MemoryPool(1), directory);
  }

  @Test
  void boundsTheDescriptorsOfPublishedFiles() throws IOException {
    assertBoundedDescriptors(() -> blocks.createPersistentStore(0));
  }

  @Test
  void boundsTheDescriptorsOfSpilledScratchStores() throws IOException {
    assertBoundedDescriptors(blocks::createScratchStore);

    BlockStore store = blocks.createScratchStore();
    var _ = store.append(createBlock(0, 0));
    assertThat(path.resolve("encoding")).as("a scratch file is unlinked").isEmptyDirectory();
    store.delete();
  }

  static ColumnFile createColumnFile(BlockStore store) {
    StoredColumn column =
        new StoredColumn(
            new EncodedColumn(new ColumnHeader(VERSION, "snapshot", new long[0]), STATISTICS),
            store,
            appendCodes(store));
    ShardContent content =
        new ShardContent(
            "key", new ScanShard.Result(1, "sum", CODES.length, new TextEvidence(false, false)));
    return new ColumnFile(content, new int[] {CODES.length}, Map.of(VERSION, column), store);
  }

  static StoredSegment createSegment(BlockStore store) {
    List<BlockStore.Block[]> chunks = List.<BlockStore.Block[]>of(appendCodes(store));
    return new StoredSegment(ENCODING, 0, 0, new int[] {CODES.length}, chunks, store);
  }

  @Test
  void keepsAShardWhoseFileCannotBeOpened() throws IOException {
    BlockStore store = blocks.createPersistentStore(0);
    try (EncodedShardCache cache = new EncodedShardCache()) {
      cache.addFile(SHARD_KEY, createColumnFile(store));

      assertOnlyDamageRemovesShard(store, () -> cache.findShard("snapshot", 0, List.of(VERSION)));
    }
  }

  @Test
  void keepsASegmentWhoseFileCannotBeOpened() throws IOException {
    BlockStore store = blocks.createPersistentStore(0);
    try (SegmentCache cache = new SegmentCache(directory)) {
      cache.addSegment(createSegment(store));

      assertOnlyDamageRemovesShard(store, () -> cache.findSegment(ENCODING.id(), 0));
    }
  }

  private static BlockStore.Block[] appendCodes(BlockStore store) {
    return new BlockStore.Block[] {store.append(BitPacking.pack(CODES, CODES.length))};
  }

  private void assertOnlyDamageRemovesShard(
      BlockStore store, Supplier<@Nullable EncodedShard> findShard) throws IOException {
    EncodedShard shard = Objects.requireNonNull(findShard.get());
    long[] codes = new long[CODES.length];
    Path file = directory.recoverFiles().getFirst().getFirst();
    // As at the limit of open files, the path is readable and the open fails.
    Path movedFile = Files.move(file, path.resolve("moved"));
    Files.createDirectory(file);
    assertThatThrownBy(() -> shard.readCodes(0, 0, codes))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
    assertThat(findShard.get()).as("the shard after a failed open").isNotNull();

    Files.delete(file);
    Files.move(movedFile, file);
    shard.readCodes(0, 0, codes);
    assertThat(codes).isEqualTo(CODES);

    store.getFile().releaseHandle();
    Files.delete(file);
    assertThatThrownBy(() -> shard.readCodes(0, 0, codes))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
    assertThat(findShard.get()).as("the shard whose file is missing").isNull();
  }

  private void assertBoundedDescriptors(Supplier<BlockStore> createStore) throws IOException {
    Prerequisites.requireProgram(
        Files.isDirectory(DESCRIPTORS), "The system has no " + DESCRIPTORS);
    List<BlockStore> stores = new ArrayList<>();
    List<List<BlockStore.Block>> blocksByStore = new ArrayList<>();
    try {
      for (int i = 0; i < FILE_COUNT; i++) {
        BlockStore store = createStore.get();
        stores.add(store);
        blocksByStore.add(
            List.of(store.append(createBlock(i, 0)), store.append(createBlock(i, 1))));
        if (store.isPersistent()) {
          store.getFile().publishFile("label");
        }
        assertThat(store.read(blocksByStore.get(i).get(1))).isEqualTo(createBlock(i, 1));
        if (i % 100 == 0) {
          assertThat(countDescriptors()).as("open descriptors").isLessThan(MAX_DESCRIPTOR_COUNT);
        }
      }
      for (int i = 0; i < FILE_COUNT; i++) {
        assertThat(stores.get(i).read(blocksByStore.get(i).get(0))).isEqualTo(createBlock(i, 0));
      }
      assertThat(countDescriptors()).as("open descriptors").isLessThan(MAX_DESCRIPTOR_COUNT);
    } finally {
      stores.forEach(BlockStore::delete);
    }
    assertThat(countDescriptors()).as("descriptors of deleted files").isZero();
    assertThat(path.resolve("encoding")).isEmptyDirectory();
  }

  private static byte[] createBlock(int storeIndex, int blockIndex) {
    return (storeIndex + "/" + blockIndex).getBytes(StandardCharsets.UTF_8);
  }

  /** Counts this process's descriptors of files in {@link #path}. */
  private int countDescriptors() throws IOException {
    Path realPath = path.toRealPath();
    int descriptorCount = 0;
    try (Stream<Path> links = Files.list(DESCRIPTORS)) {
      for (Path link : links.toList()) {
        try {
          descriptorCount += Files.readSymbolicLink(link).startsWith(realPath) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Another thread has closed it since the listing.
        }
      }
    }
    return descriptorCount;
  }
}
