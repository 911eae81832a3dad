package dev.keymine.engine.encoding.run;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.dictionary.HuffmanCode;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.OffsetPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ShardSummary;
import dev.keymine.engine.encoding.staging.ColumnBudget;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Controls one attempt to encode a snapshot. Any failure ends it. The workers keep the columns that
 * they have stored, and the next run, under any controller, encodes the rest.
 */
final class EncodingRun {
  /** A small snapshot has few owners, since each costs every holder a connection. */
  private static final long SNAPSHOT_BYTES_PER_OWNER = 4 << 20;

  private static final int MIN_PREFERRED_OWNER_COUNT = 4;

  /** The shards whose bytes are sampled for the Huffman codes. */
  private static final int MAX_SAMPLED_SHARD_COUNT = 16;

  private static final System.Logger.Level LOG_LEVEL = System.Logger.Level.INFO;

  private final RelayRouter router;
  private final int callConcurrency;
  private final Snapshot snapshot;
  private final EncodingInventory inventory;
  private final JobTag tag;
  private final RunParticipants participants;
  private final OwnerBalancer balancer;
  private final DictionaryPlanner planner;
  private final DictionaryScheduler scheduler;

  /** The columns that must be encoded afresh. The run adds to them. */
  private final Set<Integer> rejectedColumns;

  private volatile boolean outgrown;

  /** By column, of the shards that encode it. Guarded by itself while replies arrive. */
  private final ColumnSummary[] summaries;

  /** By column, the count of each byte in a sample. Guarded like {@link #summaries}. */
  private final long[][] byteCounts;

  EncodingRun(
      WorkerContext context,
      RelayRouter router,
      JobTag requester,
      Snapshot snapshot,
      EncodingInventory inventory,
      Set<Integer> rejectedColumns) {
    this.router = router;
    this.rejectedColumns = rejectedColumns;
    callConcurrency = context.config().getCallConcurrency();
    this.snapshot = snapshot;
    this.inventory = inventory;
    tag = new JobTag(inventory.createRunId(), 0, requester.user(), requester.priority());
    List<WorkerCapacity> owners = selectOwners(snapshot, inventory);
    participants =
        new RunParticipants(router, tag, WorkerCapacity.listIds(owners), inventory.listHolders());
    MemoryBudget budget = MemoryBudget.ofSmallest(owners);
    balancer = new OwnerBalancer(owners.size());
    planner = new DictionaryPlanner(owners.size(), budget, balancer);
    scheduler = new DictionaryScheduler(owners.size(), budget);
    summaries = new ColumnSummary[snapshot.schema().columns().size()];
    byteCounts = new long[summaries.length][HuffmanCode.SYMBOL_COUNT];
  }

  /**
   * Returns the dictionary owners: holders that are not draining, and further workers only while
   * the dictionaries might not fit. Any worker may have those of an earlier snapshot.
   */
  private static List<WorkerCapacity> selectOwners(Snapshot snapshot, EncodingInventory inventory) {
    Set<String> holderIds = new HashSet<>(inventory.listHolders());
    List<WorkerCapacity> candidates =
        new ArrayList<>(WorkerCapacity.excludeDraining(inventory.listLiveWorkers()));
    Collections.rotate(candidates, snapshot.id().hashCode());
    candidates.sort(Comparator.comparing(worker -> !holderIds.contains(worker.workerId())));
    if (inventory.hasAdoptedColumns()) {
      return candidates;
    }
    long sizeBytes = snapshot.shards().stream().mapToLong(Shard::sizeBytes).sum();
    long preferredCount = Math.max(MIN_PREFERRED_OWNER_COUNT, sizeBytes / SNAPSHOT_BYTES_PER_OWNER);
    long missingBytes = sizeBytes / 4;
    List<WorkerCapacity> selected = new ArrayList<>();
    for (WorkerCapacity worker : candidates) {
      if ((holderIds.contains(worker.workerId()) && selected.size() < preferredCount)
          || missingBytes > 0
          || selected.isEmpty()) {
        selected.add(worker);
        missingBytes -= DictionaryPlanner.getBudgetBytes(MemoryBudget.of(worker));
      }
    }
    return selected;
  }

