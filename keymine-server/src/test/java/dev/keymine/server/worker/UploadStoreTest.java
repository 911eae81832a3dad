package dev.keymine.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.protocol.RestoreUploadFile;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.DiskUse;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.testsupport.SmallDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The uploaded files of one worker, with failing syncs and stray files. */
class UploadStoreTest {
  private static final String CONTENT = "id\n1\n";
  private static final Upload UPLOAD = new Upload("abc", "orders.csv", CONTENT.length(), 1234);

  @TempDir Path directory;
  private UploadStore store;
  private Predicate<Path> isSyncFailing = _ -> false;
  private boolean isDiskDamaging;

  @BeforeEach
  void openStore() {
    store =
        new UploadStore(
            directory,
            DirectoryDataRoot.createConfined(directory),
            () -> {},
            path -> {
              if (isSyncFailing.test(path)) {
                throw new IOException("Input/output error");
              }
              if (isDiskDamaging && path.endsWith(".partial")) {
                Files.writeString(path, CONTENT.replace('1', '3'));
              }
              DurableFiles.sync(path);
            });
  }

  @Test
  void evictsIdleCacheForASpool() throws Exception {
    SmallDisk.runMain(SpoolProcess.class, directory, 8);
  }

  static final class SpoolProcess {
    private SpoolProcess() {}

    public static void main(String[] arguments) throws IOException {
      Path root = Path.of(arguments[0]);
      // Its size makes one write of the spool succeed in part.
      Path idleFile = Files.write(root.resolve("idle"), new byte[(7 << 20) + 5000]);
      SharedDisk disk = new SharedDisk(root);
      disk.addEvictor(DiskUse.Tier.IDLE_CACHE, idleFile.toFile()::delete);
      UploadStore spools =
          new UploadStore(
              root.resolve("uploads"), DirectoryDataRoot.createConfined(root), () -> {});
      spools.registerHandlers(new RequestRouter(), disk);
      byte[] content = new byte[4 << 20];
      new Random(1).nextBytes(content);

      String path = spools.storeSpool("group.0", output -> output.write(content));

      assertThat(spools.resolveFile(path)).hasBinaryContent(content);
    }
  }

  @Test
  void hasNoCopyAfterAFailedSyncOfItsContentEvenAfterARestart() {
    isSyncFailing = path -> Files.isRegularFile(path) && path.toFile().length() > 0;
    assertThatThrownBy(() -> writeFile(UPLOAD, CONTENT, null)).hasMessageContaining("Input/output");

    openStore();
    assertUnavailable();
  }

  @Test
  void servesNoCopyAfterAFailedSyncOfItsDirectoryUntilItIsWrittenAgain() {
    isSyncFailing = path -> path.endsWith(UPLOAD.id());
    assertThatThrownBy(() -> writeFile(UPLOAD, CONTENT, null)).hasMessageContaining("Input/output");
    assertUnavailable();

    isSyncFailing = _ -> false;
    writeFile(UPLOAD, CONTENT, null);
    assertThat(store.resolveFile(UPLOAD.getPath())).hasContent(CONTENT);
  }

  @Test
  void servesNoCopyAfterAFailedSyncOfItsDirectoryAndARestart() {
    isSyncFailing = path -> path.endsWith(UPLOAD.id());
    assertThat(catchThrowable(() -> writeFile(UPLOAD, CONTENT, null)))
        .hasMessageContaining("Input/output");

    openStore();
    assertUnavailable();
  }

  @Test
  void reportsNoExpiryOfASpoolBesideWhichAnEarlierReleaseStoredOne() throws IOException {
    var _ = store.storeSpool("snapshot-abc.0", output -> output.write(1));
    assertThat(store.listUploads().getFirst().expireTimeMillis()).isEqualTo(Long.MAX_VALUE);

    Files.createFile(directory.resolve("snapshot-abc.0/.expires-1234"));

    assertThat(store.listUploads().getFirst().expireTimeMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void confirmsNoSpoolThatItsDiskHasDamaged() {
    isDiskDamaging = true;

    assertThatThrownBy(() ->
            store.storeSpool(
                "group.0", output -> output.write(CONTENT.getBytes(StandardCharsets.UTF_8))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(directory.resolve("group.0")).isEmptyDirectory();
  }

  @Test
  void confirmsNoCopyThatItsDiskHasDamagedDuringTheSync() {
    byte[] content = CONTENT.getBytes(StandardCharsets.UTF_8);
    Checksum checksum = new Checksum();
    checksum.addBytes(content, 0, content.length);
    isDiskDamaging = true;

    assertThatThrownBy(() -> writeFile(UPLOAD, CONTENT, checksum.formatValue()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
    assertUnavailable();
  }

  @Test
  void keepsItsCopyIfTheReplacementHasAWrongChecksum() {
    Upload staged = new Upload("def", "orders.csv", CONTENT.length(), 1234);
    writeFile(UPLOAD, CONTENT, null);
    writeFile(staged, "id\n2\n", null);

    assertThatThrownBy(() -> writeFile(UPLOAD, "id\n2\n", "other"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
    assertThatThrownBy(() -> store.restoreFile(new RestoreUploadFile(staged, UPLOAD, "other")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);

    assertThat(store.resolveFile(UPLOAD.getPath())).hasContent(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "abc/.expires-1234.Xa3kQz",
        "abc/.expires-99999999999999999999",
        "abc/.orders.csv.Xa3kQz",
        "notes.txt"
      })
  void ignoresAStrayFile(String path) throws IOException {
    writeFile(UPLOAD, CONTENT, null);
    StoredUpload expected = store.listUploads().getFirst();

    Files.createFile(directory.resolve(path));

    assertThat(store.listUploads()).containsExactly(expected);
  }

  @Test
  void deletesAnUploadWithAStrayDirectoryButNoTargetOfALink(@TempDir Path linkTarget)
      throws IOException {
    writeFile(UPLOAD, CONTENT, null);
    Path strayDirectory = Files.createDirectory(directory.resolve("abc/.rsync-partial"));
    Files.writeString(strayDirectory.resolve("orders.csv"), CONTENT);
    Path otherFile = Files.writeString(linkTarget.resolve("other.csv"), CONTENT);
    Files.createSymbolicLink(strayDirectory.resolve("link"), linkTarget);

    store.deleteUpload(UPLOAD.id());

    assertThat(directory.resolve(UPLOAD.id())).doesNotExist();
    assertThat(otherFile).hasContent(CONTENT);
  }

  @Test
  void reportsNoSizeIfAnotherFileCouldBeTheCopy() throws IOException {
    writeFile(UPLOAD, CONTENT, null);
    Files.createFile(directory.resolve("abc/orders.csv.bak"));

    assertThat(store.listUploads().getFirst().sizeBytes()).isEqualTo(StoredUpload.UNKNOWN_SIZE);
  }

  private void writeFile(Upload upload, String content, @Nullable String shardChecksum) {
    store.writeChunk(
        new WriteUploadChunk(upload, 0, content.getBytes(StandardCharsets.UTF_8), shardChecksum));
  }

  private void assertUnavailable() {
    assertThatThrownBy(() -> store.resolveFile(UPLOAD.getPath()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SHARD_UNAVAILABLE);
  }
}
