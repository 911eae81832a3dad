package dev.keymine.engine.encoding.run;

import dev.keymine.api.JobProgress;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.cluster.SplitAssigner;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CachedColumn;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CachedColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CopyShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.DiscardStagedShards;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ListColumns;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which copies of a snapshot's shards are reachable, and which encoded columns they have. */
final class EncodingInventory {
  /** The number of workers that one process calls at a time. */
  static final int CALL_CONCURRENCY = 256;

  /** The same for {@link ListColumns}, whose reply takes about 340 bytes for each column. */
  static final int LISTING_CONCURRENCY = 64;

  private static final String RUN_ID_PREFIX = "encoding-";
  private static final int GENERATION_DIGIT_COUNT = 8;

  private final Snapshot snapshot;
  private final WorkerRegistry workers;
  private final Set<String> memberIds;

  /** The copies of all shards are numbered consecutively. This has each shard's first number. */
  private final int[] firstCopyIndexes;

  // Written under this lock while the replies arrive, and used by one thread afterwards.

  private final Map<Integer, ColumnHoldings> holdingsByColumn = new HashMap<>();
  private final Map<ColumnVersion, ColumnHeader> donorHeaders = new HashMap<>();
  private final BitSet excludedCopies = new BitSet();
  private final List<String> stagingWorkerIds = new ArrayList<>();

  /** Those with degraded disks, and those that the driver treats as draining. */
  private final Set<String> degradedWorkerIds = new HashSet<>();

  /** A version of a column, and the copies of shards that have it. */
  private record Holdings(ColumnHeader header, BitSet copies) {}

  /** Creates an inventory without columns. */
  EncodingInventory(Snapshot snapshot, List<WorkerCapacity> workers) {
    this.snapshot = snapshot;
    this.workers =
        WorkerRegistry.ofWorkers(
            workers.stream().sorted(Comparator.comparing(WorkerCapacity::workerId)).toList());
    memberIds = Set.copyOf(WorkerCapacity.listIds(workers));
    workers.stream()
        .filter(WorkerCapacity::draining)
        .forEach(worker -> degradedWorkerIds.add(worker.workerId()));
    firstCopyIndexes = new int[snapshot.shards().size()];
    for (int i = 1; i < firstCopyIndexes.length; i++) {
      firstCopyIndexes[i] =
          firstCopyIndexes[i - 1] + snapshot.shards().get(i - 1).locations().size();
    }
  }

  /** Asks every live holder. One that is {@code UNAVAILABLE} no longer counts as live. */
  static EncodingInventory collectInventory(
      BiFunction<String, ListColumns, CachedColumns> callWorker,
      Snapshot snapshot,
      List<WorkerCapacity> workers) {
    EncodingInventory inventory = new EncodingInventory(snapshot, workers);
    Function<String, String> askWorker =
        workerId -> {
          inventory.addColumns(
              workerId, callWorker.apply(workerId, new ListColumns(snapshot.id())));
          return workerId;
        };
    List<String> holderIds = inventory.listHolders();
    inventory.workers.callResponsiveWorkers(holderIds, LISTING_CONCURRENCY, askWorker);
    if (inventory.hasOnlyAdoptedColumns()) {
      // The newest version of a donor may be on a worker that has no shard of this snapshot.
      Set<String> otherIds = new TreeSet<>(inventory.memberIds);
      holderIds.forEach(otherIds::remove);
      inventory.workers.callResponsiveWorkers(
          List.copyOf(otherIds), LISTING_CONCURRENCY, askWorker);
    }
    return inventory;
  }

  private synchronized void addColumns(String workerId, CachedColumns reply) {
    if (reply.hasStagedShards()) {
      stagingWorkerIds.add(workerId);
    }
    if (reply.hasDegradedDisk()) {
      degradedWorkerIds.add(workerId);
    }
    reply.donorHeaders().forEach(header -> donorHeaders.put(header.version(), header));
    for (CachedColumn cached : reply.columns()) {
      ColumnHeader header = cached.header();
      for (int i = 0; i < cached.shardIndexes().size(); i++) {
        int copyIndex = getCopyIndex(cached.shardIndexes().get(i), workerId);
        // A cache that was copied from another worker has shards that the manifest places
        // elsewhere.
        if (copyIndex >= 0) {
          holdingsByColumn
              .computeIfAbsent(header.version().columnIndex(), _ -> new ColumnHoldings())
              .addCopy(
                  header,
                  copyIndex,
                  cached.getStatistics(i),
                  /* isAdopted= */ !header.snapshotId().equals(snapshot.id()));
        }
      }
    }
  }

