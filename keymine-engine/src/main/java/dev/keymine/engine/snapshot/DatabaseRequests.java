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

  /**
   * Connects to the shard.
   *
   * @param workerShardCount the shards of this snapshot that share the worker's threads
   */
  public record OpenShard(
      String sessionId, DatabaseUrl url, boolean needsLock, int workerShardCount)
      implements Request<OpenShard.Result>, CoordinatorOnly {
    /** Each range becomes one spool. */
    public record Result(TableLayout layout, int rangeCount) {}
  }

  /** See {@link DatabaseShard#tryBeginSnapshot}. Attempts count from 0. */
  public record BeginSnapshot(String sessionId, int attemptIndex, long lockTimeoutMillis)
      implements Request<Outcome>, CoordinatorOnly {}

  /** See {@link DatabaseShard#releaseLock}. */
  public record ReleaseLock(String sessionId, int attemptIndex, boolean keepsSnapshot)
      implements Request<Outcome>, CoordinatorOnly {}

  /** Whether the shard has the snapshot of the attempt. */
  public record Outcome(boolean hasSnapshot) {}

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
