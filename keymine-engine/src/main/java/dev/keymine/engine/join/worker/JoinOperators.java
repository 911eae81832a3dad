package dev.keymine.engine.join.worker;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.join.protocol.CombineValues;
import dev.keymine.engine.join.protocol.CountJoins;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.join.protocol.FindValueRows;
import dev.keymine.engine.join.protocol.ListOrphans;
import dev.keymine.engine.join.protocol.PackValues;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.DroppedRows;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.engine.shuffle.worker.SortedRun;
import dev.keymine.engine.shuffle.worker.StageOutput;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The worker's side of joins. */
public record JoinOperators(WorkerContext context, ShuffleOperators shuffles) {
  private record StoreKey(long scanId) {}

  /** Collects the values of key 0 that key 1 lacks. */
  private static final class OrphanCollector implements Consumer<ValueGroup> {
    final ValueBuffer values = new ValueBuffer(0, 0);
    long rowCount;

    @Override
    public void accept(ValueGroup group) {
      if (group.rowCounts[1] == 0) {
        values.append(group.data, group.start, group.length);
        rowCount += group.rowCounts[0];
      }
    }
  }

  public void registerHandlers(RequestRouter router) {
    router.register(CombineValues.class, this::combineValues);
    router.register(PackValues.class, this::packValues);
    router.register(CountJoins.class, this::countJoins);
    router.register(CountOverlaps.class, this::countOverlaps);
    router.register(ListOrphans.class, this::listOrphans);
    router.register(FindValueRows.class, this::findValueRows);
  }

  private ScanStore openStore(JobTag tag, ValueScan scan) {
    context
        .jobs()
        .releaseIf(tag, key -> key instanceof StoreKey earlier && earlier.scanId < scan.id());
    return context
        .jobs()
        .getOrCreate(
            tag, new StoreKey(scan.id()), ScanStore.class, () -> new ScanStore(context.disk()));
  }

  private static List<ScanStore.ShardRuns> listShards(ScanStore store, ValueScan scan) {
    List<ScanStore.ShardRuns> shards = new ArrayList<>();
    for (ValueScan.Source source : scan.shards()) {
      ScanStore.ShardRuns shard = store.shards.get(source.shardIndex());
      if (shard == null) {
        throw new KeymineException(
            ErrorCode.STATE_LOST, "This worker has no values of shard " + source.shard().id());
      }
      shards.add(shard);
    }
    return shards;
  }

  private CombineValues.Reply combineValues(CombineValues request) {
    ValueScan scan = request.scan();
    ScanStore store = openStore(request.tag(), scan);
    Map<Integer, String> failures =
        new ValueScanner(context, request.tag(), scan, store).storeShards();
    long recordBytes = 0;
    long[] selectedRowCounts = new long[scan.keys().size()];
    long[] valueRowCounts = new long[scan.keys().size()];
    if (failures.isEmpty()) {
      for (ScanStore.ShardRuns shard : listShards(store, scan)) {
        recordBytes += shard.runs.stream().mapToLong(ScanStore.Run::sizeBytes).sum();
        shard.selectedRowCounts.forEach((key, count) -> selectedRowCounts[key] += count);
        shard.valueRowCounts.forEach((key, count) -> valueRowCounts[key] += count);
      }
    }
    return new CombineValues.Reply(
        scan.countRows(), failures, recordBytes, selectedRowCounts, valueRowCounts);
  }

  private PackRows.Receipt packValues(PackValues request) {
    return shuffles.openOutput(request.routing(), output -> List.of(packRuns(request, output)));
  }

