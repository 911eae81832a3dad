package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.EncodingProtocol.CommitShard;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeDictionaryColumns;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeDirectColumns;
import dev.keymine.engine.encoding.EncodingProtocol.OffsetPlan;
import dev.keymine.engine.encoding.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.SealTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.TemplatePlan;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;
import dev.keymine.engine.transport.Transport;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.Shard;
import dev.keymine.storage.ShardLocation;
import dev.keymine.storage.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Leads one attempt to encode a snapshot. Any failure ends it, and the next attempt has a new id.
 */
final class EncodingRun {
  /** A small snapshot has few owners, since each costs every holder a connection. */
  private static final long SNAPSHOT_BYTES_PER_OWNER = 2 << 20;

  private static final int MIN_PREFERRED_OWNER_COUNT = 8;

  private final Transport transport;
  private final int callConcurrency;
  private final Snapshot snapshot;
  private final EncodingInventory inventory;
  private final JobTag tag;
  private final RunParticipants participants;
  private final long minMemoryBytes;
  private final List<Integer> shardIndexes;
  private final String[] shardWorkerIds;

  // Each is guarded by itself while replies arrive.
  private final ColumnSummary[] summaries;
  private final long[] maxCodes;

  EncodingRun(
      WorkerContext context, JobTag requester, Snapshot snapshot, EncodingInventory inventory) {
    transport = context.transport();
    callConcurrency = context.config().getCallConcurrency();
    this.snapshot = snapshot;
    this.inventory = inventory;
    // Ids sort by age.
    String id =
        "encoding-"
            + Long.toHexString(System.currentTimeMillis())
            + "-"
            + Long.toHexString(ThreadLocalRandom.current().nextLong());
    tag = new JobTag(id, 0, requester.user(), requester.priority());
    List<WorkerCapacity> workers = selectOwners(snapshot, inventory);
    participants =
        new RunParticipants(
            transport,
            tag,
            workers.stream().map(WorkerCapacity::workerId).toList(),
            inventory.listHolders());
    minMemoryBytes = workers.stream().mapToLong(WorkerCapacity::memoryBytes).min().orElse(0);
    shardIndexes = IntStream.range(0, snapshot.shards().size()).boxed().toList();
    shardWorkerIds = new String[shardIndexes.size()];
    summaries = new ColumnSummary[snapshot.schema().columns().size()];
    Arrays.fill(summaries, ColumnSummary.EMPTY);
    maxCodes = new long[summaries.length];
  }

  /**
   * Returns the dictionary owners: holders that are not draining, and further workers only while
   * the dictionaries might not fit.
   */
  private static List<WorkerCapacity> selectOwners(Snapshot snapshot, EncodingInventory inventory) {
    Set<String> holderIds = new HashSet<>(inventory.listHolders());
    List<WorkerCapacity> candidates =
        new ArrayList<>(WorkerCapacity.excludeDraining(inventory.listLiveWorkers()));
    Collections.rotate(candidates, snapshot.id().hashCode());
    candidates.sort(Comparator.comparing(worker -> !holderIds.contains(worker.workerId())));
    long sizeBytes = snapshot.shards().stream().mapToLong(Shard::sizeBytes).sum();
    long preferredCount = Math.max(MIN_PREFERRED_OWNER_COUNT, sizeBytes / SNAPSHOT_BYTES_PER_OWNER);
    long missingBytes = sizeBytes / 4;
    List<WorkerCapacity> selected = new ArrayList<>();
    for (WorkerCapacity worker : candidates) {
      if ((holderIds.contains(worker.workerId()) && selected.size() < preferredCount)
          || missingBytes > 0
          || selected.isEmpty()) {
        selected.add(worker);
        missingBytes -= DictionaryPlanner.getBudgetBytes(worker.memoryBytes());
      }
    }
    return selected;
  }

  Encoding execute() {
    boolean committed = false;
    try {
      participants.open(snapshot.id());
      prepareShards();
      encodeColumns();
      Map<String, Long> receivedBytes = participants.verifyState();
      List<Encoding.Column> columns = describeColumns();
      callShards(shardIndex -> new CommitShard(tag, shardIndex, columns));
      committed = true;
      return new Encoding(tag.jobId(), columns, List.of(shardWorkerIds), receivedBytes);
    } finally {
      participants.finishRun(committed);
    }
  }

  private void prepareShards() {
    List<List<ShardLocation>> locations =
        ShardAssignment.orderByLoad(
            snapshot, snapshot.shards().stream().map(inventory::listLiveLocations).toList());
    List<Boolean> prepared =
        Futures.mapConcurrently(
            shardIndexes, callConcurrency, i -> prepareShard(i, locations.get(i)));
    List<String> unreachableIds = new ArrayList<>();
    for (int shardIndex : shardIndexes) {
      if (!prepared.get(shardIndex)) {
        unreachableIds.add(snapshot.shards().get(shardIndex).id());
      }
    }
    if (!unreachableIds.isEmpty()) {
      throw new ShardsUnreachableException(unreachableIds);
    }
  }

