package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.KeyRequests;
import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Learns which keys the new rows may share with old ones. Later snapshots add codes only above the
 * earlier ones, so most ids, timestamps and texts of new rows exceed all old codes, and are not
 * sent. Thread-safe.
 */
public final class NewKeyClient {
  /**
   * The memory of a key in a worker's hash set, times the share of the pool that is left to others.
   */
  private static final int POOL_BYTES_PER_KEY = 64 * 32;

  /** The same for a key in a reply, and in the driver's list. */
  private static final int POOL_BYTES_PER_RECEIVED_KEY = 16 * 8;

  private static final int MAX_QUERY_COUNT = 8;

  /** Each step of {@link #countNewKeys} asks this many times the workers of the one before. */
  private static final int STEP_GROWTH = 3;

  private final ClusterSession session;
  private final NewRows newRows;

  /** By encoding id and table column. */
  private final Map<String, Map<Integer, Long>> maxOldCodes = new ConcurrentHashMap<>();

  /** A key, and the most bytes that the driver may send for it to all workers together. */
  public record KeyBudget(ShuffleKey key, double maxBytes) {}

  public NewKeyClient(ClusterSession session, NewRows newRows) {
    this.session = session;
    this.newRows = newRows;
  }

  /** Returns for each key a filter for {@link NewRowScope}, unless it would exceed the budget. */
  public List<Optional<KeyFilter>> createFilters(List<KeyBudget> budgets) {
    return mapBatches(
        budgets,
        batch -> {
          List<KeyRequests.Query> queries = createQueries(batch, /* forCounts= */ false);
          List<KeyUnion> unions = listNewKeys(queries);
          return IntStream.range(0, batch.size())
              .mapToObj(i ->
                  Optional.of(unions.get(i))
                      .filter(union ->
                          !union.overflowed && union.keys.length <= countFilterKeys(batch.get(i)))
                      .map(union -> KeyFilter.create(union.keys)))
              .toList();
        });
  }

  /**
   * Returns for each exact key how many of its values only new rows have, unless that exceeds the
   * budget. A NULL that equals nothing counts once for each row.
   */
  public List<Optional<Long>> countNewKeys(List<KeyBudget> budgets) {
    return mapBatches(
        budgets,
        batch -> {
          List<KeyRequests.Query> queries = createQueries(batch, /* forCounts= */ true);
          List<KeyUnion> unions = listNewKeys(queries);
          return session.attempts.retryAttempt(() -> {
            // The first few workers have most of the keys that any has.
            List<Map.Entry<String, int[]>> holders =
                List.copyOf(session.placement.getSplitsByWorker().entrySet());
            for (int start = 0, end = 1; start < holders.size(); start = end, end *= STEP_GROWTH) {
              removeOldKeys(holders.subList(start, Math.min(end, holders.size())), batch, unions);
            }
            return unions.stream()
                .map(union ->
                    Optional.of(union.exclusiveCount + union.keys.length)
                        .filter(_ -> !union.overflowed))
                .toList();
          });
        });
  }

  /** Returns how many new rows pass {@code filters}. */
  public long countNewRows(List<BucketFilter> filters) {
    return session
        .stages
        .scanTable(
            splitIds -> new KeyRequests.CountNewRows(session.tag, createSource(splitIds), filters))
        .stream()
        .mapToLong(KeyRequests.NewRowCount::newRowCount)
        .sum();
  }

  /** The answers of all workers to one query. */
  private static final class KeyUnion {
    /** The keys that no old row can have, and the rows without a key. */
    final long exclusiveCount;

    /** The other keys, in ascending order. */
    long[] keys;

    boolean overflowed;

    KeyUnion(Collection<KeyRequests.KeyLists> replies, int queryIndex) {
      List<KeyRequests.KeyList> lists =
          replies.stream().map(reply -> reply.lists().get(queryIndex)).toList();
      overflowed = lists.stream().anyMatch(KeyRequests.KeyList::overflowed);
      keys = sortDistinct(lists.stream().map(KeyRequests.KeyList::keys));
      exclusiveCount =
          sortDistinct(lists.stream().map(KeyRequests.KeyList::exclusiveKeys)).length
              + lists.stream().mapToLong(KeyRequests.KeyList::nullRowCount).sum();
    }

    private static long[] sortDistinct(Stream<PackedLongs> lists) {
      long[] sorted =
          lists.map(PackedLongs::unpack).flatMapToLong(Arrays::stream).sorted().toArray();
      return IntStream.range(0, sorted.length)
          .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
          .mapToLong(i -> sorted[i])
          .toArray();
    }
  }

  private static <R> List<R> mapBatches(
      List<KeyBudget> budgets, Function<List<KeyBudget>, List<R>> mapBatch) {
    return budgets.stream()
        .gather(Gatherers.windowFixed(MAX_QUERY_COUNT))
        .flatMap(batch -> mapBatch.apply(batch).stream())
        .toList();
  }

