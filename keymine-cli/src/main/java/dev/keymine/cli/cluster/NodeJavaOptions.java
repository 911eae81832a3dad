package dev.keymine.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options that make nodes share a machine, beside those that {@code bin/keymine} sets for a
 * node that has one to itself. The measurements are in journal/startup.md and
 * journal/many-workers.md.
 */
final class NodeJavaOptions {
  /** Below this, the JVM's own memory matters more than the last percent of speed. */
  private static final long SMALL_HEAP_BYTES = 256L << 20;

  /** Below this, C2 would use more memory than the heap, and more CPU time than it saves. */
  private static final long TINY_HEAP_BYTES = 96L << 20;

  /**
   * A driver's connections, requests and plan of copies take up to 35 KB for each worker, outside
   * every budget, and the drivers' own budget takes half of any added heap.
   */
  private static final long HEAP_BYTES_PER_PEER = 96 << 10;

  private static final int MAX_COORDINATOR_CORES = 4;

  private NodeJavaOptions() {}

  static List<String> forWorker(ClusterSettings settings) {
    long heapBytes = settings.computeWorkerHeapBytes();
    List<String> options =
        createSizeOptions(
            heapBytes, computePeerHeapBytes(settings), settings.computeWorkerThreadCount());
    if (heapBytes < SMALL_HEAP_BYTES) {
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:-UseTransparentHugePages", "-Xss512k"));
    }
    if (heapBytes < TINY_HEAP_BYTES) {
      options.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:-AOTReplayTraining"));
      // Without C2, the vector kernel would lose its trials for several seconds.
      options.add("-Dkeymine.scalarKernels=true");
      // Otherwise the codec's reflection generates and compiles classes for each type of message.
      options.add("-Djdk.reflect.useNativeAccessorOnly=true");
    }
    return options;
  }

  /** Returns by how much a small worker's heap may grow, so that it can lead a job. */
  static long computePeerHeapBytes(ClusterSettings settings) {
    long maxBytes = Math.max(0, SMALL_HEAP_BYTES - settings.computeWorkerHeapBytes());
    return Math.min(maxBytes, HEAP_BYTES_PER_PEER * settings.workerCount()) >> 20 << 20;
  }

  static List<String> forCoordinator() {
    return createSizeOptions(
        ClusterSettings.computeCoordinatorHeapBytes(),
        0,
        Math.min(MAX_COORDINATOR_CORES, Runtime.getRuntime().availableProcessors()));
  }

  private static List<String> createSizeOptions(long heapBytes, long peerHeapBytes, int coreCount) {
    // The default initial heap is a share of the machine, which every node would claim.
    long initialBytes = Math.min(heapBytes / 4, SMALL_HEAP_BYTES);
    return new ArrayList<>(
        List.of(
            "-Xmx" + ((heapBytes + peerHeapBytes) >> 20) + "m",
            "-Xms" + (initialBytes >> 20) + "m",
            "-XX:ActiveProcessorCount=" + coreCount));
  }
}