  Encoding execute() {
    try {
      ReusePlan reuse = prepareShards(participants.openRun(snapshot));
      if (!reuse.selection.columns().isEmpty()) {
        System.getLogger(EncodingRun.class.getName())
            .log(
                LOG_LEVEL,
                "Encoding of snapshot {0} resumes: {1}",
                snapshot.name(),
                reuse.describePlan());
      }
      StepRunner steps = new StepRunner(tag, participants, reuse, callConcurrency);
      encodeColumns(reuse, steps);
      CachedSelection selection = reuse.selection;
      String encodingId = selection.createEncoding(steps.getColumns(), Map.of()).id();
      return selection.createEncoding(steps.getColumns(), participants.finishRun(encodingId));
    } catch (RuntimeException | Error e) {
      participants.abortRun();
      if (e instanceof KeymineException failure && !(e instanceof ShardsUnreachableException)) {
        // A worker also counts the shards that an earlier plan of this run gave it.
        if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED) {
          requireAllCopies();
        }
        throw participants.findCause(failure);
      }
      throw e;
    }
  }

  /** Returns whether {@link #execute} failed on a column that the next run encodes afresh. */
  boolean hasOutgrownColumn() {
    return outgrown;
  }

  /** Returns whether {@link #execute} has reached every worker once. */
  boolean hasOpened() {
    return participants.isOpen();
  }

  /** Stages the columns that each shard must encode, and plans again if one cannot. */
  private ReusePlan prepareShards(List<List<SavedDictionary>> dictionariesByOwner) {
    DictionaryCatalog catalog = new DictionaryCatalog(snapshot.id(), dictionariesByOwner);
    for (boolean firstPlan = true; ; firstPlan = false) {
      ReusePlan reuse =
          new ReusePlan(
              tag.jobId(),
              inventory.selectColumns(catalog::isExtensible),
              catalog,
              planner,
              rejectedColumns);
      Map<String, Long> columnCounts = countColumnsByWorker(reuse);
      if (exceedsColumnLimit(columnCounts)) {
        // Otherwise each attempt of a held job would fill the limit, which other jobs need too.
        requireAllCopies();
      } else if (firstPlan) {
        // A later plan would wait while its pinned shards block other runs.
        participants.reserveColumns(columnCounts, reuse.reusedVersions);
      }
      Set<String> activeIds = ConcurrentHashMap.newKeySet();
      balancer.clearShards();
      Arrays.fill(summaries, ColumnSummary.EMPTY);
      List<Integer> shardIndexes = IntStream.range(0, snapshot.shards().size()).boxed().toList();
      boolean feasible =
          !Futures.mapConcurrently(
                  shardIndexes, callConcurrency, i -> prepareShard(reuse, i, activeIds))
              .contains(false);
      if (feasible && !rejectedColumns.addAll(reuse.completePlans(summaries))) {
        participants.activateOthers(activeIds, reuse.reusedVersions);
        return reuse;
      }
    }
  }

  private Map<String, Long> countColumnsByWorker(ReusePlan reuse) {
    List<ShardLocation> locations = reuse.selection.locations();
    Map<String, Long> columnCounts = new HashMap<>();
    for (int shardIndex = 0; shardIndex < locations.size(); shardIndex++) {
      long columnCount =
          ColumnBudget.countChargedColumns(listPendingColumns(reuse, shardIndex).length);
      columnCounts.merge(locations.get(shardIndex).workerId(), columnCount, Long::sum);
    }
    return columnCounts;
  }

  private boolean exceedsColumnLimit(Map<String, Long> columnCounts) {
    return columnCounts.entrySet().stream()
        .anyMatch(entry -> entry.getValue() > participants.getMaxColumnCount(entry.getKey()));
  }

  /**
   * Holds the job while a copy is unavailable, since a worker may then exceed its limit only
   * because it has taken over shards.
   */
  private void requireAllCopies() {
    List<String> shardIds = inventory.listShardsWithUnavailableCopy();
    if (!shardIds.isEmpty()) {
      List<String> causes = new ArrayList<>(inventory.describeUnavailableCopies());
      causes.addFirst("The available copies exceed a worker's column limit");
      throw new ShardsUnreachableException(shardIds, /* hasIsolatedWorker= */ false, causes);
    }
  }

  private int[] listPendingColumns(ReusePlan reuse, int shardIndex) {
    return IntStream.range(0, summaries.length)
        .filter(i -> reuse.getPendingShards(i).get(shardIndex))
        .toArray();
  }

  /** Returns false, and excludes the shard's copy, if its file is not the manifest's. */
  private boolean prepareShard(ReusePlan reuse, int shardIndex, Set<String> activeIds) {
    int[] columnIndexes = listPendingColumns(reuse, shardIndex);
    if (columnIndexes.length == 0) {
      return true;
    }
    Shard shard = snapshot.shards().get(shardIndex);
    ShardLocation location = reuse.selection.locations().get(shardIndex);
    if (inventory.isReplaceable(shardIndex, location)) {
      participants.markReplaceable(location.workerId());
    }
    try {
      ShardSummary summary =
          router.call(
              location.workerId(),
              new PrepareShard(
                  tag,
                  shardIndex,
                  shard,
                  location.path(),
                  snapshot.schema(),
                  columnIndexes,
                  shardIndex % Math.ceilDiv(snapshot.shards().size(), MAX_SAMPLED_SHARD_COUNT) == 0,
                  participants.createActivation(location.workerId(), reuse.reusedVersions)));
      activeIds.add(location.workerId());
      int ownerIndex = participants.findOwnerIndex(location.workerId());
      if (ownerIndex >= 0) {
        balancer.addShard(ownerIndex, shard.rowCount(), summary.scanNanosPerByte());
      }
      synchronized (summaries) {
        for (int i = 0; i < columnIndexes.length; i++) {
          summaries[columnIndexes[i]] = summaries[columnIndexes[i]].merge(summary.columns().get(i));
          long[] counts = summary.byteCounts().get(i);
          for (int symbol = 0; symbol < counts.length; symbol++) {
            byteCounts[columnIndexes[i]][symbol] += counts[symbol];
          }
        }
      }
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
      inventory.excludeCopy(shardIndex, location);
      return false;
    }
  }

  /** Chooses each fresh column's kind of code, and writes the codes that the shards lack. */
  private void encodeColumns(ReusePlan reuse, StepRunner steps) {
    List<ColumnPlan> directPlans = new ArrayList<>(reuse.directPlans);
    List<List<PassPlan>> dictionaries = new ArrayList<>(reuse.dictionaryPlans);
    for (int columnIndex : reuse.freshColumns) {
      ColumnSummary summary = summaries[columnIndex];
      long[] bounds =
          summary.form() == ColumnSummary.Form.NUMBERS
              ? OffsetPlan.extendBounds(new long[0], summary)
              : new long[0];
      ColumnHeader header =
          new ColumnHeader(new ColumnVersion(columnIndex, tag.jobId()), snapshot.id(), bounds);
      if (header.isOffsetCoded()) {
        directPlans.add(new OffsetPlan(header));
      } else if (summary.form() == ColumnSummary.Form.TEMPLATES) {
        directPlans.add(new TemplatePlan(header, planner.selectNextOwner()));
      } else {
        dictionaries.add(planDictionary(header));
      }
    }
    // The direct columns need only CPU and disk, which the dictionaries leave idle in part.
    Futures.runForEach(
        List.<Runnable>of(
            () -> encodeDictionaries(dictionaries, steps),
            () -> encodeDirectColumns(directPlans, reuse, steps)),
        2,
        Runnable::run);
  }

  private void encodeDirectColumns(List<ColumnPlan> plans, ReusePlan reuse, StepRunner steps) {
    List<TemplatePlan> templates = new ArrayList<>();
    for (ColumnPlan plan : plans) {
      if (plan instanceof TemplatePlan template) {
        templates.add(template);
      }
    }
    steps.registerTemplates(templates);
    steps.encodeColumns(plans);
    List<List<PassPlan>> tooWide = new ArrayList<>();
    for (TemplatePlan plan : templates) {
      int columnIndex = plan.getColumnIndex();
      if (steps.isAbsent(columnIndex) && reuse.isFresh(columnIndex)) {
        tooWide.add(planDictionary(plan.header()));
      } else if (steps.isAbsent(columnIndex)) {
        rejectedColumns.add(columnIndex);
        outgrown = true;
      }
    }
    encodeDictionaries(tooWide, steps);
  }

  private List<PassPlan> planDictionary(ColumnHeader header) {
    int columnIndex = header.version().columnIndex();
    return planner.planDictionary(header, summaries[columnIndex], byteCounts[columnIndex]);
  }

  private void encodeDictionaries(List<List<PassPlan>> dictionaries, StepRunner steps) {
    List<DictionaryScheduler.Column> columns = new ArrayList<>();
    for (List<PassPlan> passes : dictionaries) {
      long shardBytes = summaries[passes.getFirst().getColumnIndex()].maxShardEntryBytes();
      columns.add(new DictionaryScheduler.Column(passes, shardBytes));
    }
    scheduler.runBatches(columns, steps::encodePasses, participants::closeDictionaries);
  }
}
