package dev.keymine.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.rpc.socket.TransportConfig;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;

/**
 * The shape of a cluster on one machine.
 *
 * @param dataRootShared whether every worker reads {@code dataRoot} itself, and not its own
 *     subdirectory
 * @param workerHeapBytes 0 to divide the machine's memory among the workers
 * @param workerMemoryBytes the worker's {@code --memory}, or 0 for its default
 * @param workerThreadCount 0 to divide the machine's cores among the workers
 */
public record ClusterSettings(
    int workerCount,
    int coordinatorCount,
    Path dataRoot,
    boolean dataRootShared,
    long workerHeapBytes,
    long workerMemoryBytes,
    int workerThreadCount,
    boolean tlsOnLoopback) {
  private static final int MAX_WORKERS = 1024;
  private static final int MACHINE_MEMORY_PERCENT = 80;

  /** What a worker's JVM uses beside its heap. */
  private static final long NATIVE_BYTES = 72L << 20;

  private static final long MIN_HEAP_BYTES = 36L << 20;

  public ClusterSettings {
    OptionChecks.require(
        workerCount >= 1 && workerCount <= MAX_WORKERS,
        "--workers must be 1 to " + MAX_WORKERS + ": " + workerCount);
    OptionChecks.require(
        Set.of(1, 3, 5).contains(coordinatorCount),
        "--coordinators must be 1, 3 or 5: " + coordinatorCount);
    OptionChecks.require(
        workerThreadCount >= 0, "--worker-threads must not be negative: " + workerThreadCount);
    OptionChecks.require(
        workerHeapBytes == 0 || workerHeapBytes >= MIN_HEAP_BYTES,
        "--worker-heap must be at least " + (MIN_HEAP_BYTES >> 20) + "m");
    dataRoot = dataRoot.toAbsolutePath().normalize();
  }

  /** Returns settings that size the workers from the machine. */
  public static ClusterSettings of(int workerCount, int coordinatorCount, Path dataRoot) {
    return new ClusterSettings(workerCount, coordinatorCount, dataRoot, false, 0, 0, 0, false);
  }

  static ClusterSettings parseProperties(Properties properties) {
    return new ClusterSettings(
        Integer.parseInt(properties.getProperty("worker_count")),
        Integer.parseInt(properties.getProperty("coordinator_count")),
        Path.of(properties.getProperty("data_root")),
        Boolean.parseBoolean(properties.getProperty("data_root_shared")),
        Long.parseLong(properties.getProperty("worker_heap_bytes")),
        Long.parseLong(properties.getProperty("worker_memory_bytes")),
        Integer.parseInt(properties.getProperty("worker_thread_count")),
        Boolean.parseBoolean(properties.getProperty("tls_on_loopback")));
  }

  Properties toProperties() {
    Properties properties = new Properties();
    properties.setProperty("worker_count", Integer.toString(workerCount));
    properties.setProperty("coordinator_count", Integer.toString(coordinatorCount));
    properties.setProperty("data_root", dataRoot.toString());
    properties.setProperty("data_root_shared", Boolean.toString(dataRootShared));
    properties.setProperty("worker_heap_bytes", Long.toString(workerHeapBytes));
    properties.setProperty("worker_memory_bytes", Long.toString(workerMemoryBytes));
    properties.setProperty("worker_thread_count", Integer.toString(workerThreadCount));
    properties.setProperty("tls_on_loopback", Boolean.toString(tlsOnLoopback));
    return properties;
  }

  Path getDataRoot(String workerId) {
    return dataRootShared ? dataRoot : dataRoot.resolve(workerId);
  }

  int countWorkersPerCore() {
    return Math.ceilDiv(workerCount, Runtime.getRuntime().availableProcessors());
  }

  /** A collector's pause, in which a node answers nothing, grows with the workers on its core. */
  long computeSilenceTimeoutSeconds() {
    return Math.clamp(
        countWorkersPerCore(),
        TransportConfig.DEFAULT_SILENCE_TIMEOUT.toSeconds(),
        NodeCommand.MAX_SILENCE_TIMEOUT.toSeconds());
  }

  int computeWorkerThreadCount() {
    return workerThreadCount > 0
        ? workerThreadCount
        : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), workerCount);
  }

  long computeWorkerHeapBytes() {
    if (workerHeapBytes > 0) {
      return workerHeapBytes;
    }
    long machineBytes = getMachineMemoryBytes();
    long heapBytes = machineBytes / 100 * MACHINE_MEMORY_PERCENT / workerCount - NATIVE_BYTES;
    OptionChecks.require(
        heapBytes >= MIN_HEAP_BYTES / 2,
        "%d workers do not fit in this machine's %d MiB; start fewer, or set --worker-heap"
            .formatted(workerCount, machineBytes >> 20));
    return Math.max(heapBytes, MIN_HEAP_BYTES);
  }

  /**
   * Returns the {@code --memory} of each worker, or 0 if it follows from the worker's whole heap.
   */
  long computeWorkerPoolBytes() {
    return workerMemoryBytes == 0 && NodeJavaOptions.computePeerHeapBytes(this) > 0
        ? WorkerCommand.computePoolBytes(computeWorkerHeapBytes())
        : workerMemoryBytes;
  }

  static long computeCoordinatorHeapBytes() {
    return Math.clamp(getMachineMemoryBytes() / 16, 256L << 20, 4L << 30);
  }

  private static long getMachineMemoryBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }
}
