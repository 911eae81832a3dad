package dev.keymine.engine.snapshot;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.BufferLimiter;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Memory;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.snapshot.DatabaseRequests.BeginSnapshot;
import dev.keymine.engine.snapshot.DatabaseRequests.CloseShard;
import dev.keymine.engine.snapshot.DatabaseRequests.OpenRanges;
import dev.keymine.engine.snapshot.DatabaseRequests.OpenShard;
import dev.keymine.engine.snapshot.DatabaseRequests.Outcome;
import dev.keymine.engine.snapshot.DatabaseRequests.PrepareSnapshot;
import dev.keymine.engine.snapshot.DatabaseRequests.ReleaseLock;
import dev.keymine.engine.snapshot.DatabaseRequests.SpoolShard;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.database.DatabaseAccess;
import dev.keymine.storage.database.DatabaseFailures;
import dev.keymine.storage.database.DatabaseShard;
import dev.keymine.storage.spool.SpoolWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.apache.commons.io.function.IOConsumer;

/** The worker side of {@link DatabaseTable}. */
public final class DatabaseOperators implements AutoCloseable {
  /** A session ends after this long without a request, since the leader is then gone. */
  private static final Duration SESSION_LEASE = Duration.ofSeconds(30);

  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  /** Limits the load on a server. */
  private static final int MAX_RANGE_COUNT = 4;

  /** The steps of an attempt, in their order. */
  private enum Step {
    PREPARE,
    BEGIN,
    RELEASE
  }

  /** Where a worker keeps its spools. */
  public interface SpoolStore {
    /** Stores what {@code writer} writes, and returns its path under the worker's data root. */
    String storeSpool(String spoolId, IOConsumer<OutputStream> writer) throws IOException;
  }

  private final DatabaseAccess access;
  private final SpoolStore store;
  private final int threadCount;
  private final DatabaseShard.SpoolMemory memory;
  private final Map<String, Session> sessions = new ConcurrentHashMap<>();
  private final PeriodicTask expiry = new PeriodicTask(EXPIRY_INTERVAL, this::expireSessions);

  public DatabaseOperators(DatabaseAccess access, SpoolStore store, int threadCount, Memory pool) {
    MemoryBudget budget = MemoryBudget.of(pool);
    memory =
        new DatabaseShard.SpoolMemory(
            new BufferLimiter(pool, budget.getBytes(Use.SPOOL_BLOCKS)),
            new BufferLimiter(pool, budget.getBytes(Use.LARGE_ROWS)));
    this.access = access;
    this.store = store;
    this.threadCount = threadCount;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(OpenShard.class, this::openShard);
    router.register(OpenRanges.class, this::openRanges);
    router.register(PrepareSnapshot.class, this::prepareSnapshot);
    router.register(BeginSnapshot.class, this::beginSnapshot);
    router.register(ReleaseLock.class, this::releaseLock);
    router.register(SpoolShard.class, this::spoolShard);
    router.registerAction(CloseShard.class, request -> closeSession(request.sessionId()));
  }

  @Override
  public void close() {
    expiry.close();
    sessions.keySet().forEach(this::closeSession);
  }

  private OpenShard.Result openShard(OpenShard request) {
    DatabaseShard opened;
    try {
      opened = DatabaseShard.open(request.url(), access, request.needsLock());
    } catch (KeymineException e) {
      if (DatabaseFailures.isConnectionLimit(e)) {
        return new OpenShard.Result(null, e.getMessage());
      }
      throw e;
    }
    DatabaseShard shard =
        sessions.computeIfAbsent(request.sessionId(), _ -> new Session(opened)).shard;
    if (!shard.equals(opened)) {
      opened.close();
    }
    return new OpenShard.Result(shard.getLayout(), null);
  }

  private OpenRanges.Result openRanges(OpenRanges request) {
    // A range waits for its server about half of the time.
    int maxRangeCount =
        Math.min(2 * threadCount / request.workerShardCount(), request.maxConnectionCount());
    return new OpenRanges.Result(
        getSession(request.sessionId()).openRanges(Math.min(maxRangeCount, MAX_RANGE_COUNT)));
  }

