package dev.keymine.engine.snapshot;

import dev.keymine.common.Backoff;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.DatabaseRequests.BeginSnapshot;
import dev.keymine.engine.snapshot.DatabaseRequests.CloseShard;
import dev.keymine.engine.snapshot.DatabaseRequests.OpenRanges;
import dev.keymine.engine.snapshot.DatabaseRequests.OpenShard;
import dev.keymine.engine.snapshot.DatabaseRequests.Outcome;
import dev.keymine.engine.snapshot.DatabaseRequests.PrepareSnapshot;
import dev.keymine.engine.snapshot.DatabaseRequests.ReleaseLock;
import dev.keymine.rpc.Request;
import dev.keymine.storage.database.TableLayout;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.InputErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens the sessions of a table's database shards, as far as their servers have connections, and
 * begins their snapshots. journal/database-shards.md explains the locks.
 */
final class DatabaseSessions {
  /** Only shards that are locked together take more. The application needs the others. */
  private static final int MAX_SERVER_CONNECTION_COUNT = 32;

  /** The lock needs all connections at once, so each attempt may fill a server. */
  private static final Duration LOCKED_CONNECTION_TIMEOUT = Duration.ofSeconds(3);

  private static final Backoff CONNECTION_BACKOFF =
      new Backoff(Duration.ofMillis(200), Duration.ofSeconds(2));

  /** Writers run for at least this many times as long as a failed attempt has stopped them. */
  private static final int MIN_PAUSE_FACTOR = 2;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  /** One shard, and the worker that reads it. */
  record Reader(DatabaseUrl url, String workerId, String sessionId) {
    String getAddress() {
      return url.getAddress();
    }
  }

  private final WorkerCalls calls;
  private final List<Reader> readers;
  private final boolean needsLock;
  private final Duration retryTimeout;

  /** By address, for the servers that have refused a connection. */
  private final Map<String, Integer> connectionLimits = new HashMap<>();

  DatabaseSessions(
      WorkerCalls calls, List<Reader> readers, boolean needsLock, Duration retryTimeout) {
    this.calls = calls;
    this.readers = readers;
    this.needsLock = needsLock;
    this.retryTimeout = retryTimeout;
  }

  /**
   * Opens the first shards of each server in {@code pending}, or all if they need the lock, and
   * returns them in their order.
   */
  Map<Reader, TableLayout> openBatch(List<Reader> pending) {
    long deadlineNanos =
        System.nanoTime() + (needsLock ? LOCKED_CONNECTION_TIMEOUT : retryTimeout).toNanos();
    for (int retryIndex = 0; ; retryIndex++) {
      List<Reader> batch = needsLock ? pending : selectBatch(pending);
      List<OpenShard.Result> results =
          callReaders(batch, reader -> new OpenShard(reader.sessionId(), reader.url(), needsLock));
      Map<Reader, TableLayout> layouts = new LinkedHashMap<>();
      Map<String, String> refusalsByAddress = new LinkedHashMap<>();
      for (int i = 0; i < batch.size(); i++) {
        OpenShard.Result result = results.get(i);
        if (result.layout() != null) {
          layouts.put(batch.get(i), result.layout());
        } else {
          refusalsByAddress.putIfAbsent(
              batch.get(i).getAddress(), Objects.requireNonNull(result.connectionRefusal()));
        }
      }
      if (refusalsByAddress.isEmpty()) {
        return layouts;
      }
      List<Reader> opened = List.copyOf(layouts.keySet());
      var _ = callReaders(opened, reader -> new CloseShard(reader.sessionId()));
      Map<String, Integer> openedCounts = countReaders(opened, Reader::getAddress);
      openedCounts.keySet().retainAll(refusalsByAddress.keySet());
      openedCounts.forEach((address, count) -> connectionLimits.put(address, (count + 1) / 2));
      if (System.nanoTime() - deadlineNanos >= 0) {
        String address = refusalsByAddress.keySet().iterator().next();
        throw createConnectionError(
            Objects.requireNonNull(refusalsByAddress.get(address)),
            openedCounts.getOrDefault(address, 0),
            countReaders(batch, Reader::getAddress).getOrDefault(address, 0));
      }
      CONNECTION_BACKOFF.sleepBeforeRetry(retryIndex);
    }
  }

  private List<Reader> selectBatch(List<Reader> pending) {
    Map<String, Integer> shardCounts = new HashMap<>();
    List<Reader> batch = new ArrayList<>();
    for (Reader reader : pending) {
      if (shardCounts.merge(reader.getAddress(), 1, Integer::sum) <= getConnectionLimit(reader)) {
        batch.add(reader);
      }
    }
    return batch;
  }

  private int getConnectionLimit(Reader reader) {
    return connectionLimits.getOrDefault(reader.getAddress(), MAX_SERVER_CONNECTION_COUNT);
  }

  /** No retry helps if the snapshot's own shards have used up the server's connections. */
  private KeymineException createConnectionError(String refusal, int openedCount, int shardCount) {
    return needsLock
        ? new KeymineException(
            openedCount > 0 ? ErrorCode.INVALID_INPUT : ErrorCode.UNAVAILABLE,
            "%s. The server had connections for %d of its %d shards. One point in time needs them at once: one for each shard in PostgreSQL, and two in MySQL or MariaDB. Raise the limit, or accept one snapshot for each shard with --consistency per-shard"
                .formatted(refusal, openedCount, shardCount))
        : new KeymineException(
            ErrorCode.UNAVAILABLE,
            "%s. No connection became free in %d s; retry, or raise the limit"
                .formatted(refusal, retryTimeout.toSeconds()));
  }

