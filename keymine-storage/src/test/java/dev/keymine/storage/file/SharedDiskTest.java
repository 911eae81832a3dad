package dev.keymine.storage.file;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.file.DiskUse.Tier;
import dev.keymine.testsupport.SmallDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A full budget and a full file system evict in the same order. */
class SharedDiskTest {
  private static final List<Tier> ALL_TIERS =
      List.of(Tier.IDLE_CACHE, Tier.OUTPUTS, Tier.COPIES, Tier.SOLE_OUTPUTS);

  private static final Map<DiskUse, Integer> TIER_COUNTS =
      Map.of(
          DiskUse.DATA, 4,
          DiskUse.OPTIONAL_DATA, 1,
          DiskUse.CODES, 4,
          DiskUse.OPTIONAL_CODES, 1,
          DiskUse.SPILL, 4,
          DiskUse.OUTPUT, 1,
          DiskUse.SOLE_OUTPUT, 3);

  @TempDir Path directory;

  @Test
  void evictsByTierForItsBudget() {
    for (DiskUse use : DiskUse.values()) {
      if (use.isInBudget()) {
        SharedDisk disk = new SharedDisk(directory);
        disk.setCapacityBytes(1);
        List<Tier> evictedTiers = addEvictors(disk);

        assertThatThrownBy(() -> disk.reserveBytes(use, 2))
            .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);

        assertThat(evictedTiers).isEqualTo(ALL_TIERS.subList(0, TIER_COUNTS.get(use)));
      }
    }
  }

  @Test
  void evictsByTierForAFullFileSystem() throws Exception {
    SmallDisk.runMain(FullFileSystem.class, directory, 1);
  }

  @Test
  void seesTheSpaceThatAConcurrentEvictionFrees() throws Exception {
    SmallDisk.runMain(ConcurrentEviction.class, directory, 4);
  }

  static final class ConcurrentEviction {
    private static final int CACHE_BYTES = 3 << 20;
    private static final int REQUIRED_BYTES = 2 << 20;

    private ConcurrentEviction() {}

    public static void main(String[] arguments) throws Exception {
      Path cacheFile = Files.write(Path.of(arguments[0], "cache"), new byte[CACHE_BYTES]);
      SharedDisk disk = new SharedDisk(cacheFile.getParent());
      disk.addExistingBytes(DiskUse.CODES, CACHE_BYTES);
      FutureTask<OptionalLong> secondRequest =
          new FutureTask<>(() -> disk.freeSpace(REQUIRED_BYTES));
      disk.addEvictor(
          Tier.IDLE_CACHE,
          () -> {
            Thread thread = Thread.ofPlatform().start(secondRequest);
            waitUntil(() -> thread.getState() == Thread.State.BLOCKED);
            return cacheFile.toFile().delete();
          });

      assertThat(disk.freeSpace(REQUIRED_BYTES).orElseThrow()).isGreaterThan(REQUIRED_BYTES);
      assertThat(secondRequest.get().orElseThrow()).isGreaterThan(REQUIRED_BYTES);
    }
  }

  static final class FullFileSystem {
    private FullFileSystem() {}

    public static void main(String[] arguments) throws IOException {
      Path file = Path.of(arguments[0], "file");
      for (DiskUse use : DiskUse.values()) {
        SharedDisk disk = new SharedDisk(file.getParent());
        List<Tier> evictedTiers = addEvictors(disk);

        try (OutputStream output = disk.openStream(use, file, /* appends= */ false)) {
          assertThatIOException().isThrownBy(() -> output.write(new byte[2 << 20]));
        }

        assertThat(evictedTiers).isEqualTo(ALL_TIERS.subList(0, TIER_COUNTS.get(use)));
        Files.delete(file);
      }
    }
  }

  /** Gives each tier one entry of no size, and returns the list of those that get evicted. */
  private static List<Tier> addEvictors(SharedDisk disk) {
    List<Tier> evictedTiers = new ArrayList<>();
    for (Tier tier : ALL_TIERS.reversed()) {
      disk.addEvictor(tier, () -> !evictedTiers.contains(tier) && evictedTiers.add(tier));
    }
    return evictedTiers;
  }
}
