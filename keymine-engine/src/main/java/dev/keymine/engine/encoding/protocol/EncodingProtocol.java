package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages of an encoding run. Except in {@link EncodeSnapshot}, a {@code tag} is that of the
 * run, which belongs to no single job. Every request is idempotent.
 */
public final class EncodingProtocol {
  private EncodingProtocol() {}

  /** A request that {@link RelayRequest} can carry. */
  public sealed interface Relayable extends RelayRouter.Payload {}

  /** The reply to a {@link Relayable} request. */
  public sealed interface RelayableReply {}

  /**
   * Makes a relay forward {@code request} to {@code targetId}.
   *
   * @param onGrid true on a route of the two-hop grid, and false on a route around a cut link
   */
  public record RelayRequest(JobTag tag, String targetId, Relayable request, boolean onGrid)
      implements Request<RelayableReply> {
    /** Returns a router whose relayed requests carry {@code tag}. */
    public static RelayRouter createRouter(
        WorkerContext context, JobTag tag, List<String> relayIds) {
      return new RelayRouter(
          context.transport(),
          context.config().workerId(),
          relayIds,
          (targetId, payload, onGrid) ->
              new RelayRequest(tag, targetId, (Relayable) payload, onGrid));
    }
  }

  /** Asks which encoded columns of a snapshot a worker has. */
  public record ListColumns(String snapshotId) implements Request<CachedColumns>, Relayable {}

  /**
   * The columns, the versions of the snapshots that it adopted from, whether a failed run has left
   * staged shards, and whether the worker's disk is slow or has I/O errors.
   */
  public record CachedColumns(
      List<CachedColumn> columns,
      List<ColumnHeader> donorHeaders,
      boolean hasStagedShards,
      boolean hasDegradedDisk)
      implements RelayableReply {}

  /** Releases the staged shards of a run that failed after it had stored all columns. */
  public record DiscardStagedShards(String snapshotId) implements Request<Acknowledgement> {}

  /**
   * A version of a column on one worker.
   *
   * @param nullCounts like {@code valueBytes}, for each of {@code shardIndexes}
   */
  public record CachedColumn(
      ColumnHeader header,
      int codeBits,
      int maxValueBytes,
      List<Integer> shardIndexes,
      long[] nullCounts,
      long[] valueBytes) {
    /** Summarizes one version in the shards of {@code columnsByShard}, which is not empty. */
    public static CachedColumn of(Map<Integer, EncodedColumn> columnsByShard) {
      Collection<EncodedColumn> columns = columnsByShard.values();
      EncodedColumn all = columns.stream().reduce(EncodedColumn::merge).orElseThrow();
      return new CachedColumn(
          all.header(),
          all.statistics().codeBits(),
          all.statistics().maxValueBytes(),
          List.copyOf(columnsByShard.keySet()),
          columns.stream().mapToLong(column -> column.statistics().nullCount()).toArray(),
          columns.stream().mapToLong(column -> column.statistics().valueBytes()).toArray());
    }

    public Encoding.Column getStatistics(int position) {
      return new Encoding.Column(
          codeBits, nullCounts[position], valueBytes[position], maxValueBytes);
    }
  }

  /**
   * Joins the receiver's run for the snapshot, starting one if needed, and waits for it.
   *
   * @param driverId the sender, which reaches every holder in {@code liveWorkers}
   * @param hasCachedColumns whether the sender has found any
   */
  public record EncodeSnapshot(
      JobTag tag,
      String driverId,
      Snapshot snapshot,
      List<WorkerCapacity> liveWorkers,
      boolean hasCachedColumns)
      implements Request<RunOutcome> {}

  /**
   * An encoding, or else what prevented it.
   *
   * @param unreachableShardIds empty with an encoding, and in {@link #DECLINED}
   * @param hasIsolatedWorker whether {@code unreachableShardIds} may be due to cut links
   * @param holdCauses not empty if {@code unreachableShardIds} have usable copies
   */
  public record RunOutcome(
      @Nullable Encoding encoding,
      List<String> unreachableShardIds,
      boolean hasIsolatedWorker,
      List<String> holdCauses) {
    /**
     * The receiver has no route to a holder that the driver reaches, so the driver should control
     * the run.
     */
    public static final RunOutcome DECLINED = new RunOutcome(null);

    public RunOutcome(@Nullable Encoding encoding) {
      this(encoding, List.of(), /* hasIsolatedWorker= */ false, List.of());
    }

    public boolean isDeclined() {
      return encoding == null && unreachableShardIds.isEmpty();
    }
  }

