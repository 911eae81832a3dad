package dev.keymine.engine.search.region.round;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ActivityTrace;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobLeases;
import dev.keymine.engine.search.region.protocol.FeedPosition;
import dev.keymine.engine.search.region.protocol.PublishSets;
import dev.keymine.engine.search.region.protocol.SetReports;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.protocol.ReleaseLease;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The driver's side of a feed; see {@link FeedPosition}. The driver gives each segment to its own
 * worker only, and the reducers read it from each other. Thread-safe.
 */
final class SetFeed implements AutoCloseable {
  /** A segment reaches 200 reducers in four hops. */
  private static final int TREE_FANOUT = 4;

  /** A segment has at most this fraction of {@code maxUnpackedSetCount}: about 400 kB. */
  private static final int SEGMENT_DIVISOR = 4;

  /** Fewer redundant sets than this fraction of {@code maxUnpackedSetCount} cost little. */
  private static final int MIN_GROWTH_DIVISOR = 8;

  private final ClusterSession session;
  private final SearchState state;
  private final SetCollector collector;
  private final RoundTask task;
  private final JobLeases.Lease lease;
  private final Semaphore publicationPermit = new Semaphore(1);

  /** Sets of the cover of which the next publication selects those that the region needs. */
  private final Queue<PackedSets> offeredSets = new ConcurrentLinkedQueue<>();

  private final AtomicLong addedSetCount = new AtomicLong();
  private volatile long initialSetCount;
  private volatile int segmentCount;

  /** The tree in level order, with the driver's worker as its root. */
  @GuardedBy("this")
  private final List<String> treeIds = new ArrayList<>();

  @GuardedBy("this")
  private final Map<String, Reducer> reducers = new HashMap<>();

  /** Whether several reducers search the region, and so need each other's sets. */
  final boolean shared;

  private static final class Reducer {
    final int treeIndex;
    long sessionId;
    int reportCount;

    Reducer(int treeIndex) {
      this.treeIndex = treeIndex;
    }
  }

  /** From now on, the feed gets each set that {@code collector} adds to the cover. */
  SetFeed(
      ClusterSession session,
      SearchState state,
      SetCollector collector,
      RoundTask task,
      boolean shared) {
    this.session = session;
    this.state = state;
    this.collector = collector;
    this.task = task;
    this.shared = shared;
    lease = session.leases.openLease(id -> new ReleaseLease(session.tag, id));
    lease.addWorker(session.driverId);
    treeIds.add(session.driverId);
    collector.addFeed(this);
  }

  /** Publishes the first segments. */
  void startFeed(PackedSets initialSets) {
    initialSetCount = initialSets.countSets();
    publishSets(initialSets);
  }

  void offerSets(SetFeed source, PackedSets sets) {
    if (shared || !equals(source)) {
      offeredSets.add(sets);
    } else {
      addedSetCount.addAndGet(sets.countSets());
    }
  }

  /**
   * Returns whether a new feed would have far fewer sets, since the cover drops redundant ones, or
   * further decided rules.
   */
  boolean isOutgrown() {
    return addedSetCount.get()
            > Math.max(initialSetCount, session.config.maxUnpackedSetCount() / MIN_GROWTH_DIVISOR)
        || !state.getImplications().equals(task.implications());
  }

  /** Publishes the offered sets, and returns the position for a request to {@code workerId}. */
  FeedPosition advanceFeed(String workerId) {
    // A reducer does not wait for sets that another thread is still selecting.
    if (!offeredSets.isEmpty()) {
      Futures.runIfPermitFree(
          publicationPermit,
          () -> ActivityTrace.traceAction("publish_sets", this::publishOfferedSets));
    }
    return createPosition(workerId);
  }

  /** Queues those of a reducer's reports that are new, and acknowledges them. */
  synchronized void acceptReports(String workerId, SetReports reply) {
    Reducer reducer = Objects.requireNonNull(reducers.get(workerId));
    if (reducer.sessionId != reply.sessionId()) {
      reducer.sessionId = reply.sessionId();
      reducer.reportCount = 0;
    }
    // A reducer drops only the reports that this feed has acknowledged.
    reducer.reportCount = Math.max(reducer.reportCount, reply.firstIndex());
    while (reducer.reportCount < reply.firstIndex() + reply.reports().size()) {
      collector.queueSets(this, reply.reports().get(reducer.reportCount - reply.firstIndex()));
      reducer.reportCount++;
    }
  }

  @Override
  public void close() {
    collector.removeFeed(this);
    lease.close();
  }

  private void publishOfferedSets() {
    List<PackedSets> parts = new ArrayList<>();
    for (PackedSets part = offeredSets.poll(); part != null; part = offeredSets.poll()) {
      parts.add(part);
    }
    PackedSets selected =
        state.reader.selectAddedSets(
            task.region(), PackedSets.concatenate(task.agreeSets().length, parts));
    if (!selected.blocks().isEmpty()) {
      addedSetCount.addAndGet(selected.countSets());
      publishSets(selected);
    }
  }

  /** If this fails, a later call reuses the indexes. Either content of a segment is correct. */
  private void publishSets(PackedSets sets) {
    List<PackedSets> segments =
        sets.splitBlocks(Math.ceilDiv(session.config.maxUnpackedSetCount(), SEGMENT_DIVISOR));
    int firstIndex = segmentCount;
    session.client.call(
        session.driverId, new PublishSets(session.tag, lease.id, task, firstIndex, segments));
    segmentCount = firstIndex + segments.size();
  }

  private synchronized FeedPosition createPosition(String workerId) {
    Reducer reducer = reducers.get(workerId);
    if (reducer == null) {
      boolean isRoot = workerId.equals(session.driverId);
      reducer = new Reducer(isRoot ? 0 : treeIds.size());
      if (!isRoot) {
        treeIds.add(workerId);
      }
      reducers.put(workerId, reducer);
      lease.addWorker(workerId);
    }
    List<String> sourceIds = new ArrayList<>();
    for (int index = reducer.treeIndex; index > 0; ) {
      index = (index - 1) / TREE_FANOUT;
      if (index == 0 || !session.workers.isUnresponsive(treeIds.get(index))) {
        sourceIds.add(treeIds.get(index));
      }
    }
    return new FeedPosition(
        lease.id, segmentCount, sourceIds, reducer.sessionId, reducer.reportCount);
  }
}
