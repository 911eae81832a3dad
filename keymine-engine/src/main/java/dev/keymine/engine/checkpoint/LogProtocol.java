package dev.keymine.engine.checkpoint;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests to a holder of a log. All are idempotent, and may arrive in any order. */
public final class LogProtocol {
  /** A message takes no further entry once it has this many bytes. */
  static final int BATCH_BYTES = 4 << 20;

  private LogProtocol() {}

  /** Immutable content. No other content of the job has the same {@code entryId}. */
  public record Entry(long entryId, byte[] content) {}

  /**
   * Names the entries of one checkpoint, which is valid without any other.
   *
   * @param version the build of the driver
   * @param sequenceNumber grows with each commit of the driver of {@code epoch}
   * @param progress grows with the finished work, to which each optional entry adds 1
   * @param entryIds the required entries, and then optional ones, of which any prefix is valid
   */
  public record Commit(
      String version,
      long epoch,
      long sequenceNumber,
      long progress,
      long[] entryIds,
      int requiredCount) {
    /** Returns this commit without the optional entries from index {@code entryCount} on. */
    Commit retainPrefix(int entryCount) {
      return new Commit(
          version,
          epoch,
          sequenceNumber,
          progress - (entryIds.length - entryCount),
          Arrays.copyOf(entryIds, entryCount),
          requiredCount);
    }
  }

  /**
   * Appends {@code entries}. If the holder then has all required entries of {@code commit}, it
   * appends the longest prefix of the commit that it has, and syncs the log.
   */
  public record Append(JobTag tag, List<Entry> entries, Commit commit)
      implements Request<Append.Reply>, BulkRequest {
    /**
     * The state of the holder afterwards.
     *
     * @param missingIndexes of the ids of the commit that it lacks, ascending
     * @param isFull whether it has no room for optional entries
     */
    public record Reply(int[] missingIndexes, boolean isFull) {}
  }

  /** Reads the last commit, and refuses earlier epochs from now on. */
  public record ReadCommit(JobTag tag) implements Request<ReadCommit.Reply> {
    /** {@code commit} is null if the worker has no intact one. */
    public record Reply(@Nullable Commit commit) {}
  }

  /** Reads a prefix of {@code entryIds} that is not empty, or fails with {@code STATE_LOST}. */
  public record ReadEntries(JobTag tag, long[] entryIds)
      implements Request<ReadEntries.Reply>, BulkRequest {
    /** In the order of the request. */
    public record Reply(List<Entry> entries) {}
  }
}
