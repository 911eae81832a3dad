package dev.keymine.cli;

import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.Ports;
import dev.keymine.testsupport.Prerequisites;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO process on loopback, with one bucket and the credentials of the tests' environment. */
final class MinioServer implements AutoCloseable {
  static final String BUCKET = "lake";

  private final Path directory;
  private final int port;
  private final S3Client client;
  private Process process;

  MinioServer(Path directory) throws IOException {
    Prerequisites.requireProgram(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "minio"))),
        "minio is not on the PATH (minio-server of conda-forge)");
    this.directory = Files.createDirectories(directory);
    port = Ports.reservePort();
    client =
        S3Client.builder()
            .httpClient(UrlConnectionHttpClient.create())
            .endpointOverride(URI.create(getEndpoint()))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .build();
    process = startProcess();
    Conditions.waitUntil(this::isReady);
    client.createBucket(request -> request.bucket(BUCKET));
  }

  private Process startProcess() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "minio",
                "server",
                "--certs-dir",
                directory.resolve("certs").toString(),
                "--address",
                "127.0.0.1:" + port,
                directory.resolve("objects").toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_UPDATE", "off",
                "MINIO_CALLHOME_ENABLE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_DRIVE_SYNC", "off",
                "MINIO_ROOT_USER", System.getenv("AWS_ACCESS_KEY_ID"),
                "MINIO_ROOT_PASSWORD", System.getenv("AWS_SECRET_ACCESS_KEY")));
    return builder.start();
  }

  private boolean isReady() {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(getEndpoint() + "/minio/health/cluster").toURL().openConnection();
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      return false;
    }
  }

  int getPort() {
    return port;
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + port;
  }

  void putObject(String key, String content) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content));
  }

  void putDirectory(String prefix, Path source) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      files
          .filter(Files::isRegularFile)
          .forEach(file ->
              client.putObject(
                  request -> request.bucket(BUCKET).key(prefix + "/" + source.relativize(file)),
                  file));
    }
  }

  void deleteObject(String key) {
    client.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  /** Kills the server, and returns once another process is starting on its port. */
  void restartProcess() {
    process.destroyForcibly().onExit().join();
    try {
      process = startProcess();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
