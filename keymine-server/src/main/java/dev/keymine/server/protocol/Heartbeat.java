package dev.keymine.server.protocol;

import dev.keymine.api.JobProgress;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.LostShards;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's long poll. The leader replies as soon as the worker's assignments differ from {@code
 * drivers}, and otherwise after the heartbeat interval.
 *
 * @param previousReplyReceived proves that messages pass in both directions; only then does the
 *     heartbeat count towards liveness
 * @param membershipVersion null while the worker has not needed the address of another worker
 * @param checkpointJobIds the jobs of which the worker holds a checkpoint
 * @param segments the copies on which a job can start although a shard's workers are dead
 * @param watermark null if no leader has answered this worker, or its watermark file was lost
 */
public record Heartbeat(
    WorkerRegistration registration,
    boolean previousReplyReceived,
    @Nullable MembershipVersion membershipVersion,
    long reservedMemoryBytes,
    List<Driver> drivers,
    List<String> checkpointJobIds,
    List<StoredSplits> segments,
    WorkerReport report,
    @Nullable Watermark watermark)
    implements Request<Heartbeat.Reply> {
  /**
   * A driver that the worker has started.
   *
   * @param unreachableHolderIds the draining workers whose rows it needs, and which do not answer
   *     it
   */
  public record Driver(
      DriverId id,
      @Nullable JobProgress progress,
      WorkerRelease release,
      List<String> unreachableHolderIds) {
    public Driver(DriverId id, @Nullable JobProgress progress, WorkerRelease release) {
      this(id, progress, release, List.of());
    }
  }

  /**
   * The complete set of drivers that the worker must run.
   *
   * @param watermark replaces the worker's, unless it is null. Only a leader whose state includes
   *     the worker's watermark replies, so no reply is older than an earlier one
   * @param finishedJobIds those of {@code checkpointJobIds} that are final or deleted
   */
  public record Reply(
      @Nullable Watermark watermark,
      List<DriverId> assignments,
      @Nullable MembershipDelta membership,
      List<String> finishedJobIds,
      List<LostShards> lostShards) {
    public Reply withWatermark(@Nullable Watermark next) {
      return new Reply(next, assignments, membership, finishedJobIds, lostShards);
    }
  }
}
