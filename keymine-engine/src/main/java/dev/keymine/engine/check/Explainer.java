package dev.keymine.engine.check;

import dev.keymine.api.Explanation;
import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.Hashes;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.engine.validation.protocol.CountViolations;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one key or dependency on all rows, counts its violations, and finds two rows that break
 * it.
 */
public final class Explainer {
  private static final int BUCKET_COUNT = 1 << 16;

  private static final long SAMPLE_MEMORY_BYTES = 4 << 20;

  /** The driver combines every value of the heavy buckets, so few others may share them. */
  private static final int MAX_SPREAD_LIGHT_VALUE_COUNT = 512;

  private final ClusterSession session;
  private final Shuffler shuffler;
  private final int[] lhsColumns;

  /** The LHS, and then the RHS if the item is not a key. */
  private final int[] itemColumns;

  private Explainer(ClusterSession session, int[] lhsColumns, int[] itemColumns) {
    this.session = session;
    this.shuffler = new Shuffler(session, () -> {});
    this.lhsColumns = lhsColumns;
    this.itemColumns = itemColumns;
  }

  /**
   * Checks {@code lhs -> rhs}, or the key {@code lhs} if {@code rhs} is null.
   *
   * @throws KeymineException {@code SHARD_UNAVAILABLE} if a shard has no reachable copy
   */
  public static Explanation explain(
      WorkerContext context,
      JobTag tag,
      Snapshot snapshot,
      List<String> lhs,
      @Nullable String rhs,
      boolean nullsDistinct,
      JobListener listener) {
    int[] lhsColumns = findColumns(snapshot, lhs);
    int[] rhsColumns = findColumns(snapshot, rhs == null ? List.of() : List.of(rhs));
    if (rhs != null && lhs.contains(rhs)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--rhs '" + rhs + "' is also in --lhs, so the dependency is trivial");
    }
    if (lhs.isEmpty() && rhs == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "A key needs at least one column in --lhs");
    }
    JobOptions options =
        new JobOptions(-1, 0, List.of(), List.of(), false, nullsDistinct, tag.priority(), 0);
    int[] itemColumns =
        IntStream.concat(Arrays.stream(lhsColumns), Arrays.stream(rhsColumns)).toArray();
    return JobDriver.runJob(
        context,
        new JobSpecification(tag, snapshot, options, 0, SAMPLE_MEMORY_BYTES),
        listener,
        SearchConfig.DEFAULT,
        new ExplainJob(lhsColumns, itemColumns));
  }

  private record ExplainJob(int[] lhsColumns, int[] itemColumns) implements JobKind<Explanation> {
    @Override
    public Explanation computeResult(ClusterSession session, JobSpecification specification) {
      session.table.awaitEncoding();
      return session.table.runOnOneEncoding(
          new Explainer(session, lhsColumns, itemColumns)::explainItem);
    }

    @Override
    public boolean waitsForShards() {
      return false;
    }
  }

  private static int[] findColumns(Snapshot snapshot, List<String> names) {
    return names.isEmpty()
        ? new int[0]
        : new JobOptions(-1, 0, names, List.of(), false, false, JobOptions.Priority.NORMAL, 0)
            .selectColumns(snapshot.schema());
  }

  private Explanation explainItem() {
    CountViolations.Reply total =
        session.rowCount > 1 ? countViolations() : CountViolations.Reply.summarizeGroups(List.of());
    List<Explanation.Row> witness = new ArrayList<>();
    if (total.violatingGroupCount() > 0) {
      CountViolations.Group group = total.groups().getFirst();
      FindRows.RowId first = findRows(group, group.keptRhsCode()).getFirst();
      FindRows.RowId second =
          findRows(group, group.otherRhsCode()).stream()
              .filter(row -> !row.equals(first))
              .findFirst()
              .orElseThrow();
      witness = Futures.mapConcurrently(List.of(first, second), 2, this::readRow);
    }
    return new Explanation(
        witness.isEmpty(),
        session.rowCount,
        total.violatingGroupCount(),
        total.removalRowCount(),
        witness);
  }

  private CountViolations.Reply countViolations() {

    int[] fields =
        IntStream.concat(IntStream.of(RecordLayout.ROW_COUNT_COLUMN), Arrays.stream(itemColumns))
            .toArray();
    RecordLayout layout =
        RecordLayout.create(
            0,
            fields,
            IntStream.concat(
                    IntStream.of(RecordLayout.ROW_COUNT_BITS),
                    Arrays.stream(session.table.getCodeBits(itemColumns)))
                .toArray());
    RowSample sample = RowSample.collectSample(session, itemColumns, SAMPLE_MEMORY_BYTES);

    // Senders merge the equal rows of a chunk, and each needless wave would scan the whole table.
    double distinctCount = sample.countValues(itemColumns).estimateDistinctCount(session.rowCount);
    double rowBytes =
        layout.getPlannedBytes() * Math.min(1, distinctCount / EncodedShard.MIN_CHUNK_ROW_COUNT);
    List<CountViolations.Reply> replies = new ArrayList<>();
    List<BucketFilter> heavyScope = new ArrayList<>();
    double heavyBytes;
    // Each pass has its own hash, and so separates further values from the heavy ones.
    double lightValueBound = (double) session.rowCount;
    do {
      ShuffleKey lhsKey = createKey(lhsColumns, heavyScope.size());
      double[] bucketBytes = sample.estimateBucketRowCounts(lhsKey, heavyScope, BUCKET_COUNT);
      boolean[] heavy = new boolean[BUCKET_COUNT];
      int heavyCount = 0;
      heavyBytes = 0;
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        heavy[bucket] =
            bucketBytes[bucket]
                > Math.max(session.config.minHeavyRowCount(), 64 * session.rowCount / BUCKET_COUNT);
        heavyCount += heavy[bucket] ? 1 : 0;
        heavyBytes += heavy[bucket] ? bucketBytes[bucket] * rowBytes : 0;
        bucketBytes[bucket] *= heavy[bucket] ? 0 : rowBytes;
      }
      replies.addAll(
          shuffleStream(
              new StreamPlan(lhsKey, layout, List.copyOf(heavyScope), false, null),
              bucketBytes,
              false));
      heavyScope.add(new BucketFilter(lhsKey, heavy));
      lightValueBound *= (double) heavyCount / BUCKET_COUNT;
    } while (lightValueBound > MAX_SPREAD_LIGHT_VALUE_COUNT);

    // A heavy LHS value is spread over the reducers by its RHS, and its parts are combined here.
    double[] bucketBytes = new double[BUCKET_COUNT];
    Arrays.fill(bucketBytes, heavyBytes / BUCKET_COUNT);
    StreamPlan spread =
        new StreamPlan(createKey(itemColumns, heavyScope.size()), layout, heavyScope, false, null);
    Map<List<Long>, CountViolations.Group> heavyGroups = new HashMap<>();
    for (CountViolations.Reply reply : shuffleStream(spread, bucketBytes, true)) {
      reply
          .groups()
          .forEach(
              group -> heavyGroups.merge(group.lhsCodes(), group, CountViolations.Group::merge));
    }
    return replies.stream()
        .reduce(
            CountViolations.Reply.summarizeGroups(heavyGroups.values()),
            CountViolations.Reply::add);
  }

  private List<CountViolations.Reply> shuffleStream(
      StreamPlan stream, double[] bucketBytes, boolean spread) {
    List<CountViolations.Reply> replies = new ArrayList<>();
    int reducerCount =
        shuffler.chooseReducerCount((double) session.rowCount, Arrays.stream(bucketBytes).sum());
    shuffler.shuffleRows(
        new ShufflePlan(List.of(stream), bucketBytes, reducerCount),
        null,
        wave ->
            replies.addAll(
                wave.callAllReducers(part ->
                    new CountViolations(
                        session.tag,
                        part.getInput(0),
                        part.getRecordCount(0),
                        lhsColumns.length,
                        session.options.nullsDistinct(),
                        spread))));
    return replies;
  }

  private ShuffleKey createKey(int[] columnIndexes, int passIndex) {
    return new ShuffleKey(
        columnIndexes,
        session.table.getCodeBits(columnIndexes),
        session.context.config().hashBits(),
        Hashes.mixBits(passIndex + 1L));
  }

  private List<FindRows.RowId> findRows(CountViolations.Group group, long rhsCode) {
    long[] codes =
        LongStream.concat(
                group.lhsCodes().stream().mapToLong(Long::longValue), LongStream.of(rhsCode))
            .toArray();
    List<FindRows.Reply> replies =
        session.table.callShardHolders(shardIndexes ->
            new FindRows(
                session.tag, session.table.getEncoding().id(), shardIndexes, itemColumns, codes));
    return replies.stream().flatMap(reply -> reply.rows().stream()).toList();
  }

  /** Reads a row from the first copy of its shard that is reachable and unchanged. */
  private Explanation.Row readRow(FindRows.RowId row) {
    Shard shard = session.snapshot.shards().get(row.shardIndex());
    List<ShardLocation> locations =
        shard.file() == null
            ? shard.locations()
            : shard
                .withWorkers(
                    List.of(session.table.getEncoding().shardWorkerIds().get(row.shardIndex())))
                .locations();
    List<String> failures = new ArrayList<>();
    for (ShardLocation location : locations) {
      try {
        ReadRow.Result result =
            session
                .client
                .getTransport()
                .call(
                    location.workerId(),
                    new ReadRow(
                        session.tag,
                        shard.getFileAt(location.path()),
                        session.snapshot.schema(),
                        shard.checksum(),
                        row.rowIndex()));
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (TableColumn column : session.snapshot.schema().columns()) {
          values.put(column.name(), result.values().get(values.size()));
        }
        return new Explanation.Row(shard.id(), row.rowIndex() + 1, values);
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
          throw e;
        }
        failures.add(e.getMessage());
      }
    }
    throw new KeymineException(
        ErrorCode.SHARD_UNAVAILABLE, "Shard " + shard.id() + " has no readable copy: " + failures);
  }
}