  /** Returns the number of the first copy of a shard on {@code workerId}, or -1. */
  private int getCopyIndex(int shardIndex, String workerId) {
    List<ShardLocation> locations = snapshot.shards().get(shardIndex).locations();
    int index = 0;
    while (index < locations.size() && !locations.get(index).workerId().equals(workerId)) {
      index++;
    }
    return index < locations.size() ? firstCopyIndexes[shardIndex] + index : -1;
  }

  private int getCopyIndex(int shardIndex, ShardLocation location) {
    return firstCopyIndexes[shardIndex]
        + snapshot.shards().get(shardIndex).locations().indexOf(location);
  }

  /** Stops using a worker whose links are cut. */
  void excludeWorker(String workerId) {
    workers.reportFailure(
        workerId, new KeymineException(ErrorCode.UNAVAILABLE, workerId + " is isolated"));
  }

  private boolean isLive(String workerId) {
    return memberIds.contains(workerId) && !workers.isUnresponsive(workerId);
  }

  /** Stops using a copy whose file is not the one in the manifest. */
  synchronized void excludeCopy(int shardIndex, ShardLocation location) {
    excludedCopies.set(getCopyIndex(shardIndex, location));
  }

  boolean hasColumns() {
    return !holdingsByColumn.isEmpty();
  }

  /** Returns whether any shard has columns of an earlier snapshot. */
  boolean hasAdoptedColumns() {
    return listHeaders().stream().anyMatch(header -> !header.snapshotId().equals(snapshot.id()));
  }

  private boolean hasOnlyAdoptedColumns() {
    return hasColumns()
        && listHeaders().stream().noneMatch(header -> header.snapshotId().equals(snapshot.id()));
  }

  private List<ColumnHeader> listHeaders() {
    return holdingsByColumn.values().stream()
        .flatMap(holdings -> holdings.listHeaders().stream())
        .toList();
  }

  List<WorkerCapacity> listLiveWorkers() {
    return workers.listReachableWorkers();
  }

  /** Returns the live workers that have a shard file, sorted by id. */
  List<String> listHolders() {
    Set<String> holderIds = new TreeSet<>();
    for (int shardIndex = 0; shardIndex < firstCopyIndexes.length; shardIndex++) {
      listLiveLocations(shardIndex).forEach(location -> holderIds.add(location.workerId()));
    }
    return List.copyOf(holderIds);
  }

  private List<ShardLocation> listLiveLocations(int shardIndex) {
    List<ShardLocation> locations = new ArrayList<>(snapshot.shards().get(shardIndex).locations());
    locations.removeIf(location ->
        !isLive(location.workerId()) || excludedCopies.get(getCopyIndex(shardIndex, location)));
    return locations;
  }

  /**
   * Returns the ids of the shards that have an excluded copy, or one on a worker that is not live.
   */
  synchronized List<String> listShardsWithUnavailableCopy() {
    return IntStream.range(0, firstCopyIndexes.length)
        .filter(i -> listLiveLocations(i).size() < snapshot.shards().get(i).locations().size())
        .mapToObj(i -> snapshot.shards().get(i).id())
        .toList();
  }

  /** Returns up to {@link JobProgress#MAX_LISTED_CAUSE_COUNT} causes of unavailable copies. */
  synchronized List<String> describeUnavailableCopies() {
    return IntStream.range(0, firstCopyIndexes.length)
        .boxed()
        .flatMap(i ->
            snapshot.shards().get(i).locations().stream()
                .filter(Predicate.not(listLiveLocations(i)::contains)))
        .map(location ->
            isLive(location.workerId())
                ? "%s on %s has changed or is missing"
                    .formatted(location.path(), location.workerId())
                : location.workerId() + " is down or cannot be reached")
        .distinct()
        .limit(JobProgress.MAX_LISTED_CAUSE_COUNT)
        .toList();
  }

