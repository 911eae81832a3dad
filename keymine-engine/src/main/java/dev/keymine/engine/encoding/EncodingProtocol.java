package dev.keymine.engine.encoding;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;
import dev.keymine.storage.Shard;
import dev.keymine.storage.Snapshot;
import dev.keymine.storage.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of an encoding run. Except in {@link EncodeSnapshot}, a {@code tag} is that of the
 * run, which belongs to no single job. Every request is idempotent.
 */
public final class EncodingProtocol {
  private EncodingProtocol() {}

  /** Asks which encoded shards of a snapshot a worker has. */
  public record ListEncodings(String snapshotId) implements Request<CachedEncodings> {}

  public record CachedEncodings(List<CachedEncoding> encodings) {}

  public record CachedEncoding(
      String id, List<Encoding.Column> columns, List<Integer> shardIndexes) {}

  /** Joins the receiver's run for the snapshot, starting one if needed, and waits for it. */
  public record EncodeSnapshot(JobTag tag, Snapshot snapshot, List<WorkerCapacity> liveWorkers)
      implements Request<RunOutcome> {}

  /** An encoding, or else the shards that prevented it. */
  public record RunOutcome(@Nullable Encoding encoding, List<String> unreachableShardIds) {}

  /**
   * Creates the state of a run. No other request does, so lost state is never silently replaced.
   *
   * @param ownerIds the dictionary owners, to which owner indexes refer
   * @param workerCount the owners and the holders of shards
   */
  public record OpenRun(JobTag tag, String snapshotId, List<String> ownerIds, int workerCount)
      implements Request<RunStatus> {}

  /** Renews the lease of a run, or fails with {@code STATE_LOST}. */
  public record GetRunStatus(JobTag tag) implements Request<RunStatus> {}

  /**
   * The state of a run on one worker.
   *
   * @param stateId differs if a repeated {@link OpenRun} has replaced lost state
   */
  public record RunStatus(long stateId, long receivedBytes) {}

  /** Releases the state of a run and, if it is {@code committed}, its staged shards. */
  public record FinishRun(JobTag tag, boolean committed) implements Request<Acknowledgement> {}

  /** Stages a shard unless it is staged already, or fails with {@code SHARD_UNAVAILABLE}. */
  public record PrepareShard(
      JobTag tag, int shardIndex, Shard shard, String path, TableSchema schema)
      implements Request<ShardSummary> {}

  public record ShardSummary(List<ColumnSummary> columns) {}

  /** A request of a shard's holder to the owner of templates or of a dictionary partition. */
  public sealed interface OwnerRequest extends Request<PackedLongs> {}

  /** Makes a relay pass {@code request} to an owner, and return the owner's reply. */
  public record RelayToOwner(JobTag tag, int ownerIndex, OwnerRequest request)
      implements Request<PackedLongs> {}

  /** A column whose digit templates are merged by one owner. */
  public record TemplatePlan(int columnIndex, int ownerIndex) {}

  /** A fixed-width column whose code is {@code value - minimum + 1}. */
  public record OffsetPlan(int columnIndex, long minimum) {}

  /** Makes a shard's worker send its templates to their owners. */
  public record RegisterTemplates(JobTag tag, int shardIndex, List<TemplatePlan> plans)
      implements Request<Acknowledgement> {}

  /**
   * Merges templates, with the minimum and the maximum number of each, and returns their indexes.
   */
  public record AddTemplates(JobTag tag, int columnIndex, PackedValues templates, long[] bounds)
      implements OwnerRequest {}

  /** Assigns code ranges. The result is -1 if the column needs a dictionary instead. */
  public record SealTemplates(JobTag tag, int columnIndex) implements Request<MaxCode> {}

  /** Returns the code bases of the templates with the given bit-packed indexes. */
  public record GetTemplateBases(JobTag tag, int columnIndex, PackedLongs indexes)
      implements OwnerRequest {}

  /** Writes the codes of the columns that need no dictionary. */
  public record EncodeDirectColumns(
      JobTag tag, int shardIndex, List<OffsetPlan> offsets, List<TemplatePlan> templates)
      implements Request<Acknowledgement> {}

  /** Looks up one wave of each of some columns in their dictionaries. */
  public record EncodeDictionaryColumns(JobTag tag, int shardIndex, List<DictionaryWave> waves)
      implements Request<Acknowledgement> {}

  /** Returns the index of each value in one dictionary partition, adding those that are new. */
  public record AddValues(
      JobTag tag, DictionaryWave wave, int partitionIndex, CompressedValues values)
      implements OwnerRequest {}

  /**
   * Releases the receiver's partitions of some waves, and returns the largest code of each wave.
   */
  public record CloseDictionaries(JobTag tag, List<DictionaryWave> waves)
      implements Request<PackedLongs> {}

  /** Moves a fully encoded shard into the worker's cache. */
  public record CommitShard(JobTag tag, int shardIndex, List<Encoding.Column> columns)
      implements Request<Acknowledgement> {}

  /** Starts a background copy of the encoded form of the shard file with {@code checksum}. */
  public record CopyShard(String encodingId, int shardIndex, String checksum, String sourceWorkerId)
      implements Request<Acknowledgement> {}

  public record ReadShardFile(String encodingId, int shardIndex, long position)
      implements Request<FilePart> {}

  public record FilePart(byte[] data, boolean last) {}

  public record MaxCode(long value) {}

  /** Bit-packed integers. */
  public record PackedLongs(int count, byte[] block) {
    static PackedLongs pack(long[] values) {
      return new PackedLongs(values.length, BitPacking.pack(values, values.length));
    }

    static PackedLongs pack(int[] values) {
      return new PackedLongs(
          values.length, BitPacking.pack(values, values.length, new long[values.length]));
    }

    long[] unpack() {
      return BitPacking.unpack(block, count);
    }
  }
}
