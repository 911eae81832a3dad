package dev.keymine.engine.encoding.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.AdoptDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.store.BlockCache;
import dev.keymine.engine.encoding.store.CacheDirectory;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedDictionariesTest {
  private static final JobTag TAG = new JobTag("job", 1, "ana", JobOptions.Priority.NORMAL);
  private static final int MAX_HEAP_BYTES = 20_000;
  private static final int SNAPSHOT_COUNT = 40;

  @TempDir Path path;

  @Test
  void evictsTheOldestSnapshotsAboveTheHeapLimit() {
    try (SavedDictionaries dictionaries = createDictionaries()) {
      for (int i = 0; i < SNAPSHOT_COUNT; i++) {
        saveDictionary(dictionaries, "s" + i, new ColumnVersion(0, "run" + i));
      }
      assertThat(dictionaries.listSnapshotIds()).hasSizeLessThan(20).contains("s35", "s39");
    }
  }

  @Test
  void keepsAllGenerationsOfTheNewestSnapshot() {
    try (SavedDictionaries dictionaries = createDictionaries()) {
      ColumnVersion version = new ColumnVersion(0, "run");
      saveDictionary(dictionaries, "s0", version);
      for (int i = 1; i < SNAPSHOT_COUNT; i++) {
        dictionaries.adoptDictionaries(new AdoptDictionaries("s" + i, 1, Set.of("s" + (i - 1))));
        version = version.createChild("%016d".formatted(i));
        saveDictionary(dictionaries, "s" + i, version);
      }
      assertThat(dictionaries.listSnapshotIds()).containsOnly("s39");
      assertThat(dictionaries.readGenerations(version, 0, 0)).hasSize(SNAPSHOT_COUNT);
    }
  }

  /** Like a run, each snapshot extends the version of its predecessor only if that is listed. */
  @Test
  void boundsTheGenerationsOfTheNewestSnapshot() {
    try (SavedDictionaries dictionaries = createDictionaries()) {
      ColumnVersion version = new ColumnVersion(0, "run");
      saveDictionary(dictionaries, "s0", version);
      int maxFileCount = 0;
      for (int i = 1; i < SNAPSHOT_COUNT; i++) {
        String snapshotId = "s" + i;
        String runId = "%016d".formatted(i);
        dictionaries.adoptDictionaries(new AdoptDictionaries(snapshotId, 1, Set.of("s" + (i - 1))));
        version =
            listVersions(dictionaries, snapshotId).contains(version)
                ? version.createChild(runId)
                : new ColumnVersion(0, runId);
        saveDictionary(dictionaries, snapshotId, version);
        dictionaries.dropReplaced(new EncodingId(snapshotId, List.of(version)));

        assertThat(listVersions(dictionaries, snapshotId)).contains(version);
        maxFileCount =
            Math.max(
                maxFileCount, Collections.frequency(dictionaries.listSnapshotIds(), snapshotId));
      }
      // A file takes between 1,200 and 2,000 bytes.
      assertThat(maxFileCount).isBetween(MAX_HEAP_BYTES / 2000, MAX_HEAP_BYTES / 1200);
    }
  }

  private static List<ColumnVersion> listVersions(
      SavedDictionaries dictionaries, String snapshotId) {
    return dictionaries.listDictionaries(snapshotId).stream()
        .map(SavedDictionary::version)
        .toList();
  }

  private SavedDictionaries createDictionaries() {
    CacheDirectory directory = new CacheDirectory(new SharedDisk(path), 1 << 30);
    return new SavedDictionaries(
        new BlockCache(new MemoryPool(1 << 20), directory), MAX_HEAP_BYTES);
  }

  private static void saveDictionary(
      SavedDictionaries dictionaries, String snapshotId, ColumnVersion version) {
    dictionaries.saveDictionary(
        new OpenRun(TAG, snapshotId, 1, List.of("w"), 1, List.of(), true),
        version,
        null,
        new int[] {0},
        _ ->
            new SavedDictionaries.Partition(
                new PackedValues(1, new byte[] {1}, new byte[] {7}), new long[0]));
  }
}