  /** Returns a random id that sorts after those of all runs whose columns are cached. */
  String createRunId() {
    int generation = 0;
    for (ColumnHeader header : listHeaders()) {
      int start = RUN_ID_PREFIX.length();
      generation =
          Math.max(
              generation,
              1
                  + HexFormat.fromHexDigits(
                      header.version().lineage(), start, start + GENERATION_DIGIT_COUNT));
    }
    HexFormat hex = HexFormat.of();
    return RUN_ID_PREFIX
        + hex.toHexDigits(generation)
        + hex.toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /**
   * Selects for each column the version that most shards have, the newest among equals, and then
   * for each shard a copy that has most of those versions.
   *
   * @param isExtensible whether shards that lack a version can get it; if not, all must have it
   * @throws ShardsUnreachableException if a shard has no live copy
   */
  CachedSelection selectColumns(Predicate<ColumnHeader> isExtensible) {
    List<List<ShardLocation>> candidates = listCandidates();
    Collection<Holdings> versions = selectVersions(candidates, isExtensible);
    List<BitSet> copiesByColumn = versions.stream().map(Holdings::copies).toList();
    SplitAssigner assigner = new SplitAssigner();
    for (int i = 0; i < candidates.size(); i++) {
      int shardIndex = i;
      ToIntFunction<ShardLocation> countColumns =
          location -> countColumns(copiesByColumn, shardIndex, location);
      // A complete copy needs no write, and its replica might cost a new encoding.
      avoidDegradedDisks(
          candidates.get(i),
          location -> countColumns.applyAsInt(location) < snapshot.schema().columns().size());
      int maxCount = candidates.get(i).stream().mapToInt(countColumns).max().orElseThrow();
      candidates.get(i).removeIf(location -> countColumns.applyAsInt(location) < maxCount);
      avoidDegradedDisks(candidates.get(i), _ -> true);
      assigner.addSplit(
          snapshot.shards().get(i).rowCount() + 1,
          candidates.get(i).stream().map(ShardLocation::workerId).toList());
    }
    List<ShardLocation> locations = new ArrayList<>();
    Map<Integer, Integer> shardIndexesByCopy = new HashMap<>();
    for (String workerId : assigner.assignSplits(List.of())) {
      int shardIndex = locations.size();
      candidates.get(shardIndex).removeIf(location -> !location.workerId().equals(workerId));
      locations.add(candidates.get(shardIndex).getFirst());
      shardIndexesByCopy.put(getCopyIndex(shardIndex, workerId), shardIndex);
    }
    Map<Integer, CachedSelection.Column> columns = new HashMap<>();
    for (Holdings holdings : versions) {
      int columnIndex = holdings.header().version().columnIndex();
      CachedSelection.Column column =
          Objects.requireNonNull(holdingsByColumn.get(columnIndex))
              .selectColumn(holdings.header(), shardIndexesByCopy);
      if (column != null) {
        columns.put(columnIndex, column);
      }
    }
    return new CachedSelection(snapshot, locations, columns);
  }

  /** Removes the copies on degraded disks that {@code filter} accepts, unless none would remain. */
  private void avoidDegradedDisks(List<ShardLocation> locations, Predicate<ShardLocation> filter) {
    Predicate<ShardLocation> isAvoided =
        location -> degradedWorkerIds.contains(location.workerId()) && filter.test(location);
    if (!locations.stream().allMatch(isAvoided)) {
      locations.removeIf(isAvoided);
    }
  }

  /** Returns whether a replica would replace {@code location} if its disk became degraded. */
  synchronized boolean isReplaceable(int shardIndex, ShardLocation location) {
    return !degradedWorkerIds.contains(location.workerId())
        && listLiveLocations(shardIndex).stream()
            .map(ShardLocation::workerId)
            .anyMatch(id -> !id.equals(location.workerId()) && !degradedWorkerIds.contains(id));
  }

  /** Returns the encoding if a live copy of every shard has every column. */
  @Nullable Encoding findCompleteEncoding() {
    return selectColumns(_ -> false).findCompleteEncoding();
  }

  private List<List<ShardLocation>> listCandidates() {
    List<List<ShardLocation>> candidates = new ArrayList<>();
    List<String> unreachableIds = new ArrayList<>();
    for (Shard shard : snapshot.shards()) {
      candidates.add(listLiveLocations(candidates.size()));
      if (candidates.getLast().isEmpty()) {
        unreachableIds.add(shard.id());
      }
    }
    if (!unreachableIds.isEmpty()) {
      throw new ShardsUnreachableException(unreachableIds);
    }
    return candidates;
  }

  private Collection<Holdings> selectVersions(
      List<List<ShardLocation>> candidates, Predicate<ColumnHeader> isExtensible) {
    // Most columns have their versions on the same copies.
    Map<BitSet, Integer> missingCounts = new HashMap<>();
    Map<Integer, Holdings> selected = new HashMap<>();
    holdingsByColumn.forEach((columnIndex, holdings) -> {
      int minMissingCount = Integer.MAX_VALUE;
      for (ColumnHeader header : holdings.listHeaders()) {
        BitSet copies = holdings.findCopies(header.version());
        int missingCount =
            missingCounts.computeIfAbsent(copies, _ -> countMissingShards(copies, candidates));
        if (missingCount <= minMissingCount && (missingCount == 0 || isExtensible.test(header))) {
          minMissingCount = missingCount;
          selected.put(
              columnIndex,
              new Holdings(
                  missingCount == 0 ? header : selectParent(header, isExtensible), copies));
        }
      }
    });
    return selected.values();
  }

  /**
   * Returns the last descendant that an adopted version has in the donors, or else {@code header}.
   */
  private ColumnHeader selectParent(ColumnHeader header, Predicate<ColumnHeader> isExtensible) {
    return donorHeaders.values().stream()
        .filter(donor ->
            !header.snapshotId().equals(snapshot.id())
                && donor.version().includes(header.version())
                && isExtensible.test(donor))
        .max(Comparator.comparingInt(donor -> donor.version().lineage().length()))
        .orElse(header);
  }

  private int countMissingShards(BitSet copies, List<List<ShardLocation>> candidates) {
    return (int)
        IntStream.range(0, candidates.size())
            .filter(i ->
                candidates.get(i).stream()
                    .noneMatch(location -> copies.get(getCopyIndex(i, location.workerId()))))
            .count();
  }

  private int countColumns(List<BitSet> copiesByColumn, int shardIndex, ShardLocation location) {
    int copyIndex = getCopyIndex(shardIndex, location.workerId());
    int count = 0;
    for (BitSet copies : copiesByColumn) {
      count += copies.get(copyIndex) ? 1 : 0;
    }
    return count;
  }

  /** Asks the live holders that lack columns of a shard to copy them, without waiting for that. */
  void startReplication(Transport transport, Encoding encoding) {
    List<BitSet> versions = new ArrayList<>();
    for (ColumnVersion version : EncodingId.parse(encoding.id()).versions()) {
      ColumnHoldings holdings = holdingsByColumn.get(version.columnIndex());
      if (holdings != null) {
        versions.add(holdings.findCopies(version));
      }
    }
    for (int shardIndex = 0; shardIndex < snapshot.shards().size(); shardIndex++) {
      String sourceId = encoding.shardWorkerIds().get(shardIndex);
      String checksum = snapshot.shards().get(shardIndex).checksum();
      for (ShardLocation location : listLiveLocations(shardIndex)) {
        if (!location.workerId().equals(sourceId)
            && countColumns(versions, shardIndex, location) < encoding.columns().size()) {
          var _ =
              transport.send(
                  location.workerId(),
                  new CopyShard(encoding.id(), shardIndex, checksum, sourceId));
        }
      }
    }
  }

  /** Releases the staged shards that failed runs have left, without waiting for that. */
  void discardStagedShards(Transport transport) {
    for (String workerId : stagingWorkerIds) {
      var _ = transport.send(workerId, new DiscardStagedShards(snapshot.id()));
    }
  }
}
