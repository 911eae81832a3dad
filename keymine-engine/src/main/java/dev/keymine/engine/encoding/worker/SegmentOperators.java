package dev.keymine.engine.encoding.worker;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.SegmentView;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncodings;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopySegment;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListCopiedEncodings;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListSplits;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ReadSegmentChunk;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.SegmentChunk;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.StoredSegment;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.file.DiskUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The worker's side of {@link SegmentProtocol}. */
final class SegmentOperators {
  /** What one worker sends for all copies that are not urgent: a quarter of 1 Gbit/s. */
  private static final long COPY_BYTES_PER_SECOND = 32_000_000;

  /** A reply ends with the column that reaches this size. */
  private static final int REPLY_BYTES = 1 << 20;

  /** A copy that is not urgent leaves this part of the cache to urgent ones and to spill files. */
  private static final double RESERVED_CACHE_FRACTION = 0.25;

  private static final JobTag COPY_TAG =
      new JobTag("segment-copies", 1, "", JobOptions.Priority.NORMAL);

  private static final JobTag URGENT_COPY_TAG =
      new JobTag("segment-copies", 1, "", JobOptions.Priority.HIGH);

  private final WorkerContext context;
  private final WorkerCaches caches;

  /** When the bytes that were read so far will have been sent at the allowed rate. */
  private final AtomicLong nextSendNanos = new AtomicLong(System.nanoTime());

  SegmentOperators(WorkerContext context, WorkerCaches caches) {
    this.context = context;
    this.caches = caches;
  }

  void registerHandlers(RequestRouter router) {
    router.register(
        ListCopiedEncodings.class,
        request -> new CopiedEncodings(caches.segments().listEncodings(request.snapshotId())));
    router.register(ListSplits.class, this::listSplits);
    router.registerAction(CopySegment.class, this::copySegment);
    router.register(ReadSegmentChunk.class, this::readChunk);
  }

  /**
   * Returns a shard or a segment, or throws {@code STATE_LOST}. A shard serves all its segments.
   */
  EncodedShard getPart(String encodingId, int splitId) {
    EncodedShard copy =
        SplitIds.isSegment(splitId) ? caches.segments().findSegment(encodingId, splitId) : null;
    if (copy != null) {
      return copy;
    }
    EncodingId id = EncodingId.parse(encodingId);
    EncodedShard shard =
        caches.shards().getShard(id.snapshotId(), SplitIds.getShardIndex(splitId), id.versions());
    return SplitIds.isSegment(splitId) ? new SegmentView(shard, splitId) : shard;
  }

  private StoredSplits listSplits(ListSplits request) {
    EncodingId id = EncodingId.parse(request.encodingId());
    Stream<Integer> shardIndexes =
        caches.shards().listColumns(id.snapshotId()).stream()
            .flatMap(column -> column.shardIndexes().stream())
            .distinct()
            .filter(
                index -> caches.shards().findShard(id.snapshotId(), index, id.versions()) != null);
    return new StoredSplits(
        request.encodingId(),
        Stream.concat(shardIndexes, caches.segments().retainSegments(request.encodingId()).stream())
            .toList());
  }

  private SegmentChunk readChunk(ReadSegmentChunk request) {
    JobTag tag = request.urgent() ? URGENT_COPY_TAG : COPY_TAG;
    SegmentChunk chunk =
        context
            .computePool()
            .getShare(tag.getAccountName(), tag.getWeight(), tag.isGuaranteed())
            .call(() -> packChunk(request));
    if (request.urgent()) {
      return chunk;
    }
    long sendNanos = TimeUnit.SECONDS.toNanos(countBytes(chunk.blocks())) / COPY_BYTES_PER_SECOND;
    long nowNanos = System.nanoTime();
    long startNanos = nextSendNanos.getAndUpdate(next -> Math.max(next, nowNanos) + sendNanos);
    Futures.sleep(Duration.ofNanos(startNanos - nowNanos));
    return chunk;
  }