  private Outcome prepareSnapshot(PrepareSnapshot request) {
    return getSession(request.sessionId())
        .runStep(
            request.attemptIndex(),
            Step.PREPARE,
            shard -> Outcome.ofSuccess(shard.tryPrepareSnapshot(request.excludesMaintenance())));
  }

  private Outcome beginSnapshot(BeginSnapshot request) {
    Duration timeout = Duration.ofMillis(request.lockTimeoutMillis());
    return getSession(request.sessionId())
        .runStep(
            request.attemptIndex(),
            Step.BEGIN,
            shard -> Outcome.ofSuccess(shard.tryBeginSnapshot(timeout)));
  }

  private Outcome releaseLock(ReleaseLock request) {
    return getSession(request.sessionId())
        .runStep(
            request.attemptIndex(),
            Step.RELEASE,
            shard -> {
              boolean isKept = shard.releaseLock(request.keepsSnapshot());
              return new Outcome(isKept, !isKept && shard.isUnderMaintenance());
            });
  }

  private SpoolShard.Result spoolShard(SpoolShard request) {
    Session session = getSession(request.sessionId());
    session.beginRead();
    try {
      Map<Integer, String> paths = new ConcurrentSkipListMap<>();
      List<SpoolWriter.Summary> summaries =
          session.shard.readRanges(
              request.columnNames(),
              (index, writer) ->
                  paths.put(index, store.storeSpool(request.spoolIds().get(index), writer)),
              memory);
      return new SpoolShard.Result(
          session.shard.findLogPosition(), List.copyOf(paths.values()), summaries);
    } finally {
      closeSession(request.sessionId());
    }
  }

  private Session getSession(String sessionId) {
    Session session = sessions.get(sessionId);
    if (session == null) {
      throw createLostError();
    }
    session.lastUseNanos = System.nanoTime();
    return session;
  }

  private static KeymineException createLostError() {
    return new KeymineException(
        ErrorCode.UNAVAILABLE, "its connections to the database have ended");
  }

  private void closeSession(String sessionId) {
    Session session = sessions.remove(sessionId);
    if (session != null) {
      session.shard.close();
    }
  }

  private void expireSessions() {
    sessions.forEach((sessionId, session) -> {
      if (!session.isReading
          && System.nanoTime() - session.lastUseNanos > SESSION_LEASE.toNanos()) {
        closeSession(sessionId);
      }
    });
  }

  private static final class Session {
    final DatabaseShard shard;
    volatile long lastUseNanos = System.nanoTime();
    volatile boolean isReading;

    @GuardedBy("this")
    private int rangeCount;

    @GuardedBy("this")
    private int lastAttemptIndex = -1;

    @GuardedBy("this")
    private Step lastStep = Step.RELEASE;

    @GuardedBy("this")
    private Outcome lastOutcome = Outcome.ofSuccess(false);

    Session(DatabaseShard shard) {
      this.shard = shard;
    }

    synchronized int openRanges(int maxRangeCount) {
      if (rangeCount == 0) {
        rangeCount = shard.openRanges(maxRangeCount);
      }
      return rangeCount;
    }

    synchronized Outcome runStep(
        int attemptIndex, Step step, Function<DatabaseShard, Outcome> action) {
      if (attemptIndex > lastAttemptIndex
          || (attemptIndex == lastAttemptIndex && step.compareTo(lastStep) > 0)) {
        lastAttemptIndex = attemptIndex;
        lastStep = step;
        lastOutcome = Outcome.ofSuccess(false);
        lastOutcome = action.apply(shard);
      }
      return attemptIndex == lastAttemptIndex && step == lastStep
          ? lastOutcome
          : Outcome.ofSuccess(false);
    }

    synchronized void beginRead() {
      if (isReading || lastStep != Step.RELEASE || !lastOutcome.hasSucceeded()) {
        throw createLostError();
      }
      isReading = true;
    }
  }
}