  /**
   * Creates the state of a run. No other request does.
   *
   * @param ownerIds the dictionary owners, to which owner indexes refer
   * @param workerCount the owners and the holders of shards
   * @param relayIds the workers to try as relays if a link is cut
   * @param savesDictionaries false if there is one shard, whose loss would leave nothing to reuse
   */
  public record OpenRun(
      JobTag tag,
      String snapshotId,
      long rowCount,
      List<String> ownerIds,
      int workerCount,
      List<String> relayIds,
      boolean savesDictionaries)
      implements Request<OpenedRun>, Relayable {}

  /**
   * The random id of a run's state on one worker, and what that worker has saved.
   *
   * @param maxColumnCount the columns, summed over its shards, that the worker can encode in a run
   */
  public record OpenedRun(long stateId, List<SavedDictionary> dictionaries, long maxColumnCount)
      implements RelayableReply {}

  /**
   * Replaces the run's reservation with one of {@code columnCount} columns, summed over the
   * receiver's shards, or with none if they do not fit. It does not wait, and lasts until the run
   * ends.
   *
   * @param claimTimeMillis unless it is {@link #NO_CLAIM}, a refusal makes runs with a later or no
   *     claim leave room for this one
   */
  public record ReserveColumns(JobTag tag, int columnCount, long claimTimeMillis)
      implements Request<ReservationReply>, Relayable {
    public static final long NO_CLAIM = Long.MAX_VALUE;
  }

  /** The reply to {@link ReserveColumns}. */
  public record ReservationReply(ReservationStatus status) implements RelayableReply {}

  /** Whether columns were reserved, or else what occupies the limit. */
  public enum ReservationStatus {
    RESERVED,
    BLOCKED_BY_RUNS,
    BLOCKED_BY_ENCODED_COLUMNS
  }

  /**
   * The partitions of one pass that a worker has saved. They contain the values of all shards.
   *
   * @param pass null for a column's templates, which are partition 0
   * @param entryCount like {@code valueBytes}, the total of those partitions
   */
  public record SavedDictionary(
      ColumnVersion version,
      @Nullable DictionaryPass pass,
      int[] partitionIndexes,
      long entryCount,
      long valueBytes) {}

  /**
   * Allows the state with {@code stateId} to assign codes. A state that a repeated {@link OpenRun}
   * has created in place of a lost one has another id, so it never gives a value a second code.
   *
   * @param reusedVersions those that must not be evicted during the run
   */
  public record ActivateRun(JobTag tag, long stateId, Set<ColumnVersion> reusedVersions)
      implements Request<RunStatus>, Relayable {}

  /** Renews the lease of a run, or fails with {@code STATE_LOST}. */
  public record GetRunStatus(JobTag tag) implements Request<RunStatus>, Relayable {}

  public record RunStatus(long receivedBytes, boolean hasDegradedDisk) implements RelayableReply {}

  /**
   * Releases the state of a run. If it is complete, also releases its staged shards, and the files
   * of earlier snapshots that it has replaced.
   *
   * @param encodingId null unless the run is complete
   */
  public record FinishRun(JobTag tag, @Nullable String encodingId)
      implements Request<RunStatus>, Relayable {}

  /**
   * Applies {@code activation}, and stages columns of a shard unless they are staged already, or
   * fails with {@code SHARD_UNAVAILABLE}.
   */
  public record PrepareShard(
      JobTag tag,
      int shardIndex,
      Shard shard,
      String path,
      TableSchema schema,
      int[] columnIndexes,
      boolean samplesBytes,
      ActivateRun activation)
      implements Request<ShardSummary>, Relayable {}

