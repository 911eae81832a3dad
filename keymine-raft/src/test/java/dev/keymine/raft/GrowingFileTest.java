package dev.keymine.raft;

import static dev.keymine.raft.TestCluster.assertFailsWith;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.LocalFiles;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.peer.MemberMessages.CopyFile;
import dev.keymine.raft.peer.MemberMessages.CopyGrowingFile;
import dev.keymine.raft.peer.MemberMessages.FileChunk;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.testsupport.Conditions;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower copies a large file while the leader writes it. */
class GrowingFileTest {
  private static final int PREFIX_BYTES = FileCopier.MIN_GROWING_FILE_BYTES + 5;
  private static final byte[] CONTENT = new byte[PREFIX_BYTES + 2 * LocalFiles.CHUNK_BYTES + 17];

  static {
    new SplittableRandom(1).nextBytes(CONTENT);
  }

  @TempDir Path root;
  private TestCluster cluster;
  private String leaderId;
  private String firstId;
  private String secondId;

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(root, 3);
    leaderId = cluster.startAll();
    firstId = cluster.getOtherIds(leaderId).getFirst();
    secondId = cluster.getOtherIds(leaderId).getLast();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitsWithTheCopyThatOneFollowerMadeDuringTheWrite() {
    cluster.dropCalls(call -> call.request() instanceof CopyFile);

    FileReference file =
        commitFile(() -> {
          waitForPrefix(firstId);
          assertThat(listFiles(firstId)).singleElement().asString().endsWith(".tmp");
          assertThat(listFiles(secondId)).isEmpty();
        });

    assertHasContent(firstId, file);
    waitUntil(() -> getPath(secondId, file).toFile().exists());
    assertHasContent(secondId, file);
  }

  @Test
  void commitsWithTheOtherFollowerIfTheFirstStops() {
    FileReference file =
        commitFile(() -> {
          waitForPrefix(firstId);
          cluster.stop(firstId);
        });

    assertHasContent(secondId, file);
  }

  @Test
  void commitsNothingIfBothFollowersHaveOnlyAPrefix() {
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () ->
            commitFile(() -> {
              waitForPrefix(firstId);
              cluster.stop(List.of(firstId, secondId));
            }));

    assertThat(cluster.getState(leaderId).getValues()).isEmpty();
  }

  @Test
  void replacesACopyThatDiffersFromTheFinishedFile() {
    AtomicBoolean isDamaged = new AtomicBoolean();
    cluster.dropCalls(
        call -> call.request() instanceof CopyFile && call.targetId().equals(secondId));
    cluster.mapReplies((_, reply) ->
        reply instanceof FileChunk chunk && !isDamaged.getAndSet(true)
            ? new FileChunk(ByteSlice.allocate(chunk.content().length()))
            : reply);

    assertHasContent(firstId, commitFile(() -> waitForPrefix(firstId)));
  }

  @Test
  void replacesACopyThatTheFollowersDiskHasDamaged() {
    cluster.dropCalls(
        call -> call.request() instanceof CopyFile && call.targetId().equals(secondId));

    FileReference file =
        commitFile(() -> {
          waitForPrefix(firstId);
          try (RandomAccessFile copy = new RandomAccessFile(listFiles(firstId).getFirst(), "rw")) {
            copy.write(CONTENT[0] ^ 1);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    assertHasContent(firstId, file);
  }

  @Test
  void discardsTheCopyOfAFailedWrite() {
    assertFailsWith(
        ErrorCode.STATE_LOST,
        () ->
            commitFile(() -> {
              waitForPrefix(firstId);
              throw new KeymineException(ErrorCode.STATE_LOST, "The source is lost");
            }));

    waitUntil(() -> listFiles(firstId).isEmpty() && listFiles(leaderId).isEmpty());
  }

  @Test
  void discardsTheCopyIfTheLeaderStops() {
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () ->
            commitFile(() -> {
              waitForPrefix(firstId);
              cluster.stop(leaderId);
              waitUntil(() -> listFiles(firstId).isEmpty());
            }));
  }

  @Test
  void commitsLargeFilesWhileOthersGrowAndAFollowerIsStalled() {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    cluster.dropCalls(call ->
        call.targetId().equals(firstId)
            && (call.request() instanceof CopyGrowingFile || call.request() instanceof CopyFile)
            && Futures.await(resumption));
    // The first file goes to the stalled follower, the second to the other, and the third to none.
    Runnable commitLast = () -> assertHasContent(secondId, commitFile(() -> {}));
    Runnable commitThird = () -> assertHasContent(secondId, commitFile(commitLast));
    Runnable commitSecond = () -> assertHasContent(secondId, commitFile(commitThird));
    try {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> commitFile(commitSecond), Thread::startVirtualThread))
          .succeedsWithin(Conditions.TIMEOUT);
    } finally {
      resumption.complete(true);
    }
  }

  /** Runs {@code afterPrefix} while the leader has written {@link #PREFIX_BYTES}. */
  private FileReference commitFile(Runnable afterPrefix) {
    AtomicReference<FileReference> committedFile = new AtomicReference<>();
    cluster
        .getStore(leaderId)
        .getFiles()
        .commitFile(
            output -> {
              output.write(CONTENT, 0, PREFIX_BYTES);
              afterPrefix.run();
              output.write(CONTENT, PREFIX_BYTES, CONTENT.length - PREFIX_BYTES);
            },
            file -> {
              committedFile.set(file);
              return ListState.encodeReference(file);
            });
    return committedFile.get();
  }

  private void waitForPrefix(String memberId) {
    waitUntil(
        memberId + " has the prefix",
        () ->
            listFiles(memberId).stream()
                .anyMatch(file -> file.length() >= PREFIX_BYTES - LocalFiles.CHUNK_BYTES));
  }

  private void assertHasContent(String memberId, FileReference file) {
    assertThat(getPath(memberId, file)).hasBinaryContent(CONTENT);
  }

  private Path getPath(String memberId, FileReference file) {
    return cluster.getDirectory(memberId).resolve("files").resolve(file.id());
  }

  private List<File> listFiles(String memberId) {
    return Arrays.asList(
        Objects.requireNonNull(
            cluster.getDirectory(memberId).resolve("files").toFile().listFiles()));
  }
}
