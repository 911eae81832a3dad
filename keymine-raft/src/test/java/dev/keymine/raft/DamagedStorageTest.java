package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.raft.ratis.StoredSegment;
import dev.keymine.raft.ratis.StoredSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class DamagedStorageTest {
  private static final String CLOSED_SEGMENTS = "log_\\d+-\\d+";
  private static final String SNAPSHOTS = "snapshot\\.\\d+_\\d+";
  private static final String CHECKSUMS = SNAPSHOTS + "\\.md5";
  private static final int SNAPSHOT_ENTRY_COUNT = 16;
  private static final List<String> VALUES =
      IntStream.range(0, 2 * SNAPSHOT_ENTRY_COUNT + 10)
          .mapToObj(index -> "value-" + index)
          .toList();

  /** Selects the files whose names match {@code pattern}, from {@code skipCount} in index order. */
  enum Target {
    FIRST_SEGMENT(CLOSED_SEGMENTS, 0, 1),
    SECOND_SEGMENT(CLOSED_SEGMENTS, 1, 1),
    ALL_SEGMENTS("log_.*", 0, Integer.MAX_VALUE),
    OLDER_SNAPSHOT(SNAPSHOTS, 0, 1),
    ALL_SNAPSHOTS(SNAPSHOTS, 0, 2),
    LATEST_SNAPSHOT(SNAPSHOTS, 1, 1),
    OLDER_CHECKSUM(CHECKSUMS, 0, 1),
    LATEST_CHECKSUM(CHECKSUMS, 1, 1),
    METADATA("raft-meta", 0, 1),
    CONFIGURATION("raft-meta\\.conf", 0, 1);

    private final String pattern;
    private final int skipCount;
    private final int maxCount;

    Target(String pattern, int skipCount, int maxCount) {
      this.pattern = pattern;
      this.skipCount = skipCount;
      this.maxCount = maxCount;
    }
  }

  enum Damage {
    /** Byte 12 is in the first entry of a segment, and in the digest of a checksum file. */
    FLIP_BIT,
    TRUNCATE,
    DELETE
  }

  @TempDir static Path templateRoot;
  @TempDir Path root;

  /** Leaves every member with two snapshots, and about nine closed segments after the second. */
  @BeforeAll
  static void writeTemplates() throws IOException {
    for (int memberCount : List.of(1, 3)) {
      try (TestCluster cluster = new TestCluster(getTemplate(memberCount), memberCount)) {
        cluster.setSnapshotEntryCount(SNAPSHOT_ENTRY_COUNT);
        String leaderId = cluster.startAll();
        for (int index = 0; index < VALUES.size(); index++) {
          int paddingLength = index < 2 * SNAPSHOT_ENTRY_COUNT - 2 ? 0 : 140_000;
          cluster.submit(leaderId, VALUES.get(index) + " ".repeat(paddingLength));
          // Otherwise a member could apply a batch, and take its snapshot at a later index.
          cluster.waitForValues(VALUES.subList(0, index + 1));
        }
        cluster.stop(cluster.getMemberIds());
        for (String id : cluster.getMemberIds()) {
          deleteSegmentsBeforeSnapshot(cluster, id);
        }
      }
    }
  }

  /** The repaired member must be able to lead, so it is afterwards the only one that may. */
  @ParameterizedTest
  @CsvSource({
    "FIRST_SEGMENT, FLIP_BIT",
    "FIRST_SEGMENT, DELETE",
    "SECOND_SEGMENT, TRUNCATE",
    "SECOND_SEGMENT, DELETE",
    "LATEST_SNAPSHOT, FLIP_BIT",
    "ALL_SNAPSHOTS, DELETE",
    "LATEST_CHECKSUM, FLIP_BIT",
    "LATEST_CHECKSUM, DELETE",
    "OLDER_CHECKSUM, TRUNCATE",
    "METADATA, DELETE",
    "CONFIGURATION, TRUNCATE"
  })
  void repairsFollowerFromLeader(Target target, Damage damage) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      copyTemplate(cluster);
      String leaderId = cluster.startAll();
      String damagedId = cluster.getOtherIds(leaderId).getFirst();
      cluster.stop(damagedId);
      damageFiles(cluster, damagedId, target, damage);
      cluster.startAll();
      cluster.waitForValues(VALUES);
      assertThat(cluster.getDirectory(damagedId).resolve("damaged")).doesNotExist();

      cluster.stop(cluster.getMemberIds());
      cluster.dropCalls(
          call -> call.isRaftMethod(RaftMethod.REQUEST_VOTE) && !call.sourceId().equals(damagedId));
      assertThat(cluster.startAll()).isEqualTo(damagedId);
      assertThat(cluster.getState(damagedId).getValues()).isEqualTo(VALUES);
    }
  }

  @Test
  void neverElectsDamagedMemberBeforeItIsRepaired() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      copyTemplate(cluster);
      String damagedId = cluster.getMemberIds().getFirst();
      damageFiles(cluster, damagedId, Target.FIRST_SEGMENT, Damage.DELETE);
      cluster.dropCalls(
          call -> call.isRaftMethod(RaftMethod.REQUEST_VOTE) && !call.sourceId().equals(damagedId));
      cluster.getMemberIds().forEach(cluster::start);
      assertNoKnownLeader(cluster, cluster.getMemberIds());
      cluster.deliverAllCalls();
      cluster.startAll();
      cluster.waitForValues(VALUES);
    }
  }

  @Test
  void neverElectsMemberThatCannotApplyItsLog() {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String oldLeaderId = cluster.startAll();
      List<String> followerIds = cluster.getOtherIds(oldLeaderId);
      String stuckId = followerIds.getFirst();
      try {
        cluster.getState(stuckId).blockCommandsUntil(gate);
        cluster.submit(oldLeaderId, "x");
        // Heartbeats carry the commit index to the followers.
        Futures.sleep(Duration.ofMillis(1500));
        cluster.dropCalls(
            call -> call.isRaftMethod(RaftMethod.REQUEST_VOTE) && !call.sourceId().equals(stuckId));
        cluster.stop(oldLeaderId);
        ReplicatedStore healthyStore = cluster.getStore(followerIds.getLast());
        assertThat(
                pollCondition(
                    () -> stuckId.equals(healthyStore.getLeadership().leaderId()),
                    TestCluster.ELECTION_PERIOD.multipliedBy(2)))
            .as("%s is elected", stuckId)
            .isFalse();
      } finally {
        gate.complete(true);
      }
      assertThat(cluster.submit(cluster.waitForLeader(List.of(stuckId)), "y")).isEqualTo("2");
    }
  }

  @Test
  void waitsForOperatorWhenMajorityIsDamaged() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      copyTemplate(cluster);
      List<String> damagedIds = cluster.getMemberIds().subList(0, 2);
      for (String id : damagedIds) {
        damageFiles(cluster, id, Target.ALL_SNAPSHOTS, Damage.FLIP_BIT);
        // The second start finds no damaged file, and must remember the first.
        cluster.start(id);
        cluster.stop(id);
        assertThat(cluster.getDirectory(id).resolve("damaged")).isNotEmptyDirectory();
      }
      cluster.getMemberIds().forEach(cluster::start);
      cluster.getMemberIds().forEach(id -> cluster.waitUntilWaitingFor(id, damagedIds));
      assertNoKnownLeader(cluster, cluster.getMemberIds());
      cluster.getStore(damagedIds.getFirst()).forceRejoin(List.of());
      cluster.startAll();
      cluster.waitForValues(VALUES);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LATEST_SNAPSHOT, FLIP_BIT",
    "LATEST_SNAPSHOT, DELETE",
    "ALL_SEGMENTS, FLIP_BIT",
    "ALL_SEGMENTS, DELETE"
  })
  void leaderReplacesItsDamagedFilesForLaggingFollower(Target target, Damage damage)
      throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      copyTemplate(cluster);
      // Ratis caches only the last six segments of the log that it loads.
      String leaderId = cluster.startAll();
      String laggingId = cluster.getOtherIds(leaderId).getFirst();
      cluster.stop(laggingId);
      cluster.wipeDisk(laggingId);
      damageFiles(cluster, leaderId, target, damage);
      cluster.startAll();
      cluster.waitForValues(VALUES);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_SEGMENT", "SECOND_SEGMENT", "ALL_SNAPSHOTS", "LATEST_CHECKSUM"})
  void singleMemberRefusesToStartAndChangesNothing(Target target) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      copyTemplate(cluster);
      String id = cluster.getMemberIds().getFirst();
      damageFiles(cluster, id, target, Damage.DELETE);
      List<Path> expectedFiles = listFiles(cluster, id, "(log_|snapshot).*");
      assertFailsWith(ErrorCode.STATE_LOST, () -> cluster.start(id));
      assertThat(listFiles(cluster, id, "(log_|snapshot).*")).isEqualTo(expectedFiles);
    }
  }

  @Test
  void singleMemberRefusesToStartWithoutAnyLog() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      String id = cluster.startAll();
      cluster.submit(id, "x");
      cluster.stop(id);
      damageFiles(cluster, id, Target.ALL_SEGMENTS, Damage.DELETE);
      assertFailsWith(ErrorCode.STATE_LOST, () -> cluster.start(id));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLDER_SNAPSHOT", "OLDER_CHECKSUM", "METADATA", "CONFIGURATION"})
  void singleMemberStartsIfNoEntryIsLost(Target target) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      copyTemplate(cluster);
      String id = cluster.getMemberIds().getFirst();
      damageFiles(cluster, id, target, Damage.TRUNCATE);
      cluster.startAll();
      cluster.waitForValues(VALUES);
    }
  }

  /** Ratis does not purge the segment that is open when it takes the snapshot. */
  private static void deleteSegmentsBeforeSnapshot(TestCluster cluster, String id)
      throws IOException {
    List<Path> snapshots = listFiles(cluster, id, SNAPSHOTS);
    assertThat(snapshots).hasSize(2);
    Path snapshotDirectory = snapshots.getLast().getParent();
    long snapshotIndex = StoredSnapshot.listAll(snapshotDirectory).getFirst().position().index();
    for (StoredSegment segment :
        StoredSegment.readAll(snapshotDirectory.resolveSibling("current"))) {
      if (segment.endIndex() <= snapshotIndex) {
        Files.delete(segment.path());
      }
    }
  }

  private static Path getTemplate(int memberCount) {
    return templateRoot.resolve(Integer.toString(memberCount));
  }

  private static void copyTemplate(TestCluster cluster) throws IOException {
    for (String id : cluster.getMemberIds()) {
      TestCluster.copyDirectory(
          getTemplate(cluster.getMemberIds().size()).resolve(id), cluster.getDirectory(id));
    }
  }

  private static void damageFiles(TestCluster cluster, String id, Target target, Damage damage)
      throws IOException {
    List<Path> files =
        listFiles(cluster, id, target.pattern).stream()
            .skip(target.skipCount)
            .limit(target.maxCount)
            .toList();
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      switch (damage) {
        case FLIP_BIT -> {
          content[12] ^= 1;
          Files.write(file, content);
        }
        case TRUNCATE -> Files.write(file, Arrays.copyOf(content, content.length / 4));
        case DELETE -> Files.delete(file);
      }
    }
  }

  /** Returns the matching files of Ratis, with shorter names first so that indexes ascend. */
  private static List<Path> listFiles(TestCluster cluster, String id, String pattern) {
    try (Stream<Path> paths = Files.walk(cluster.getDirectory(id).resolve("raft"))) {
      return paths
          .filter(path -> path.getFileName().toString().matches(pattern))
          .sorted(
              Comparator.comparingInt((Path path) -> path.toString().length())
                  .thenComparing(Path::toString))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Unlike {@code isLeader}, this also detects a leader that cannot apply its log. */
  private static void assertNoKnownLeader(TestCluster cluster, List<String> ids) {
    assertThat(
            pollCondition(
                () ->
                    ids.stream()
                        .anyMatch(id -> cluster.getStore(id).getLeadership().leaderId() != null),
                TestCluster.ELECTION_PERIOD))
        .as("one of %s knows a leader", ids)
        .isFalse();
  }
}
