package dev.keymine.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damaged Delta and Iceberg tables on a MinIO server. */
class TruncatedS3TableTest {
  private static final Path LAKE =
      Path.of(System.getProperty("keymine.root"), "keymine-storage/src/test/resources/lake");

  @TempDir static Path directory;
  private static MinioServer minio;

  @BeforeAll
  static void startServer() throws IOException {
    minio = new MinioServer(directory.resolve("minio"));
  }

  @AfterAll
  static void stopServer() {
    try (var _ = minio) {
      // Closes it if it has started.
    }
  }

  /** A negative {@code length} counts from the end of the file. */
  @ParameterizedTest
  @CsvSource({
    "delta_history,_delta_log/*13.json,0,has no action",
    "delta_history,**.snappy.parquet,100,metadata records",
    "iceberg_vectors,metadata/snap-*.avro,-1,ends inside a block",
    "iceberg_history,metadata/*-m[0-9].avro,-1,ends inside a block",
    "iceberg_history,data/**.parquet,100,metadata records"
  })
  void refusesATruncatedObjectOfATable(String table, String glob, int length, String message)
      throws IOException {
    String name = "truncated" + Integer.toHexString(glob.hashCode());
    Path copy = directory.resolve(name);
    FileUtils.copyDirectory(LAKE.resolve(table).toFile(), copy.toFile());
    for (File file : FileUtils.listFiles(copy.toFile(), null, true)) {
      if (copy.getFileSystem()
          .getPathMatcher("glob:" + glob)
          .matches(copy.relativize(file.toPath()))) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        Files.write(file.toPath(), Arrays.copyOf(bytes, Math.floorMod(length, bytes.length)));
      }
    }
    minio.putDirectory(name, copy);
    CommandResult.runCommand(
            Map.of(),
            "profile",
            "s3://lake/"
                + name
                + (table.startsWith("iceberg") ? "/metadata/version-hint.text" : ""),
            "--s3-endpoint",
            minio.getEndpoint())
        .assertFailure(2, message);
  }
}