  /**
   * What the planner needs to know of the requested columns.
   *
   * @param byteCounts for each column, the count of each byte in a sample; empty without a sample
   * @param scanNanosPerByte 0 if it is unknown
   */
  public record ShardSummary(
      List<ColumnSummary> columns, List<long[]> byteCounts, double scanNanosPerByte)
      implements RelayableReply {}

  /** Makes a shard's worker send its templates to their owners. */
  public record RegisterTemplates(JobTag tag, int shardIndex, List<ColumnPlan.TemplatePlan> plans)
      implements Request<StepResult>, Relayable {}

  /**
   * Encodes columns of a shard, and stores those that are then finished in one file. A column whose
   * templates turn out to need a dictionary is left out.
   *
   * @param finishedStepCount the controller has all replies of the steps with a lower index
   */
  public record EncodeColumns(
      JobTag tag, int shardIndex, int stepIndex, int finishedStepCount, List<ColumnPlan> plans)
      implements Request<StepResult>, Relayable {}

  /**
   * The columns that a step has stored. A worker without a route to an owner fails with itself as
   * the peer.
   */
  public record StepResult(List<EncodedColumn> columns) implements RelayableReply {}

  /** A request of a shard's holder to one owner, about several columns or partitions. */
  public sealed interface OwnerRequest<R extends OwnerReply> extends Request<R>, Relayable {}

  /** One result for each column or partition of the request. */
  public sealed interface OwnerReply extends RelayableReply {
    long getSizeBytes();
  }

  public record TemplateReply(List<PackedLongs> results) implements OwnerReply {
    @Override
    public long getSizeBytes() {
      return results.stream().mapToLong(result -> result.block().length).sum();
    }
  }

  public record LookupReply(List<PackedIndexes> results) implements OwnerReply {
    @Override
    public long getSizeBytes() {
      return results.stream().mapToLong(PackedIndexes::getSizeBytes).sum();
    }
  }

  /** Merges templates, and returns their indexes. */
  public record AddTemplates(JobTag tag, List<TemplateRanges> columns)
      implements OwnerRequest<TemplateReply> {}

  /** Templates of a column, with the minimum and the maximum number of each. */
  public record TemplateRanges(ColumnVersion version, PackedValues templates, long[] bounds) {}

  /**
   * Seals the templates of columns, and returns two results for each: the bases of the given ones,
   * or none if the column needs a dictionary instead, and its {@code CodeShifts}.
   */
  public record GetTemplateBases(JobTag tag, List<TemplateIndexes> columns)
      implements OwnerRequest<TemplateReply> {}

  public record TemplateIndexes(ColumnVersion version, PackedLongs indexes) {}

  /** Returns the index of each value in its dictionary partition, adding those that are new. */
  public record AddValues(JobTag tag, List<PartitionLookup> lookups)
      implements OwnerRequest<LookupReply> {}

  /**
   * Values of one dictionary partition.
   *
   * @param savedLineage the version whose saved partition is loaded first, or null
   */
  public record PartitionLookup(
      DictionaryPass pass,
      int partitionIndex,
      @Nullable String savedLineage,
      ColumnPlan.LookupMode mode,
      PackedValues values) {}

  /** Saves and releases the receiver's partitions of passes that all shards have finished. */
  public record CloseDictionaries(JobTag tag, List<ColumnPlan.PassPlan> plans)
      implements Request<RunStatus>, Relayable {}

  /** Starts a background copy of the encoded form of the shard file with {@code checksum}. */
  public record CopyShard(String encodingId, int shardIndex, String checksum, String sourceWorkerId)
      implements Request<Acknowledgement> {}

  /** Reads a part of the file that contains one column of a shard. */
  public record ReadColumnFile(
      String snapshotId, int shardIndex, ColumnVersion version, long position)
      implements Request<FilePart> {}

  public record FilePart(byte[] data, boolean last) {}

  /** Bit-packed integers. */
  public record PackedLongs(int count, byte[] block) {
    public static PackedLongs pack(long[] values) {
      return new PackedLongs(values.length, BitPacking.pack(values, values.length));
    }

    public static PackedLongs pack(int[] values) {
      return new PackedLongs(
          values.length, BitPacking.pack(values, values.length, new long[values.length]));
    }

    public long[] unpack() {
      return BitPacking.unpack(block, count);
    }
  }
}
