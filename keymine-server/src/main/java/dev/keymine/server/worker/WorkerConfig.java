package dev.keymine.server.worker;

import dev.keymine.engine.worker.EngineConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of a worker process.
 *
 * @param dataRoot the only directory from which shards are read
 * @param bindAddress port 0 selects a free port
 * @param advertisedHost the host under which other nodes reach this worker
 * @param coordinators the node-to-node address of each coordinator, by id
 * @param driverMemoryBytes for all drivers on this worker together, beside the engine's memory
 */
public record WorkerConfig(
    EngineConfig engine,
    Path dataRoot,
    InetSocketAddress bindAddress,
    String advertisedHost,
    Map<String, InetSocketAddress> coordinators,
    long driverMemoryBytes) {
  /** Returns half of the heap that is left beside the memory pool; the collector needs the rest. */
  public static long computeDriverMemoryBytes(long heapBytes, long poolBytes) {
    return (heapBytes - poolBytes) / 2;
  }
}
