package dev.keymine.rpc;

/**
 * How shuffle blocks and dictionary requests travel between workers. It never changes a result.
 *
 * <p>Two hops reduce a worker's connections from two for each peer to a small multiple of {@code
 * sqrt(workerCount)}, but send most bytes twice. They are therefore off unless the workers are many
 * and small. {@code -Dkeymine.routing=TWO_HOP} on every worker forces them, for example under a low
 * limit of open files. The measurements are in journal/many-workers.md.
 */
public enum Routing {
  /** Two hops if a worker's memory pool is small for the number of its peers. */
  AUTOMATIC,
  DIRECT,
  TWO_HOP;

  /** The value of the system property {@code keymine.routing}. */
  public static final Routing DEFAULT = valueOf(System.getProperty("keymine.routing", "AUTOMATIC"));

  private static final int MAX_DIRECT_WORKER_COUNT = 128;

  /**
   * The least memory pool for each peer at which many workers connect directly. The pool does not
   * account for connections and requests in flight.
   */
  private static final long MIN_DIRECT_BYTES_PER_PEER = 1 << 20;

  public boolean usesRelays(int workerCount, long workerMemoryBytes) {
    return switch (this) {
      case AUTOMATIC ->
          workerCount > MAX_DIRECT_WORKER_COUNT
              && workerMemoryBytes / workerCount < MIN_DIRECT_BYTES_PER_PEER;
      case DIRECT -> false;
      case TWO_HOP -> true;
    };
  }
}