  /**
   * Stages a shard at the first location that has the manifest's file, and returns whether any has.
   */
  private boolean prepareShard(int shardIndex, List<ShardLocation> locations) {
    Shard shard = snapshot.shards().get(shardIndex);
    for (ShardLocation location : locations) {
      try {
        PrepareShard request =
            new PrepareShard(tag, shardIndex, shard, location.path(), snapshot.schema());
        List<ColumnSummary> columns = transport.call(location.workerId(), request).columns();
        synchronized (summaries) {
          Arrays.setAll(summaries, i -> summaries[i].merge(columns.get(i)));
        }
        shardWorkerIds[shardIndex] = location.workerId();
        return true;
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
          throw e;
        }
        System.getLogger(EncodingRun.class.getName())
            .log(
                System.Logger.Level.WARNING,
                "Shard {0} on {1}: {2}",
                shard.id(),
                location.workerId(),
                e.getMessage());
      }
    }
    return false;
  }

  /** Chooses each column's kind of code, and writes the codes of all shards. */
  private void encodeColumns() {
    Set<Integer> dictionaryColumns = new TreeSet<>();
    List<OffsetPlan> offsets = new ArrayList<>();
    List<TemplatePlan> candidates = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < summaries.length; columnIndex++) {
      ColumnSummary summary = summaries[columnIndex];
      long range = summary.entryCount() == 0 ? 0 : summary.maximum() - summary.minimum();
      if (summary.form() == ColumnSummary.Form.TEMPLATES) {
        candidates.add(
            new TemplatePlan(columnIndex, candidates.size() % participants.getOwnerCount()));
      } else if (summary.form() == ColumnSummary.Form.NUMBERS
          && Long.compareUnsigned(range, (1L << EncodedShard.MAX_CODE_BITS) - 1) < 0) {
        offsets.add(new OffsetPlan(columnIndex, summary.minimum()));
        maxCodes[columnIndex] = range + 1;
      } else {
        dictionaryColumns.add(columnIndex);
      }
    }
    List<TemplatePlan> templates = new ArrayList<>();
    List<Long> templateMaxCodes = candidates.isEmpty() ? List.of() : mergeTemplates(candidates);
    for (int i = 0; i < candidates.size(); i++) {
      TemplatePlan plan = candidates.get(i);
      if (templateMaxCodes.get(i) == NumberRanges.TOO_WIDE) {
        dictionaryColumns.add(plan.columnIndex());
      } else {
        templates.add(plan);
        maxCodes[plan.columnIndex()] = templateMaxCodes.get(i);
      }
    }
    DictionaryPlanner planner = new DictionaryPlanner(participants.getOwnerCount(), minMemoryBytes);
    dictionaryColumns.forEach(
        columnIndex -> planner.addColumn(columnIndex, summaries[columnIndex]));
    // The direct columns need only CPU and disk, which the dictionaries leave idle in part.
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> planner.getRounds().forEach(this::encodeRound));
    if (!offsets.isEmpty() || !templates.isEmpty()) {
      steps.add(() ->
          callShards(shardIndex -> new EncodeDirectColumns(tag, shardIndex, offsets, templates)));
    }
    Futures.runForEach(steps, steps.size(), Runnable::run);
  }

  private List<Long> mergeTemplates(List<TemplatePlan> plans) {
    callShards(shardIndex -> new RegisterTemplates(tag, shardIndex, plans));
    return Futures.mapConcurrently(
        plans,
        EncodingInventory.CALL_CONCURRENCY,
        plan ->
            participants
                .call(plan.ownerIndex(), new SealTemplates(tag, plan.columnIndex()))
                .value());
  }

  private void encodeRound(List<DictionaryWave> waves) {
    callShards(shardIndex -> new EncodeDictionaryColumns(tag, shardIndex, waves));
    Map<Integer, List<DictionaryWave>> wavesByOwner = new HashMap<>();
    for (DictionaryWave wave : waves) {
      for (int i = 0; i < wave.ownerCount(); i++) {
        wavesByOwner
            .computeIfAbsent(
                wave.getOwnerIndex(i, participants.getOwnerCount()), _ -> new ArrayList<>())
            .add(wave);
      }
    }
    Futures.runForEach(
        List.copyOf(wavesByOwner.entrySet()),
        EncodingInventory.CALL_CONCURRENCY,
        entry -> closeDictionaries(entry.getKey(), entry.getValue()));
  }

  private void closeDictionaries(int ownerIndex, List<DictionaryWave> waves) {
    long[] ownerMaxCodes =
        participants.call(ownerIndex, new CloseDictionaries(tag, waves)).unpack();
    synchronized (maxCodes) {
      for (int i = 0; i < waves.size(); i++) {
        int columnIndex = waves.get(i).columnIndex();
        maxCodes[columnIndex] = Math.max(maxCodes[columnIndex], ownerMaxCodes[i]);
      }
    }
  }

  private List<Encoding.Column> describeColumns() {
    List<Encoding.Column> columns = new ArrayList<>();
    for (int i = 0; i < summaries.length; i++) {
      int codeBits = Long.SIZE - Long.numberOfLeadingZeros(maxCodes[i] | 1);
      columns.add(
          new Encoding.Column(codeBits, summaries[i].nullCount(), summaries[i].valueBytes()));
    }
    return columns;
  }

  private void callShards(IntFunction<Request<Acknowledgement>> createRequest) {
    Futures.mapConcurrently(
        shardIndexes,
        callConcurrency,
        i -> transport.call(shardWorkerIds[i], createRequest.apply(i)));
  }
}