  private PackRows.StreamReceipt packRuns(PackValues request, StageOutput output) {
    ScanStore store = openStore(request.tag(), request.scan());
    // The backup of a straggler has not read its replicas yet.
    var _ = new ValueScanner(context, request.tag(), request.scan(), store).storeShards();
    List<ScanStore.Run> runs =
        listShards(store, request.scan()).stream().flatMap(shard -> shard.runs.stream()).toList();
    PackRows routing = request.routing();
    short[] rangeByBucket = routing.rangeByBucket();
    ValueHasher hasher = ValueHasher.withBits(context.config().hashBits());
    List<List<ScanStore.Run>> batches =
        ValueGrouper.groupIntoBatches(context, runs, ScanStore.Run::sizeBytes);
    var _ =
        context
            .getCompute(request.tag())
            .runWithStates(
                batches.size(),
                ValueRecords::new,
                (records, index) -> {
                  records.loadRecords(
                      batches.get(index).stream().map(ScanStore.Run::readRecords).toList());
                  ValueRecords.Partitioned sorted =
                      records.partitionRecords(
                          hasher,
                          routing.rangeCount(),
                          hash ->
                              rangeByBucket[ValueGrouper.getBucket(hash, rangeByBucket.length)]);
                  output.addRun(0, new SortedRun(sorted.data(), sorted.offsets(), 0));
                });
    long[] byteCounts = output.countBytes(0, routing.rangeCount());
    // A receipt accounts for the sum of its records, which are bytes here, and its skipped rows.
    return new PackRows.StreamReceipt(
        byteCounts,
        request.scan().countRows() - Arrays.stream(byteCounts).sum(),
        DroppedRows.createEmpty(StreamPlan.BYTES),
        /* truncated= */ false);
  }

  private CountJoins.Reply countJoins(CountJoins request) {
    return new ValueGrouper(context, request.tag(), request.values())
        .groupValues(() -> new JoinCounter(request.values().keyCount())).stream()
            .map(JoinCounter::getCounts)
            .reduce(CountJoins.Reply::merge)
            .orElseThrow();
  }

  private CountOverlaps.Reply countOverlaps(CountOverlaps request) {
    int keyCount = request.values().keyCount();
    // Threads share their match counts unless each can have its own.
    int copyCount =
        Math.clamp(
            request.maxMatchBytes() / CountOverlaps.computeMatchBytes(keyCount, keyCount),
            1,
            context.config().threadCount());
    try (MemoryAccount memory = new MemoryAccount(context.getMemory(request.tag()))) {
      List<MatchCounts> matches =
          Stream.generate(() -> new MatchCounts(keyCount, request.maxMatchBytes(), memory))
              .limit(copyCount)
              .toList();
      AtomicInteger counterCount = new AtomicInteger();
      List<OverlapCounter> counters =
          new ValueGrouper(context, request.tag(), request.values())
              .groupValues(() ->
                  new OverlapCounter(
                      keyCount, matches.get(counterCount.getAndIncrement() % copyCount)));
      return Stream.concat(
              counters.stream().map(OverlapCounter::getCounts),
              matches.stream().map(MatchCounts::getCounts))
          .reduce(CountOverlaps.Reply::merge)
          .orElseThrow();
    }
  }

  private ListOrphans.Reply listOrphans(ListOrphans request) {
    ValueGrouper grouper = new ValueGrouper(context, request.tag(), request.values());
    int partitionCount = grouper.getPartitionCount();
    long partitionBytes = request.values().sizeBytes() / partitionCount + 1;
    List<PackedValues> pages = new ArrayList<>();
    long rowCount = 0;
    int partition = request.firstPartition();
    for (long freeBytes = request.maxBytes(); freeBytes > 0 && partition < partitionCount; ) {
      int end = partition + Math.clamp(freeBytes / partitionBytes, 1, partitionCount - partition);
      for (OrphanCollector collector : grouper.groupValues(partition, end, OrphanCollector::new)) {
        if (collector.values.getCount() > 0) {
          pages.add(collector.values.pack());
          rowCount += collector.rowCount;
          freeBytes -= collector.values.getDataBytes();
        }
      }
      partition = end;
    }
    return new ListOrphans.Reply(pages, rowCount, partition < partitionCount ? partition : -1);
  }

  private FindValueRows.Reply findValueRows(FindValueRows request) {
    try (MemoryAccount memory = new MemoryAccount(context.getMemory(request.tag()))) {
      return new ValueRowFinder(context, request, memory).findRows();
    }
  }
}
