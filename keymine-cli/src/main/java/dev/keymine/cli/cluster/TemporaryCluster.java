package dev.keymine.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** One coordinator and some workers in a temporary directory, which end with this process. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::removeCluster);

  private TemporaryCluster(Path directory, LocalCluster cluster) {
    this.directory = directory;
    this.cluster = cluster;
  }

  /** Starts workers that all read {@code dataRoot}, and returns when they are ready. */
  public static TemporaryCluster start(int workerCount, Path dataRoot) throws IOException {
    ClusterSettings settings = new ClusterSettings(workerCount, 1, dataRoot, true, 0, 0, 0, false);
    Path directory = Files.createTempDirectory("keymine-cluster-");
    TemporaryCluster temporary =
        new TemporaryCluster(directory, LocalCluster.create(directory, settings));
    Runtime.getRuntime().addShutdownHook(temporary.shutdownHook);
    try {
      temporary.cluster.bindToCurrentProcess();
      temporary.cluster.startNodes();
      return temporary;
    } catch (IOException | RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  public Path getClientConfigFile() {
    return cluster.getClientConfigFile();
  }

  public List<String> getWorkerIds() {
    return cluster.getWorkerIds();
  }

  @Override
  public void close() {
    removeCluster();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void removeCluster() {
    cluster.stopNodes(Duration.ZERO);
    try {
      FileUtils.deleteDirectory(directory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
