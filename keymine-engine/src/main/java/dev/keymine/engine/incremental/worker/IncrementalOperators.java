package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.incremental.protocol.FetchCodes;
import dev.keymine.engine.incremental.protocol.FindWitnessRows;
import dev.keymine.engine.incremental.protocol.JoinNewRows;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.ProbeNewRows;
import dev.keymine.engine.incremental.protocol.ReleaseNewRows;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.Memory;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.engine.validation.ValidationOperators;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.List;

/** The worker's side of the checks of new rows, and of the search for earlier witnesses. */
public final class IncrementalOperators {
  /** A reply of {@link FetchCodes} ends with the chunk that reaches this many codes. */
  private static final int FETCHED_CODE_COUNT = 1 << 20;

  /** The index of one probe, with its table at the lowest load. */
  private static final int INDEX_BYTES_PER_NEW_ROW = 56;

  /** The concurrent indexes take at most this share of the memory pool. */
  private static final int INDEX_POOL_DIVISOR = 4;

  private final WorkerContext context;
  private final ShuffleOperators shuffles;
  private final ValidationOperators validation;

  private record ReplicaKey(String encodingId) {}

  public IncrementalOperators(
      WorkerContext context, ShuffleOperators shuffles, ValidationOperators validation) {
    this.context = context;
    this.shuffles = shuffles;
    this.validation = validation;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(FetchCodes.class, this::fetchCodes);
    router.register(ProbeNewRows.class, this::probeNewRows);
    router.register(JoinNewRows.class, this::joinNewRows);
    router.register(ReleaseNewRows.class, this::releaseNewRows);
    router.register(FindWitnessRows.class, this::findWitnessRows);
  }

  private FetchCodes.Reply fetchCodes(FetchCodes request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), new int[] {request.shardIndex()});
    return context
        .getCompute(request.tag())
        .call(() -> {
          List<FetchCodes.PackedChunk> packed = new ArrayList<>();
          long codeCount = 0;
          for (int i = request.firstChunkIndex();
              i < chunks.size() && codeCount < FETCHED_CODE_COUNT;
              i++) {
            long[] codes = new long[chunks.get(i).getRowCount()];
            List<byte[]> blocks = new ArrayList<>();
            for (int columnIndex : request.columnIndexes()) {
              chunks.get(i).shard().readCodes(i, columnIndex, codes);
              blocks.add(BitPacking.pack(codes, codes.length));
              codeCount += codes.length;
            }
            packed.add(new FetchCodes.PackedChunk(codes.length, blocks));
          }
          return new FetchCodes.Reply(packed);
        });
  }

  private ProbeNewRows.Reply probeNewRows(ProbeNewRows request) {
    JobTag tag = request.tag();
    List<Chunk> chunks =
        shuffles.listChunks(tag, request.newRows().encodingId(), request.shardIndexes());
    ReplicatedRows newRows = getReplica(tag, request.newRows());
    long receivedBytes = newRows.loadRows(context, tag, request.newRows());
    Compute compute = context.getCompute(tag);
    Memory memory = context.getMemory(tag);
    // One thread builds an index, so several probes run at once.
    int concurrency =
        Math.clamp(
            memory.getCapacityBytes()
                / INDEX_POOL_DIVISOR
                / INDEX_BYTES_PER_NEW_ROW
                / newRows.countRows(),
            1,
            compute.getThreadCount());
    List<ProbeNewRows.Outcome> outcomes =
        Futures.mapConcurrently(
            request.probes(),
            concurrency,
            probe -> {
              try (MemoryAccount account = new MemoryAccount(memory)) {
                return new NewRowProber(request, probe, newRows, account)
                    .probeChunks(chunks, compute);
              }
            });
    return new ProbeNewRows.Reply(Chunk.countRows(chunks), receivedBytes, outcomes);
  }

  private JoinNewRows.Reply joinNewRows(JoinNewRows request) {
    JobTag tag = request.validation().tag();
    List<Chunk> chunks =
        shuffles.listChunks(tag, request.newRows().encodingId(), request.shardIndexes());
    ValidateRows.Task task = validation.getTask(request.validation());
    ReplicatedRows newRows = getReplica(tag, request.newRows());
    long receivedBytes = newRows.loadRows(context, tag, request.newRows());
    return new NewRowJoiner(
            request,
            newRows,
            task.limits().chunkRowCount(),
            context.getCompute(tag),
            context.getMemory(tag),
            partitions -> validation.validatePartitions(tag, task, partitions))
        .joinChunks(chunks, receivedBytes);
  }

  private ReplicatedRows getReplica(JobTag tag, NewRows newRows) {
    ReplicaKey current = new ReplicaKey(newRows.encodingId());
    context.jobs().releaseIf(tag, key -> key instanceof ReplicaKey && !key.equals(current));
    return context
        .jobs()
        .getOrCreate(
            tag,
            current,
            ReplicatedRows.class,
            () -> new ReplicatedRows(newRows, context.getMemory(tag)));
  }

  private Acknowledgement releaseNewRows(ReleaseNewRows request) {
    context.jobs().releaseIf(request.tag(), ReplicaKey.class::isInstance);
    return Acknowledgement.INSTANCE;
  }

  private FindWitnessRows.Reply findWitnessRows(FindWitnessRows request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    try (MemoryAccount account = new MemoryAccount(context.getMemory(request.tag()))) {
      return new WitnessRowFinder(request, account)
          .findRows(chunks, context.getCompute(request.tag()));
    }
  }
}
