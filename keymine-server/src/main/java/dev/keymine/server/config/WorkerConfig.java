package dev.keymine.server.config;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.socket.TransportConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of a worker process.
 *
 * @param dataRoot the only directory from which shards are read
 * @param advertisedHost the host under which other nodes reach this worker
 * @param coordinators the node-to-node address of each coordinator, by id
 * @param driverMemoryBytes for all drivers on this worker together, beside the engine's memory
 */
public record WorkerConfig(
    EngineConfig engine,
    Path dataRoot,
    TransportConfig transport,
    String advertisedHost,
    Map<String, InetSocketAddress> coordinators,
    long driverMemoryBytes) {
  public WorkerConfig {
    if (coordinators.isEmpty() || coordinators.containsKey(engine.workerId())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "coordinators=%s must not be empty or contain the worker's id '%s'"
              .formatted(coordinators.keySet(), engine.workerId()));
    }
    if (driverMemoryBytes <= 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The memory for drivers must be positive, not %d bytes; the heap must exceed the memory pool of %d bytes"
              .formatted(driverMemoryBytes, engine.memoryBytes()));
    }
  }

  /** Returns half of the heap that is left beside the memory pool; the collector needs the rest. */
  public static long computeDriverMemoryBytes(long heapBytes, long poolBytes) {
    return (heapBytes - poolBytes) / 2;
  }

  /** Returns a sibling of the cache directory: unlike the cache, uploads cannot be recomputed. */
  public Path getUploadDirectory() {
    return resolveCacheSibling("-uploads");
  }

  /** Returns a sibling of the cache directory, which an upgrade empties. */
  public Path getWatermarkFile() {
    return resolveCacheSibling(".watermark");
  }

  private Path resolveCacheSibling(String suffix) {
    Path cacheDirectory = engine.cacheDirectory().toAbsolutePath();
    return cacheDirectory.resolveSibling(cacheDirectory.getFileName() + suffix);
  }
}
