package dev.keymine.cli.cluster;

import dev.keymine.engine.snapshot.Connector;
import dev.keymine.storage.database.DatabaseAccess;
import dev.keymine.storage.spi.DatabaseUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** One coordinator and some workers in a temporary directory, which end with this process. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final Thread startingThread = Thread.currentThread();
  private volatile @Nullable LocalCluster cluster;
  private volatile boolean starting = true;

  private TemporaryCluster(Path directory) {
    this.directory = directory;
  }

  /**
   * Starts workers that all read {@code dataRoot}, and returns when they are ready. With a {@code
   * workerHeapBytes} of 0 they share the machine. They may connect to {@code databases}.
   */
  public static TemporaryCluster start(
      int workerCount, long workerHeapBytes, Path dataRoot, List<DatabaseUrl> databases)
      throws IOException {
    ClusterSettings settings =
        new ClusterSettings(workerCount, 1, dataRoot, true, workerHeapBytes, 0, 0, false);
    TemporaryCluster temporary =
        new TemporaryCluster(Files.createTempDirectory("keymine-cluster-"));
    Runtime.getRuntime().addShutdownHook(new Thread(temporary::abortCluster));
    try {
      temporary.startCluster(settings, databases);
      return temporary;
    } catch (IOException | RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  public Path getClientConfigFile() {
    return Objects.requireNonNull(cluster).getClientConfigFile();
  }

  public List<String> getWorkerIds() {
    return Objects.requireNonNull(cluster).getWorkerIds();
  }

  @Override
  public synchronized void close() {
    if (cluster != null) {
      cluster.stopNodes(Duration.ZERO);
      cluster = null;
    }
    try {
      FileUtils.deleteDirectory(directory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Holds the lock, so that no file or process is created after {@link #close} has run. */
  private synchronized void startCluster(ClusterSettings settings, List<DatabaseUrl> databases)
      throws IOException {
    try {
      LocalCluster created = LocalCluster.create(directory, settings);
      cluster = created;
      created.bindToCurrentProcess();
      created.setCoordinatorProperty(Connector.SINGLE_JOB_PROPERTY, "true");
      created.setWorkerVariable(
          DatabaseAccess.HOSTS_VARIABLE,
          databases.stream().map(DatabaseUrl::getAddress).collect(Collectors.joining(",")));
      created.startNodes();
    } finally {
      starting = false;
      // The interrupt of abortCluster must not end close.
      Thread.interrupted();
    }
  }

  private void abortCluster() {
    if (starting) {
      startingThread.interrupt();
    }
    close();
  }
}
