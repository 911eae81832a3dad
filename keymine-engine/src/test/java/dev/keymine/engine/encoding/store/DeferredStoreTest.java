package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredStoreTest {
  @TempDir Path path;

  /** The smaller pool makes some blocks go through the page cache, between direct writes. */
  @ParameterizedTest
  @ValueSource(ints = {8 << 20, 256 << 20})
  void keepsEveryBlockThroughEvictionsAndABackgroundWrite(int memoryBytes) throws IOException {
    CacheDirectory directory = new CacheDirectory(new SharedDisk(path), 1L << 30);
    MemoryPool pool = new MemoryPool(memoryBytes);
    BlockStore store = new BlockCache(pool, directory).createPersistentStore(Long.MAX_VALUE);
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> contents = new ArrayList<>();
    List<BlockStore.Block> blocks = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      contents.add(new byte[random.nextInt(1 << random.nextInt(23))]);
      random.nextBytes(contents.getLast());
      blocks.add(store.append(contents.getLast()));
      store.evictBlocks(i == 100 ? 1 : 0);
    }

    BackgroundWriter writer = new BackgroundWriter();
    writer.submitWrite(
        store,
        () -> {
          store.flushBlocks(blocks);
          store.getFile().publishFile("test");
        });
    store.evictBlocks(Long.MAX_VALUE);
    writer.awaitAllWrites();

    assertThat(pool.getReservedBytes()).isZero();
    for (int i = 0; i < blocks.size(); i++) {
      assertThat(Arrays.equals(store.readOnce(blocks.get(i)), contents.get(i)))
          .as("block %d", i)
          .isTrue();
    }
    assertThat(directory.recoverFiles()).hasSize(1);
    assertThat(Files.size(directory.recoverFiles().getFirst().getFirst()))
        .isEqualTo(store.getFile().getSizeBytes())
        .isLessThan(contents.stream().mapToLong(content -> content.length).sum() + (1 << 20));
    store.delete();
    assertThat(directory.recoverFiles()).isEmpty();
  }
}
