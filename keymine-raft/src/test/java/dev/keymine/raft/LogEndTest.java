package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An append that was never acknowledged is dropped. The loss of an acknowledged one is noticed. */
@Execution(ExecutionMode.CONCURRENT)
class LogEndTest {
  private static final int PAGE_BYTES = 4096;
  private static final String ID = "member-0";

  /** The page of a three-page append that did not reach the disk. */
  enum MissingPage {
    FIRST,
    MIDDLE,
    LAST
  }

  enum Damage {
    DELETE,
    EMPTY,
    ZERO_ALL,
    ZERO_LAST_ENTRY,
    FLIP_BIT
  }

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"FIRST, false", "MIDDLE, false", "LAST, false", "LAST, true"})
  void singleMemberDropsTornAppend(MissingPage page, boolean isFirstFormat) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.submit(cluster.startAll(), "acknowledged");
      // The member is idle, so the copy is its disk at the start of the next append.
      cluster.backUpDisk(ID);
      cluster.submit(ID, "x".repeat(2 * PAGE_BYTES));
      cluster.stop(ID);
      byte[] appended = Files.readAllBytes(findOpenSegment(cluster, ID));
      cluster.restoreDisk(ID);
      Path segment = findOpenSegment(cluster, ID);
      byte[] previous = Files.readAllBytes(segment);
      byte[] torn = Arrays.copyOf(appended, previous.length);
      int offset = page.ordinal() * PAGE_BYTES;
      System.arraycopy(previous, offset, torn, offset, PAGE_BYTES);
      Files.write(segment, torn);
      if (isFirstFormat) {
        cluster.convertToFirstFormat(ID);
      }

      cluster.submit(cluster.startAll(), "next");
      cluster.stop(ID);
      cluster.startAll();
      cluster.waitForValues(List.of("acknowledged", "next"));
    }
  }

  /** After a crash of the process, its last entries may be only in the page cache. */
  @Test
  void syncsTheOpenSegmentThatItRecovers() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1);
        Recording recording = new Recording()) {
      cluster.submit(cluster.startAll(), "acknowledged");
      cluster.stop(ID);
      Path segment = findOpenSegment(cluster, ID);
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();

      cluster.startAll();

      Path events = root.resolve("events.jfr");
      recording.dump(events);
      assertThat(RecordingFile.readAllEvents(events))
          .map(event -> event.getString("path"))
          .contains(segment.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, false",
    "EMPTY, false",
    "ZERO_ALL, false",
    "ZERO_LAST_ENTRY, false",
    "FLIP_BIT, false",
    "FLIP_BIT, true"
  })
  void singleMemberNamesSegmentThatLostAcknowledgedEntries(Damage damage, boolean isFirstFormat)
      throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      // A new term closes the first segment.
      cluster.startAll();
      cluster.stop(ID);
      cluster.submit(cluster.startAll(), "last-value");
      cluster.stop(ID);
      Path segment = findOpenSegment(cluster, ID);
      damageSegment(segment, damage);
      if (isFirstFormat) {
        cluster.convertToFirstFormat(ID);
      }
      byte[] expectedContent = Files.exists(segment) ? Files.readAllBytes(segment) : null;

      int expectedIndex = damage == Damage.ZERO_LAST_ENTRY || damage == Damage.FLIP_BIT ? 2 : 1;
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> cluster.start(ID))
            .hasMessageContaining("from log index " + expectedIndex)
            .hasMessageContaining("log_inprogress_1");
      }
      assertThat(Files.exists(segment) ? Files.readAllBytes(segment) : null)
          .isEqualTo(expectedContent);
    }
  }

  @Test
  void singleMemberRefusesToStartWithoutItsRaftDirectory() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.submit(cluster.startAll(), "x");
      cluster.stop(ID);
      FileUtils.deleteDirectory(cluster.getDirectory(ID).resolve("raft").toFile());
      assertFailsWith(ErrorCode.STATE_LOST, () -> cluster.start(ID));
    }
  }

  /** Only the leader knows of the commit. The two other disks seem intact, and lack the entry. */
  @ParameterizedTest
  @EnumSource(names = {"ZERO_LAST_ENTRY", "FLIP_BIT"})
  void waitsForOperatorIfNoLogHasACommittedEntry(Damage damage) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      String leaderId = cluster.startAll();
      cluster.submit(leaderId, "first");
      cluster.waitForValues(List.of("first"));
      List<String> followerIds = cluster.getOtherIds(leaderId);
      cluster.stop(followerIds.getLast());
      cluster.backUpDisk(followerIds.getFirst());
      cluster.submit(leaderId, "last-value");
      cluster.stop(List.of(leaderId, followerIds.getFirst()));
      cluster.restoreDisk(followerIds.getFirst());
      damageSegment(findOpenSegment(cluster, leaderId), damage);

      // An operator who considers a forced rejoin is told of the loss.
      List.of(leaderId, followerIds.getFirst()).forEach(cluster::start);
      cluster.waitUntilWaitingFor(followerIds.getFirst(), List.of(followerIds.getLast()));
      assertThat(cluster.getStore(followerIds.getFirst()).findRejoinWait().reason())
          .contains("The state of " + leaderId + " is damaged", "committed log index");

      cluster.start(followerIds.getLast());
      cluster.getMemberIds().forEach(id -> cluster.waitUntilWaitingFor(id, List.of(leaderId)));
      assertThat(cluster.getStore(leaderId).findRejoinWait().reason())
          .contains("committed log index");
      cluster.getStore(leaderId).forceRejoin(List.of());
      cluster.startAll();
      cluster.stop(cluster.getMemberIds());
      cluster.startAll();
      cluster.waitForValues(List.of("first"));
    }
  }

  private static void damageSegment(Path segment, Damage damage) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    int valueOffset = new String(content, StandardCharsets.ISO_8859_1).indexOf("last-value");
    switch (damage) {
      case DELETE -> {
        Files.delete(segment);
        return;
      }
      case EMPTY -> content = new byte[0];
      case ZERO_ALL -> Arrays.fill(content, (byte) 0);
      case ZERO_LAST_ENTRY -> Arrays.fill(content, valueOffset, content.length, (byte) 0);
      case FLIP_BIT -> content[valueOffset] ^= 1;
    }
    Files.write(segment, content);
  }

  private static Path findOpenSegment(TestCluster cluster, String id) {
    return FileUtils.listFiles(cluster.getDirectory(id).toFile(), null, true).stream()
        .filter(file -> file.getName().startsWith("log_inprogress_"))
        .findAny()
        .orElseThrow()
        .toPath();
  }
}
