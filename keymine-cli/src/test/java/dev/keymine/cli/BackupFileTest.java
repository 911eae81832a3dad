package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.client.ClientConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that fails leaves the previous output file as it was. */
class BackupFileTest {
  @TempDir Path directory;
  private HttpServer server;
  private volatile int status = 200;
  private volatile byte[] response = new byte[0];
  private byte[] previousBackup;
  private Path file;
  private Path link;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(response);
          }
        });
    server.start();
    previousBackup = createBackup(1);
    file = Files.createDirectory(directory.resolve("volume")).resolve("backup.zip");
    Files.write(file, previousBackup);
    Files.createSymbolicLink(directory.resolve("latest.zip"), directory.relativize(file));
    link = Files.createSymbolicLink(directory.resolve("keymine.zip"), Path.of("latest.zip"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void keepsTheTargetOfALinkIfTheRequestFails() throws IOException {
    status = 502;
    runBackup(link).assertFailure(1, "502");
    assertThat(file).hasBinaryContent(previousBackup);
  }

  @Test
  void keepsThePreviousBackupIfTheNewOneIsDamaged() throws IOException {
    response = Arrays.copyOf(createBackup(2), 100);
    runBackup(file).assertFailure(2, "not an intact backup");
    assertThat(file).hasBinaryContent(previousBackup);
  }

  @Test
  void keepsThePreviousBackupIfTheClusterIsEmpty() throws IOException {
    response = createBackup(0);
    runBackup(file).assertFailure(2, "no users, snapshots or jobs");
    assertThat(file).hasBinaryContent(previousBackup);
    runBackup(directory.resolve("empty.zip")).assertSuccess();
    runBackup(directory.resolve("empty.zip")).assertSuccess();
  }

  @Test
  void keepsTheBackupWhoseRestoreIsUnfinished() throws IOException {
    response = createBackup(2, "backup-1");
    runBackup(file).assertFailure(2, "is unfinished");
    assertThat(file).hasBinaryContent(previousBackup);
    runBackup(directory.resolve("other.zip")).assertSuccess();
    runBackup(directory.resolve("other.zip")).assertSuccess();
  }

  @Test
  void keepsThePreviousBackupIfAResultWasLostSince() throws IOException {
    byte[] incompleteBackup = createBackup(2, null, "job-1");
    response = incompleteBackup;
    runBackup(link).assertFailure(2, "job-1");
    assertThat(file).hasBinaryContent(previousBackup);
    Path otherFile = directory.resolve("other.zip");
    assertOmitsJob(runBackup(otherFile), "job-1");
    assertOmitsJob(runBackup(otherFile), "job-1");

    response = createBackup(2, null, "job-1", "job-2");
    runBackup(otherFile).assertFailure(2, "job-2");
    assertThat(otherFile).hasBinaryContent(incompleteBackup);
  }

  /** The larger manifest spans many reads of the response. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50_000})
  void reportsLostResultsOfABackupIntoAPipe(int lostJobCount) throws Exception {
    response =
        createBackup(
            2,
            null,
            IntStream.range(0, lostJobCount).mapToObj(i -> "job-" + i).toArray(String[]::new));
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process reader =
        new ProcessBuilder("cat", pipe.toString()).redirectOutput(file.toFile()).start();

    CommandResult result = runBackup(pipe);

    if (lostJobCount == 0) {
      assertThat(result.assertSuccess()).isEmpty();
    } else {
      result.assertFailure(3, "job-" + (lostJobCount - 1));
    }
    assertThat(reader.waitFor()).isZero();
    assertThat(file).hasBinaryContent(response);
  }

  @Test
  void replacesOrCreatesTheTargetOfALinkWithAPrivateFile() throws IOException {
    response = createBackup(2);
    for (int i = 0; i < 2; i++) {
      runBackup(link).assertSuccess();
      assertThat(link).isSymbolicLink();
      assertThat(file).hasBinaryContent(response);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      Files.delete(file);
    }
  }

  @Test
  void keepsTheContentAndTheModeOfAnyOutputFile() throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() ->
            OutputFile.writeFile(
                link,
                output -> {
                  output.write(1);
                  throw new IOException("No space left");
                }))
        .hasMessage("No space left");
    assertThat(file).hasBinaryContent(previousBackup);

    OutputFile.writeFile(link, output -> output.write('a'));
    assertThat(file).hasContent("a");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  /** As {@code --output /dev/stdout >> FILE} does. */
  @Test
  void appendsToTheFileOfAnOpenDescriptor() throws Exception {
    Files.writeString(file, "a");
    Process process =
        new ProcessBuilder("cat")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
            .start();
    OutputFile.writeFile(Path.of("/proc/" + process.pid() + "/fd/1"), output -> output.write('b'));
    process.getOutputStream().write('c');
    process.getOutputStream().close();
    assertThat(process.waitFor()).isZero();
    assertThat(file).hasContent("abc");
  }

  private static void assertOmitsJob(CommandResult result, String jobId) {
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.error()).contains(jobId);
  }

  private CommandResult runBackup(Path path) throws IOException {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    Path config =
        Files.writeString(
            directory.resolve("client.properties"),
            new ClientConfig(List.of(url), "token", null).format());
    return CommandResult.runCommand(
        Map.of("KEYMINE_CONFIG", config.toString()),
        "backup",
        "create",
        path,
        "--retry-timeout",
        "1ms");
  }

  private static byte[] createBackup(int jobCount) throws IOException {
    return createBackup(jobCount, null);
  }

  private static byte[] createBackup(
      int jobCount, @Nullable String unfinishedRestoreId, String... lostJobIds) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(content)) {
      archive.putNextEntry(new ZipEntry(BackupEntries.MANIFEST));
      archive.write(
          """
          {"created_at": "2027-01-01T00:00:00Z", "version": "0.3.0", "job_count": %d, "result_bytes": 0,
           "omitted_unfinished_job_count": 0, "omitted_upload_count": 0,
           "id": "backup-%d", "unfinished_restore_id": %s, "omitted_lost_jobs": %s}
          """
              .formatted(
                  jobCount,
                  jobCount,
                  unfinishedRestoreId == null ? "null" : '"' + unfinishedRestoreId + '"',
                  Arrays.stream(lostJobIds).map(id -> '"' + id + '"').toList())
              .getBytes(StandardCharsets.UTF_8));
    }
    return content.toByteArray();
  }
}
