package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.encoding.Encoding;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.util.List;

/** The messages by which segments of encoded shards are copied and found. All are idempotent. */
public final class SegmentProtocol {
  private SegmentProtocol() {}

  /** Asks of which encodings of a snapshot a worker has segments. */
  public record ListCopiedEncodings(String snapshotId) implements Request<CopiedEncodings> {}

  public record CopiedEncodings(List<CopiedEncoding> encodings) {}

  /** What a driver needs to know of an encoding, which is stored with each of its segments. */
  public record CopiedEncoding(String id, List<Encoding.Column> columns) {}

  /** Asks for a worker's shards and segments of an encoding, and protects them from eviction. */
  public record ListSplits(String encodingId) implements Request<StoredSplits> {}

  /** Splits of one encoding on one worker. */
  public record StoredSplits(String encodingId, List<Integer> splitIds) {}

  /**
   * The shards of an unfinished job's snapshot that no staying worker has. Until one does, nothing
   * of the snapshot can be encoded again.
   */
  public record LostShards(String snapshotId, List<Integer> shardIndexes) {}

  /**
   * Makes a worker fetch a segment. The reply means that it is on disk, and verified there.
   *
   * @param urgent whether one loss could leave its rows on no worker. Other copies have a limited
   *     rate, and leave a part of the cache free
   */
  public record CopySegment(
      CopiedEncoding encoding,
      int segmentId,
      long shardRowCount,
      String sourceWorkerId,
      boolean urgent)
      implements Request<Acknowledgement> {}

  /** Reads a chunk of a segment for a {@link CopySegment}. */
  public record ReadSegmentChunk(
      String encodingId, int segmentId, int chunkIndex, int firstColumnIndex, boolean urgent)
      implements Request<SegmentChunk> {}

  /**
   * At least one column of a chunk.
   *
   * @param checksums the CRC-32C of each of {@code blocks}
   */
  public record SegmentChunk(long firstRow, int rowCount, List<byte[]> blocks, int[] checksums) {}
}