  private SegmentChunk packChunk(ReadSegmentChunk request) {
    EncodedShard segment = getPart(request.encodingId(), request.segmentId());
    if (request.chunkIndex() >= segment.getChunkCount()) {
      throw new KeymineException(ErrorCode.STATE_LOST, "This worker has no chunk for " + request);
    }
    int columnCount = EncodingId.parse(request.encodingId()).versions().size();
    List<byte[]> blocks = new ArrayList<>();
    for (int i = request.firstColumnIndex(), bytes = 0;
        i < columnCount && bytes < REPLY_BYTES;
        i++) {
      // The receiver owns the arrays of a reply.
      blocks.add(segment.readBlock(request.chunkIndex(), i).clone());
      bytes += blocks.getLast().length;
    }
    return new SegmentChunk(
        segment.getFirstRow()
            + IntStream.range(0, request.chunkIndex()).mapToLong(segment::getRowCount).sum(),
        segment.getRowCount(request.chunkIndex()),
        blocks,
        blocks.stream().mapToInt(BlockStore::computeChecksum).toArray());
  }

  private void copySegment(CopySegment request) {
    if (caches.segments().findSegment(request.encoding().id(), request.segmentId()) == null) {
      BlockStore store = caches.blocks().createPersistentStore(0, DiskUse.OPTIONAL_CODES);
      try {
        caches.segments().addSegment(downloadSegment(request, store));
      } catch (RuntimeException | Error e) {
        store.delete();
        throw e;
      }
    }
  }

  private StoredSegment downloadSegment(CopySegment request, BlockStore store) {
    long firstRow = SplitIds.getFirstRow(request.segmentId(), request.shardRowCount());
    long endRow = firstRow + SplitIds.countRows(request.segmentId(), request.shardRowCount());
    long reservedBytes =
        request.urgent() ? 0 : (long) (context.config().cacheBytes() * RESERVED_CACHE_FRACTION);
    IntStream.Builder chunkRowCounts = IntStream.builder();
    List<BlockStore.Block[]> blocksByChunk = new ArrayList<>();
    for (long nextRow = firstRow; nextRow < endRow; ) {
      List<BlockStore.Block> blocks = new ArrayList<>();
      int rowCount = 0;
      while (blocks.size() < request.encoding().columns().size()) {
        SegmentChunk chunk =
            context
                .transport()
                .call(
                    request.sourceWorkerId(),
                    new ReadSegmentChunk(
                        request.encoding().id(),
                        request.segmentId(),
                        blocksByChunk.size(),
                        blocks.size(),
                        request.urgent()));
        // A source that has encoded its shard again may have other chunks.
        if (chunk.firstRow() != nextRow
            || nextRow + chunk.rowCount() > endRow
            || (!blocks.isEmpty() && chunk.rowCount() != rowCount)) {
          throw new KeymineException(
              ErrorCode.STATE_LOST,
              "Worker %s sent firstRow=%d and rowCount=%d, which do not continue the copy at row %d"
                  .formatted(
                      request.sourceWorkerId(), chunk.firstRow(), chunk.rowCount(), nextRow));
        }
        rowCount = chunk.rowCount();
        caches.segments().freeSpace(countBytes(chunk.blocks()) + reservedBytes);
        for (int i = 0; i < chunk.blocks().size(); i++) {
          blocks.add(store.appendVerified(chunk.blocks().get(i), chunk.checksums()[i]));
        }
      }
      chunkRowCounts.add(rowCount);
      blocksByChunk.add(blocks.toArray(BlockStore.Block[]::new));
      nextRow += rowCount;
    }
    return new StoredSegment(
        request.encoding(),
        request.segmentId(),
        firstRow,
        chunkRowCounts.build().toArray(),
        blocksByChunk,
        store);
  }

  private static long countBytes(List<byte[]> blocks) {
    return blocks.stream().mapToLong(block -> block.length).sum();
  }
}
