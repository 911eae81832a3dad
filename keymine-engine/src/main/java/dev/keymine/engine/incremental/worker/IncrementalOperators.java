package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Memory;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.incremental.protocol.KeyRequests;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The worker's side of telling new rows from old ones, and of shuffles that know which is which.
 */
public record IncrementalOperators(WorkerContext context, ShuffleOperators shuffles) {
  /** The records and the hash table of a partition fit the CPU cache. */
  private static final int PARTITION_RECORD_COUNT = 1 << 13;

  private static final int MAX_PARTITION_COUNT = 1 << 10;

  /** A word of a reply is in its partition's result, in a stream's buffer, and in the reply. */
  private static final int BYTES_PER_REPLY_WORD = 3 * Long.BYTES;

  public void registerHandlers(RequestRouter router) {
    router.register(RowRequests.PackScopedRows.class, this::packScopedRows);
    router.register(RowRequests.PackChangedShards.class, this::packChangedShards);
    router.register(RowRequests.MatchRows.class, this::matchRows);
    router.register(
        KeyRequests.FindMaxOldCodes.class,
        request ->
            createLister(request.tag(), request.source()).findMaxOldCodes(request.columnIndexes()));
    router.register(
        KeyRequests.CountNewRows.class,
        request -> createLister(request.tag(), request.source()).countNewRows(request.filters()));
    router.register(
        KeyRequests.ListKeys.class,
        request ->
            createLister(request.tag(), request.source())
                .listKeys(request.queries(), request.nullsDistinct()));
  }

  private KeyLister createLister(JobTag tag, KeyRequests.Source source) {
    return new KeyLister(
        shuffles.listChunks(tag, source.encodingId(), source.splitIds()),
        source.newRows(),
        context.getCompute(tag));
  }

  private PackRows.Receipt packScopedRows(RowRequests.PackScopedRows scoped) {
    PackRows request = scoped.request();
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    Compute compute = context.getCompute(request.tag());
    List<Chunk> selected =
        ScopedRows.selectRows(chunks, request.streams().getFirst().key(), scoped.scope(), compute);
    return shuffles
        .packChunks(request, selected)
        .addSkippedRows(Chunk.countRows(chunks) - Chunk.countRows(selected));
  }

  private PackRows.Receipt packChangedShards(RowRequests.PackChangedShards changed) {
    PackRows request = changed.request();
    List<Chunk> flagged = new ArrayList<>();
    for (int splitId : request.shardIndexes()) {
      boolean removed = splitId < 0;
      List<Chunk> chunks =
          shuffles.listChunks(
              request.tag(),
              removed ? changed.baselineEncodingId() : request.encodingId(),
              new int[] {removed ? ~splitId : splitId});
      NewRows newRows = removed ? NewRows.NONE : NewRows.selectWholeShard(splitId);
      FlaggedChunk.flagChunks(chunks, newRows).forEach(view -> flagged.add(view.toChunk()));
    }
    return shuffles.packChunks(request, flagged);
  }

  private RowRequests.UnmatchedRows matchRows(RowRequests.MatchRows request) {
    Memory memory = context.getMemory(request.tag());
    try (MemoryAccount replyAccount = new MemoryAccount(memory)) {
      return matchPartitions(request, memory, replyAccount);
    }
  }

  private RowRequests.UnmatchedRows matchPartitions(
      RowRequests.MatchRows request, Memory memory, MemoryAccount replyAccount) {
    Compute compute = context.getCompute(request.tag());
    long[][] partitions =
        ShuffleOperators.getTaskRecords(context, request.tag(), request.input().taskId())
            .getPartitions(
                request.input(),
                request.recordCount(),
                Math.clamp(request.recordCount() / PARTITION_RECORD_COUNT, 1, MAX_PARTITION_COUNT),
                compute);
    RowRequests.UnmatchedRows[] parts = new RowRequests.UnmatchedRows[partitions.length];
    compute.runAll(
        parts.length,
        i -> {
          try (MemoryAccount account = new MemoryAccount(memory)) {
            RecordMatcher matcher =
                new RecordMatcher(request.input().layout(), partitions[i], account::reserve);
            parts[i] =
                request.spread()
                    ? matcher.findUnmatchedRecords(request.digestColumnIndexes().size())
                    : matcher.findUnmatchedRows(request.digestColumnIndexes());
          }
          replyAccount.reserve(BYTES_PER_REPLY_WORD * countWords(parts[i]));
        });
    long[][] digests = new long[request.digestColumnIndexes().size()][];
    Arrays.setAll(
        digests,
        kind ->
            Arrays.stream(parts)
                .flatMapToLong(part -> Arrays.stream(part.deletedDigests()[kind]))
                .toArray());
    Map<Integer, Long> comparedRowCounts = new HashMap<>();
    for (RowRequests.UnmatchedRows part : parts) {
      part.comparedRowCounts()
          .forEach((id, count) -> comparedRowCounts.merge(id, count, Long::sum));
    }
    return new RowRequests.UnmatchedRows(
        Arrays.stream(parts).flatMapToLong(part -> Arrays.stream(part.newRowIds())).toArray(),
        digests,
        compute.call(() -> matchAcrossPartitions(request, parts, replyAccount)),
        comparedRowCounts);
  }

  private static long countWords(RowRequests.UnmatchedRows rows) {
    return Arrays.stream(rows.deletedDigests()).mapToLong(digests -> digests.length).sum()
        + rows.newRowIds().length
        + rows.records().length;
  }

  /** Returns the spread records that have no match in any partition of this reducer. */
  private static long[] matchAcrossPartitions(
      RowRequests.MatchRows request, RowRequests.UnmatchedRows[] parts, MemoryAccount account) {
    long[] records =
        RecordMatcher.concatenateRecords(
            Arrays.stream(parts).map(RowRequests.UnmatchedRows::records).toList());
    return new RecordMatcher(request.input().layout(), records, account::reserve)
        .findUnmatchedRecords(0)
        .records();
  }
}
