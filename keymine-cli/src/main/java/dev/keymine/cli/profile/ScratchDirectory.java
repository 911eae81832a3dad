package dev.keymine.cli.profile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.io.FileUtils;

/** A private temporary directory that is deleted on close, and also on Ctrl-C. */
final class ScratchDirectory implements AutoCloseable {
  private final Path path;

  private ScratchDirectory(Path path) {
    this.path = path;
  }

  static ScratchDirectory create() throws IOException {
    // Files.createTempDirectory initializes SecureRandom, which slows every start. Creation fails
    // if the name exists, so the name need not be unpredictable.
    Path path =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "keymine-" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
    Files.createDirectory(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    ScratchDirectory directory = new ScratchDirectory(path);
    Runtime.getRuntime().addShutdownHook(new Thread(directory::close));
    return directory;
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() {
    // After Ctrl-C the engine is still running, and may remove its own files concurrently.
    FileUtils.deleteQuietly(path.toFile());
  }
}