  private List<KeyRequests.Query> createQueries(List<KeyBudget> batch, boolean forCounts) {
    Map<Integer, Long> maxCodes = findMaxOldCodes(batch);
    int holderCount = session.placement.getSplitsByWorker().size();
    List<KeyRequests.Query> queries = new ArrayList<>();
    for (KeyBudget budget : batch) {

      int keyLimit = getKeyLimit(holderCount);
      queries.add(
          new KeyRequests.Query(
              budget.key,
              Arrays.stream(budget.key.columnIndexes())
                  .mapToLong(column -> Objects.requireNonNull(maxCodes.get(column)))
                  .toArray(),
              null,
              /* listsExclusiveKeys= */ forCounts,
              forCounts ? keyLimit : (int) Math.min(keyLimit, countFilterKeys(budget))));
    }
    return queries;
  }

  /** Returns the most keys of a filter that goes to all workers. */
  private double countFilterKeys(KeyBudget budget) {
    return budget.maxBytes
        / session.placement.getSplitsByWorker().size()
        * Byte.SIZE
        / KeyFilter.BITS_PER_KEY;
  }

  /** Returns how many keys of one query each of {@code workerCount} workers may list. */
  private int getKeyLimit(int workerCount) {
    return Math.clamp(
        session.workers.getMinMemoryBudget().totalBytes()
            / Math.max(POOL_BYTES_PER_KEY, (long) POOL_BYTES_PER_RECEIVED_KEY * workerCount),
        0,
        Integer.MAX_VALUE);
  }

  private Map<Integer, Long> findMaxOldCodes(List<KeyBudget> batch) {
    Map<Integer, Long> known =
        maxOldCodes.computeIfAbsent(session.table.getDataId(), _ -> new ConcurrentHashMap<>());
    int[] columnIndexes =
        batch.stream()
            .flatMapToInt(budget -> Arrays.stream(budget.key.columnIndexes()))
            .filter(column -> !known.containsKey(column))
            .distinct()
            .toArray();
    if (columnIndexes.length > 0) {
      Collection<KeyRequests.MaxCodes> replies =
          session.stages.scanTable(splitIds ->
              new KeyRequests.FindMaxOldCodes(session.tag, createSource(splitIds), columnIndexes));
      for (int i = 0; i < columnIndexes.length; i++) {
        int index = i;
        known.put(
            columnIndexes[i],
            replies.stream().mapToLong(reply -> reply.codes()[index]).max().orElseThrow());
      }
    }
    return known;
  }

  private List<KeyUnion> listNewKeys(List<KeyRequests.Query> queries) {
    Collection<KeyRequests.KeyLists> replies =
        session.attempts.retryAttempt(() ->
            session.stages.collectReceipts(
                (workerId, splitIds) -> listKeys(workerId, splitIds, queries)));
    return session.compute.call(
        () -> IntStream.range(0, queries.size()).mapToObj(i -> new KeyUnion(replies, i)).toList());
  }

  /** Removes from each of {@code unions} the keys that an old row of {@code holders} has. */
  private void removeOldKeys(
      List<Map.Entry<String, int[]>> holders, List<KeyBudget> batch, List<KeyUnion> unions) {
    List<KeyRequests.Query> queries = new ArrayList<>();
    List<KeyUnion> open = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      KeyUnion union = unions.get(i);
      union.overflowed |=
          (double) union.keys.length * KeyFilter.BITS_PER_KEY / Byte.SIZE * holders.size()
              > batch.get(i).maxBytes;
      if (!union.overflowed && union.keys.length > 0) {
        open.add(union);
        queries.add(
            new KeyRequests.Query(
                batch.get(i).key,
                new long[0],
                KeyFilter.create(union.keys),
                /* listsExclusiveKeys= */ false,
                getKeyLimit(holders.size())));
      }
    }
    if (open.isEmpty()) {
      return;
    }
    List<KeyRequests.KeyLists> replies =
        Futures.mapConcurrently(
            holders,
            session.engineConfig.getCallConcurrency(),
            holder -> listKeys(holder.getKey(), holder.getValue(), queries));
    for (int i = 0; i < open.size(); i++) {
      KeyUnion old = new KeyUnion(replies, i);
      open.get(i).overflowed |= old.overflowed;
      open.get(i).keys =
          Arrays.stream(open.get(i).keys)
              .filter(key -> Arrays.binarySearch(old.keys, key) < 0)
              .toArray();
    }
  }

  /** Filters and keys count as shuffled bytes, since they replace those of rows. */
  private KeyRequests.KeyLists listKeys(
      String workerId, int[] splitIds, List<KeyRequests.Query> queries) {
    KeyRequests.KeyLists reply =
        session.client.call(
            workerId,
            new KeyRequests.ListKeys(
                session.tag, createSource(splitIds), session.options.nullsDistinct(), queries));
    for (KeyRequests.Query query : queries) {
      session.statistics.countReceivedBytes(
          workerId, query.oldKeyFilter() == null ? 0 : query.oldKeyFilter().getSizeBytes());
    }
    session.statistics.countReceivedBytes(
        session.driverId,
        reply.lists().stream()
            .mapToLong(list -> list.keys().block().length + list.exclusiveKeys().block().length)
            .sum());
    return reply;
  }

  private KeyRequests.Source createSource(int[] splitIds) {
    return new KeyRequests.Source(
        session.table.getDataId(), splitIds, newRows.selectSplits(splitIds));
  }
}
