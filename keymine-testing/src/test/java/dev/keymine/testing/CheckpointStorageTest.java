package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Version;
import dev.keymine.engine.checkpoint.LogProtocol.Append;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.engine.checkpoint.LogProtocol.ReadCommit;
import dev.keymine.engine.checkpoint.LogProtocol.ReadEntries;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One holder's copy of a log. */
@Timeout(120)
class CheckpointStorageTest {
  private static final String HOLDER_ID = getWorkerId(1);
  private static final JobTag TAG = createTag("job", 1);

  @TempDir Path directory;
  private FaultyCluster cluster;
  private Path file;
  private int entryBytes = 8;

  @BeforeEach
  void startCluster() {
    cluster = new FaultyCluster(directory, 2, FaultyCluster.Resources.DEFAULT);
    file = directory.resolve(HOLDER_ID, "checkpoints", "job.checkpoint");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitsOnlyWithAllRequiredEntries() {
    assertThat(appendEntries(createCommit(1, 0, 3, 1, 2, 3), 1, 3)).containsExactly(1);
    assertThat(readStoredIds()).isEmpty();

    assertThat(appendEntries(createCommit(1, 0, 3, 1, 2, 3), 2)).isEmpty();
    assertThat(readStoredIds()).containsExactly(1, 2, 3);
  }

  @Test
  void commitsTheLongestPrefixOfTheOptionalEntries() {
    assertThat(appendEntries(createCommit(1, 0, 1, 1, 2, 3, 4), 1, 2, 4)).containsExactly(2);

    assertThat(readStoredIds()).containsExactly(1, 2);
    assertThat(callHolder(new ReadCommit(TAG)).commit().progress()).isEqualTo(98);
  }

  @Test
  void ignoresALateCommit() {
    appendEntries(createCommit(1, 1, 1, 2), 2);
    appendEntries(createCommit(1, 0, 1, 1), 1);

    assertThat(readStoredIds()).containsExactly(2);
  }

  @Test
  void refusesADeposedDriverAfterARestart() {
    appendEntries(createCommit(2, 0, 1, 2), 2);
    restartHolder();

    assertThatThrownBy(() -> appendEntries(createCommit(1, 9, 1, 1), 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STALE_EPOCH);
    assertThat(readStoredIds()).containsExactly(2);
  }

  @Test
  void keepsTheCommitBeforeEachTornOrCorruptByte() throws IOException {
    appendEntries(createCommit(1, 0, 2, 1, 2), 1, 2);
    long firstCommitEnd = Files.size(file);
    appendEntries(createCommit(1, 1, 2, 1, 3), 3);
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] corrupt = intact.clone();
      corrupt[offset] ^= 1;
      for (byte[] content : List.of(Arrays.copyOf(intact, offset), corrupt)) {
        Files.write(file, content);
        restartHolder();

        assertThat(readStoredIds())
            .as("offset=%d", offset)
            .containsExactly(offset < firstCommitEnd ? new long[0] : new long[] {1, 2});
      }
    }
  }

  @Test
  void appendsAfterATornEntry() throws IOException {
    appendEntries(createCommit(1, 0, 1, 1), 1);
    long firstCommitEnd = Files.size(file);
    appendEntries(createCommit(1, 1, 2, 1, 2), 2);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) firstCommitEnd + 20));
    restartHolder();

    appendEntries(createCommit(1, 2, 2, 1, 3), 3);
    restartHolder();

    assertThat(readStoredIds()).containsExactly(1, 3);
  }

  @Test
  void reportsTheEntriesOfADeletedFileAsMissing() throws IOException {
    appendEntries(createCommit(1, 0, 2, 1, 2), 1, 2);
    Files.delete(file);

    assertThat(appendEntries(createCommit(1, 0, 2, 1, 2))).containsExactly(0, 1);
  }

  @Test
  void dropsReplacedEntriesFromItsFile() throws IOException {
    entryBytes = 1 << 20;
    appendEntries(createCommit(1, 0, 1, 1), 1);
    for (int id = 2; id <= 20; id++) {
      appendEntries(createCommit(1, id, 2, 1, id), id);

      assertThat(Files.size(file)).isLessThan(6L * entryBytes);
      assertThat(readStoredIds()).containsExactly(1, id);
    }
    restartHolder();
    assertThat(readStoredIds()).containsExactly(1, 20);
  }

  @Test
  void storesALogThatIsLargerThanTheMemoryPool() {
    entryBytes = 10 << 20;
    long[] entryIds = LongStream.rangeClosed(1, 8).toArray();
    for (long entryId : entryIds) {
      appendEntries(createCommit(1, 0, entryIds.length, entryIds), entryId);
    }
    cluster.reclaimMemory(HOLDER_ID);

    assertThat(readStoredIds()).containsExactly(entryIds);
  }

  @Test
  void takesAFileOfAnotherFormatForEmpty() throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, createContent(99));
    Files.createFile(file.resolveSibling("job.run1"));
    restartHolder();

    assertThat(readStoredIds()).isEmpty();
    assertThat(cluster.listCacheFiles(HOLDER_ID)).containsExactly(file);
  }

  private static Commit createCommit(
      long epoch, long sequenceNumber, int requiredCount, long... entryIds) {
    return new Commit(Version.CURRENT, epoch, sequenceNumber, 100, entryIds, requiredCount);
  }

  private int[] appendEntries(Commit commit, long... entryIds) {
    List<Entry> entries =
        Arrays.stream(entryIds).mapToObj(id -> new Entry(id, createContent(id))).toList();
    return callHolder(new Append(createTag("job", commit.epoch()), entries, commit))
        .missingIndexes();
  }

  /** Returns the ids of the last commit, after a check of each entry's content. */
  private long[] readStoredIds() {
    Commit commit = callHolder(new ReadCommit(TAG)).commit();
    long[] entryIds = commit == null ? new long[0] : commit.entryIds();
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < entryIds.length) {
      long[] remainingIds = Arrays.copyOfRange(entryIds, entries.size(), entryIds.length);
      entries.addAll(callHolder(new ReadEntries(TAG, remainingIds)).entries());
    }
    assertThat(entries)
        .allMatch(entry -> Arrays.equals(entry.content(), createContent(entry.entryId())));
    return entries.stream().mapToLong(Entry::entryId).toArray();
  }

  private byte[] createContent(long entryId) {
    byte[] content = new byte[entryBytes];
    new SplittableRandom(entryId).nextBytes(content);
    return content;
  }

  private void restartHolder() {
    cluster.killWorker(HOLDER_ID);
    cluster.startWorker(HOLDER_ID);
  }

  private <R> R callHolder(Request<R> request) {
    return cluster.getContext(DRIVER_ID).transport().call(HOLDER_ID, request);
  }
}
