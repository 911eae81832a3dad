package dev.keymine.engine.scope;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.worker.EncodingOperators;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.snapshot.ShardPass;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Executes {@link AddScopes}, and serves the shards with their scopes. */
public record ScopeOperators(WorkerContext context, EncodingOperators encodings) {
  private record Key(int shardIndex) {}

  /** The evaluated conditions of one shard. They do not depend on the encoding. */
  private record Masks(
      AddScopes request,
      long firstCode,
      Map<String, AtomicLongArray> byCondition,
      Runnable releaseMemory)
      implements JobRegistry.Resource {
    @Override
    public void release() {
      releaseMemory.run();
    }
  }

  public void registerHandlers(RequestRouter router) {
    router.register(AddScopes.class, this::addScopes);
    router.register(EvaluateConditions.class, this::sendMasks);
  }

  /**
   * Returns a shard, with the job's scopes if {@code encodingId} names them, or throws {@code
   * STATE_LOST}.
   */
  public EncodedShard getShard(JobTag tag, String encodingId, int shardIndex) {
    if (!encodingId.endsWith(AddScopes.ID_SUFFIX)) {
      return encodings.getShard(encodingId, shardIndex);
    }
    Masks masks = context.jobs().get(tag, new Key(shardIndex), Masks.class);
    String tableEncodingId =
        encodingId.substring(0, encodingId.length() - AddScopes.ID_SUFFIX.length());
    return new ScopedShard(
        encodings.getShard(tableEncodingId, shardIndex),
        masks.request,
        masks.firstCode,
        masks.byCondition);
  }

  private AddScopes.Reply addScopes(AddScopes request) {
    Compute compute = context.getCompute(request.tag());
    Queue<Integer> unreadableIndexes = new ConcurrentLinkedQueue<>();
    Futures.runForEach(
        request.shards(),
        compute.getThreadCount(),
        shard -> {
          try {
            storeMasks(request, shard);
          } catch (KeymineException e) {
            if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
              throw e;
            }
            unreadableIndexes.add(shard.shardIndex());
          }
        });
    if (!unreadableIndexes.isEmpty()) {
      return new AddScopes.Reply(new long[0], List.copyOf(unreadableIndexes));
    }
    List<Chunk> chunks =
        Chunk.listChunks(
            request.shards().stream().mapToInt(AddScopes.Source::shardIndex).toArray(),
            shardIndex ->
                getShard(request.tag(), request.encodingId() + AddScopes.ID_SUFFIX, shardIndex));
    AtomicLongArray rowCounts = new AtomicLongArray(request.scopes().size());
    compute.runAll(
        chunks.size(), i -> countRows(chunks.get(i), request.schema().columns().size(), rowCounts));
    return new AddScopes.Reply(copyWords(rowCounts), List.of());
  }

  private EvaluateConditions.Reply sendMasks(EvaluateConditions request) {
    List<String> conditions = listConditions(request.scopes());
    try (MemoryAccount account = new MemoryAccount(context.getMemory(request.tag()))) {
      account.reserve(2L * conditions.size() * request.shard().rowCount() / Byte.SIZE);
      Map<String, AtomicLongArray> masks =
          evaluateConditions(request.tag(), request.schema(), request.shard(), conditions);
      return new EvaluateConditions.Reply(
          masks.values().stream().map(ScopeOperators::copyWords).toList());
    }
  }

  private static long[] copyWords(AtomicLongArray words) {
    return IntStream.range(0, words.length()).mapToLong(words::get).toArray();
  }

  private static List<String> listConditions(List<RowScope> scopes) {
    return scopes.stream().map(RowScope::where).filter(Objects::nonNull).distinct().toList();
  }

  private static void countRows(Chunk chunk, int firstColumnIndex, AtomicLongArray rowCounts) {
    long[] codes = new long[chunk.getRowCount()];
    for (int scope = 0; scope < rowCounts.length(); scope++) {
      chunk.shard().readCodes(chunk.chunkIndex(), firstColumnIndex + scope, codes);
      int rowCount = 0;
      for (long code : codes) {
        rowCount += code == RowScope.INCLUDED_CODE ? 1 : 0;
      }
      rowCounts.addAndGet(scope, rowCount);
    }
  }

  /** The request is repeated after every fault, so it reads a file only if its masks are absent. */
  private void storeMasks(AddScopes request, AddScopes.Source shard) {
    Key key = new Key(shard.shardIndex());
    if (context.jobs().hasResource(request.tag(), key)) {
      return;
    }
    List<String> conditions = listConditions(request.scopes());
    MemoryAccount account = new MemoryAccount(context.getMemory(request.tag()));
    AtomicBoolean stored = new AtomicBoolean();
    try {
      account.reserve(conditions.size() * shard.rowCount() / Byte.SIZE);
      Masks masks =
          new Masks(
              request,
              shard.firstCode(),
              evaluateConditions(request.tag(), request.schema(), shard, conditions),
              account::close);
      var _ =
          context
              .jobs()
              .getOrCreate(
                  request.tag(),
                  key,
                  Masks.class,
                  () -> {
                    stored.set(true);
                    return masks;
                  });
    } finally {
      if (!stored.get()) {
        account.close();
      }
    }
  }

  /** Returns the masks in the order of {@code conditions}. */
  private Map<String, AtomicLongArray> evaluateConditions(
      JobTag tag, TableSchema schema, AddScopes.Source shard, List<String> conditions) {
    Map<String, AtomicLongArray> masks = new LinkedHashMap<>();
    if (conditions.isEmpty() || !shard.masks().isEmpty()) {
      shard
          .masks()
          .forEach(words -> masks.put(conditions.get(masks.size()), new AtomicLongArray(words)));
      return masks;
    }
    List<ObjLongConsumer<RowBatch>> evaluators = new ArrayList<>();
    for (String where : conditions) {
      RowCondition condition = new RowCondition(where, schema);
      AtomicLongArray mask =
          new AtomicLongArray(Math.toIntExact(Math.ceilDiv(shard.rowCount(), Long.SIZE)));
      masks.put(where, mask);
      evaluators.add((batch, firstRowIndex) ->
          setBits(mask, firstRowIndex, condition.selectRows(batch).toLongArray()));
    }
    new ShardPass(shard.file(), schema, shard.checksum())
        .readBatches(
            context.getStorage(),
            context.getCompute(tag),
            shard.rowCount(),
            /* admitLargeRows= */ () -> {},
            (batch, firstRowIndex, _) ->
                evaluators.forEach(evaluator -> evaluator.accept(batch, firstRowIndex)));
    return masks;
  }

  /** Concurrent batches can share a word of {@code mask}. */
  private static void setBits(AtomicLongArray mask, long firstBitIndex, long[] words) {
    int shift = (int) (firstBitIndex % Long.SIZE);
    for (int i = 0; i <= words.length; i++) {
      long bits =
          (i < words.length ? words[i] << shift : 0)
              | (i > 0 && shift > 0 ? words[i - 1] >>> (Long.SIZE - shift) : 0);
      if (bits != 0) {
        mask.accumulateAndGet(
            (int) (firstBitIndex / Long.SIZE) + i, bits, (left, right) -> left | right);
      }
    }
  }
}