  /**
   * Returns the range count of each shard of {@code batch}. It is 1 on a server whose shards need
   * several batches.
   */
  Map<Reader, Integer> openRanges(List<Reader> batch) {
    Map<String, Integer> workerShardCounts = countReaders(batch, Reader::workerId);
    Map<String, Integer> serverShardCounts = countReaders(readers, Reader::getAddress);
    Iterator<OpenRanges.Result> results =
        callReaders(
                batch,
                reader ->
                    new OpenRanges(
                        reader.sessionId(),
                        workerShardCounts.getOrDefault(reader.workerId(), 1),
                        getConnectionLimit(reader)
                            / serverShardCounts.getOrDefault(reader.getAddress(), 1)))
            .iterator();
    Map<Reader, Integer> rangeCounts = new HashMap<>();
    batch.forEach(reader -> rangeCounts.put(reader, results.next().rangeCount()));
    return rangeCounts;
  }

  private static Map<String, Integer> countReaders(
      List<Reader> readers, Function<Reader, String> getKey) {
    Map<String, Integer> counts = new HashMap<>();
    readers.forEach(reader -> counts.merge(getKey.apply(reader), 1, Integer::sum));
    return counts;
  }

  /**
   * Each lock is taken before any is released, and each release confirms that its lock has not
   * expired. So all were held at one instant, at which every table was as its snapshot has it.
   */
  void beginSnapshots(List<Reader> batch) {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    boolean followsMaintenance = false;
    for (int i = 0; ; i++) {
      int attemptIndex = i;
      boolean excludesMaintenance = followsMaintenance;
      long startNanos = System.nanoTime();
      Reader failed =
          findFailure(
              batch,
              reader -> new PrepareSnapshot(reader.sessionId(), attemptIndex, excludesMaintenance));
      if (failed == null) {
        startNanos = System.nanoTime();
        long timeoutMillis = selectLockTimeoutMillis(i);
        failed =
            findFailure(
                batch,
                reader -> new BeginSnapshot(reader.sessionId(), attemptIndex, timeoutMillis));
      }
      boolean hasAll = failed == null;
      List<Outcome> released =
          callReaders(batch, reader -> new ReleaseLock(reader.sessionId(), attemptIndex, hasAll));
      failed = hasAll ? findReader(batch, released, outcome -> !outcome.hasSucceeded()) : failed;
      if (failed == null) {
        return;
      }
      Reader maintained = findReader(batch, released, Outcome::isUnderMaintenance);
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw InputErrors.createInvalidInput(
            Objects.requireNonNullElse(maintained, failed).url(),
            "the table could not be locked in %d attempts, because of %s. Retry, or accept one snapshot for each shard with --consistency per-shard"
                .formatted(
                    i + 1,
                    maintained != null
                        ? "maintenance that the server does not cancel, such as VACUUM, CREATE INDEX CONCURRENTLY or an autovacuum to prevent wraparound"
                        : "a long or prepared transaction, or constant writes across shards"));
      }
      // Two snapshots that exclude maintenance block each other, and two others do not.
      followsMaintenance = maintained != null && !excludesMaintenance;
      double pauseNanos =
          (System.nanoTime() - startNanos)
              * (MIN_PAUSE_FACTOR + ThreadLocalRandom.current().nextDouble());
      Futures.sleep(Duration.ofNanos(Math.min((long) pauseNanos, MAX_PAUSE.toNanos())));
    }
  }

  /** Most timeouts are deadlocks, which no wait resolves. A long one outlasts slow writers. */
  private static long selectLockTimeoutMillis(int attemptIndex) {
    return attemptIndex % 32 == 15 ? 400 : attemptIndex % 8 == 3 ? 80 : 10;
  }

  /** Runs a step on all shards, and returns the first on which it has failed. */
  private @Nullable Reader findFailure(
      List<Reader> batch, Function<Reader, Request<Outcome>> createRequest) {
    return findReader(batch, callReaders(batch, createRequest), outcome -> !outcome.hasSucceeded());
  }

  private static @Nullable Reader findReader(
      List<Reader> batch, List<Outcome> outcomes, Predicate<Outcome> condition) {
    int index = outcomes.stream().map(condition::test).toList().indexOf(true);
    return index < 0 ? null : batch.get(index);
  }

  /** Calls all at once, since a shard that waits for its turn holds a lock or a transaction. */
  <R> List<R> callReaders(List<Reader> batch, Function<Reader, Request<R>> createRequest) {
    return Futures.mapConcurrently(
        batch,
        Math.max(1, batch.size()),
        reader ->
            calls.call(reader.workerId(), createRequest.apply(reader), ErrorCode.UNAVAILABLE));
  }

  /** Does not wait. A session that misses the request expires. */
  void closeShards() {
    // This thread may be interrupted, and a send may block.
    readers.forEach(reader ->
        Thread.startVirtualThread(() -> {
          var _ = calls.transport.send(reader.workerId(), new CloseShard(reader.sessionId()));
        }));
  }
}
