package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.worker.EncodingOperators;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.scope.ScopeOperators;
import dev.keymine.engine.shuffle.protocol.CloseExchange;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.shuffle.protocol.OpenExchange;
import dev.keymine.engine.shuffle.protocol.PushBlock;
import dev.keymine.engine.shuffle.protocol.ReadReduceTime;
import dev.keymine.engine.shuffle.protocol.RelayBlocks;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.rpc.Relay;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The worker's side of sampling and shuffling. */
public final class ShuffleOperators {
  private final WorkerContext context;
  private final ScopeOperators scopes;

  public ShuffleOperators(WorkerContext context, EncodingOperators encodings) {
    this.context = context;
    scopes = new ScopeOperators(context, encodings);
  }

  public void registerHandlers(RequestRouter router) {
    router.registerAction(OpenExchange.class, this::openExchange);
    router.register(SendRows.class, this::sendRows);
    router.registerAction(PushBlock.class, this::receiveBlock);
    Relay relay = new Relay(context.transport());
    router.register(
        RelayBlocks.class, request -> relay.forwardAll(request.reducerIds(), request.blocks()));
    router.register(
        ReadReduceTime.class,
        request -> getExchange(context, request.tag(), request.exchangeId()).getReduceNanos());
    router.registerAction(CloseExchange.class, this::closeExchange);
    router.registerAction(RetainRows.class, this::retainRows);
    router.register(SampleRows.class, this::sampleRows);
    router.register(FindRows.class, this::findRows);
    scopes.registerHandlers(router);
  }

  /** Returns an open exchange, or throws {@code STATE_LOST}. */
  public static Exchange getExchange(WorkerContext context, JobTag tag, long exchangeId) {
    return context.jobs().get(tag, new Exchange.Key(exchangeId), Exchange.class);
  }

  private void openExchange(OpenExchange request) {
    LongIndex openIds = new LongIndex(request.openIds());
    context
        .jobs()
        .releaseIf(
            request.tag(),
            key ->
                key instanceof Exchange.Key earlier
                    && earlier.exchangeId() < request.exchangeId()
                    && openIds.find(earlier.exchangeId()) < 0);
    context
        .jobs()
        .getOrCreate(
            request.tag(),
            new Exchange.Key(request.exchangeId()),
            Exchange.class,
            () -> new Exchange(context.getMemory(request.tag())))
        .reserve(request.expectedBytes());
  }

  private SendRows.Receipt sendRows(SendRows request) {
    return sendChunks(
        request, listChunks(request.tag(), request.encodingId(), request.shardIndexes()));
  }

  /** Executes {@code request} on {@code chunks} in place of its shards. */
  public SendRows.Receipt sendChunks(SendRows request, List<Chunk> chunks) {
    return new RowSender(context, request, chunks).sendRows();
  }

  private void receiveBlock(PushBlock block) {
    getExchange(context, block.tag(), block.exchangeId()).add(block);
  }

  private void closeExchange(CloseExchange request) {
    context.jobs().releaseIf(request.tag(), new Exchange.Key(request.exchangeId())::equals);
  }

  private void retainRows(RetainRows request) {
    long[] records =
        getExchange(context, request.tag(), request.input().exchangeId())
            .getPartitions(
                request.input(), request.recordCount(), 1, context.getCompute(request.tag()))[0];
    var _ =
        context
            .jobs()
            .getOrCreate(
                request.tag(),
                createRetainedKey(request.encodingId()),
                RetainedShard.class,
                () -> new RetainedShard(context, request, records));
  }

  /** Lists the chunks of some shards of this worker, or throws {@code STATE_LOST}. */
  public List<Chunk> listChunks(JobTag tag, String encodingId, int[] shardIndexes) {
    return Chunk.listChunks(
        shardIndexes,
        shardIndex ->
            shardIndex == SplitIds.RETAINED_ROWS
                ? context.jobs().get(tag, createRetainedKey(encodingId), RetainedShard.class)
                : scopes.getShard(tag, encodingId, shardIndex));
  }

  private static String createRetainedKey(String encodingId) {
    return "retained rows of encoding " + encodingId;
  }

  private SampleRows.Reply sampleRows(SampleRows request) {
    return RowSampler.sampleRows(
        listChunks(request.tag(), request.encodingId(), request.shardIndexes()),
        request,
        context.getCompute(request.tag()));
  }

  private FindRows.Reply findRows(FindRows request) {
    List<Chunk> chunks = listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    int[][] matchesByChunk = new int[chunks.size()][];
    context
        .getCompute(request.tag())
        .runAll(chunks.size(), i -> matchesByChunk[i] = findRowsInChunk(chunks.get(i), request));
    List<FindRows.RowId> rows = new ArrayList<>();
    long[] firstRows = Chunk.listFirstRows(chunks);
    for (int i = 0; i < chunks.size() && rows.size() < FindRows.ROW_LIMIT; i++) {
      Chunk chunk = chunks.get(i);

      for (int rowIndex : matchesByChunk[i]) {
        rows.add(new FindRows.RowId(chunk.shardIndex(), firstRows[i] + rowIndex));
      }
    }
    return new FindRows.Reply(rows);
  }

  private static int[] findRowsInChunk(Chunk chunk, FindRows request) {
    RowSelection selection = new RowSelection(List.of(chunk));
    selection.selectAll(chunk);
    for (int c = 0; c < request.columnIndexes().length; c++) {
      long[] codes = selection.readColumn(request.columnIndexes()[c]);
      for (int i = 0; i < selection.getRowCount(); i++) {
        selection.getDropped()[i] = codes[i] != request.codes()[c];
      }
      selection.removeDropped();
    }
    return IntStream.range(0, Math.min(FindRows.ROW_LIMIT, selection.getRowCount()))
        .map(selection::getRowIndex)
        .toArray();
  }
}
