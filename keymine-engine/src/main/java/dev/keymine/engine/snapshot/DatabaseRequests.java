package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;
import dev.keymine.storage.database.TableLayout;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spool.SpoolWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps by which a worker reads one database shard, in their order. A {@code sessionId} names
 * the shard's connections. A repeated or outdated step of an attempt changes nothing.
 */
public final class DatabaseRequests {
  private DatabaseRequests() {}

  /** Opens the connections without which the shard has no snapshot. */
  public record OpenShard(String sessionId, DatabaseUrl url, boolean needsLock)
      implements Request<OpenShard.Result>, CoordinatorOnly {
    /** Has either a layout, or the message of a server without a free connection. */
    public record Result(@Nullable TableLayout layout, @Nullable String connectionRefusal) {}
  }

  /**
   * See {@link DatabaseShard#openRanges}.
   *
   * @param workerShardCount the shards of this snapshot that share the worker's threads
   * @param maxConnectionCount the shard's share of its server's connections
   */
  public record OpenRanges(String sessionId, int workerShardCount, int maxConnectionCount)
      implements Request<OpenRanges.Result>, CoordinatorOnly {
    /** Each range becomes one spool. */
    public record Result(int rangeCount) {}
  }

  /** See {@link DatabaseShard#tryPrepareSnapshot}. Attempts count from 0. */
  public record PrepareSnapshot(String sessionId, int attemptIndex, boolean excludesMaintenance)
      implements Request<Outcome>, CoordinatorOnly {}

  /** See {@link DatabaseShard#tryBeginSnapshot}. It is omitted if a shard is not prepared. */
  public record BeginSnapshot(String sessionId, int attemptIndex, long lockTimeoutMillis)
      implements Request<Outcome>, CoordinatorOnly {}

  /** See {@link DatabaseShard#releaseLock}. */
  public record ReleaseLock(String sessionId, int attemptIndex, boolean keepsSnapshot)
      implements Request<Outcome>, CoordinatorOnly {}

  /**
   * The result of a step of an attempt.
   *
   * @param isUnderMaintenance only after a {@link ReleaseLock} that has kept no snapshot; see
   *     {@link DatabaseShard#isUnderMaintenance}
   */
  public record Outcome(boolean hasSucceeded, boolean isUnderMaintenance) {
    static Outcome ofSuccess(boolean hasSucceeded) {
      return new Outcome(hasSucceeded, /* isUnderMaintenance= */ false);
    }
  }

  /** Stores the ranges as the spools {@code spoolIds}, and ends the session. */
  public record SpoolShard(String sessionId, List<String> columnNames, List<String> spoolIds)
      implements Request<SpoolShard.Result>, CoordinatorOnly {
    /** {@code paths} and {@code summaries} are by range. */
    public record Result(
        @Nullable String logPosition, List<String> paths, List<SpoolWriter.Summary> summaries) {}
  }

  /** Ends the session, if it exists. */
  public record CloseShard(String sessionId) implements Request<Acknowledgement>, CoordinatorOnly {}
}
