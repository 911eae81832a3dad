package dev.keymine.engine.search.region.round;

import dev.keymine.common.Futures;
import dev.keymine.engine.cover.RegionSelector;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.search.region.protocol.StoreTask;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns region tasks into the reducers' tasks, delivers them, and adds the replies to the cover.
 */
public final class TaskSender {
  /** A task travels in fragments of this fraction of {@code maxUnpackedSetCount}: about 700 kB. */
  private static final int FRAGMENT_DIVISOR = 2;

  private static final int CONCURRENT_FRAGMENT_COUNT = 32;
  private static final int MAX_PLAIN_REPEAT_COUNT = 4;

  private final ClusterSession session;
  private final SearchState state;
  private final int slotIndex;

  private final ColumnSet sentColumns;
  private final AtomicInteger repeatCount = new AtomicInteger();

  /**
   * What unfinished rounds have reported after {@link #MAX_PLAIN_REPEAT_COUNT} of them. A selection
   * from the cover may omit those sets, and the repetitions would then never end.
   */
  private final Queue<PackedSets> cappedSets = new ConcurrentLinkedQueue<>();

  /** A task to send with each request, or the id under which the workers have it. */
  public record SentTask(
      JobTag tag,
      @Nullable RoundTask inlineTask,
      int slotIndex,
      long taskId,
      WitnessPage.@Nullable Target witnessTarget) {
    public ValidateRows createRequest(StreamInput input, long recordCount, boolean[] finished) {
      return new ValidateRows(
          tag, inlineTask, slotIndex, taskId, input, recordCount, finished, witnessTarget);
    }
  }

  public TaskSender(
      ClusterSession session, SearchState state, int slotIndex, ColumnSet sentColumns) {
    this.slotIndex = slotIndex;
    this.session = session;
    this.state = state;

    this.sentColumns = sentColumns;
  }

  /**
   * Creates the reducers' task for {@code regionTask}. A large one is sent to {@code workerIds}
   * through trees.
   */
  public SentTask sendTask(
      RegionTask regionTask, StreamInput input, List<String> workerIds, long planningWorkLimit) {
    RoundTask task =
        new RoundTask(
            input.layout(),
            input.nullsDistinct(),
            regionTask.region(),
            regionTask.route(),
            sentColumns,
            state.space.closures(),
            new long[sentColumns.words().length][0],
            state.cover.getRhs(),
            state.getWitnessBudget(workerIds.size(), repeatCount.get()),
            planningWorkLimit,
            session.config.validation(),
            state.findDigestColumnIndexes(),
            state.pairScope != null && NewRows.hasFlag(input.layout())
                ? state.pairScope.selectLostSets(regionTask.region())
                : null);
    String driverId = session.driverId;
    if (workerIds.equals(List.of(driverId)) && cappedSets.isEmpty()) {
      return new SentTask(
          session.tag,
          task.withAgreeSets(state.selectSets(regionTask.region())),
          slotIndex,
          0,
          state.findWitnessTarget());
    }
    PackedSets sets =
        session.statistics.measureTime(
            "selection_microseconds", () -> selectSets(regionTask.region()));
    if ((workerIds.size() - 1L) * sets.countSets() <= session.config.maxInlineSetCount()) {
      return new SentTask(
          session.tag,
          task.withAgreeSets(sets.unpackSets(session.compute)),
          slotIndex,
          0,
          state.findWitnessTarget());
    }
    long taskId =
        session.statistics.measureTime(
            "broadcast_microseconds", () -> storeTask(input.streamIndex(), task, sets, workerIds));
    session.log.logDetail(
        () -> "task route=%s sets=%d".formatted(regionTask.route(), sets.countSets()));
    return new SentTask(session.tag, null, slotIndex, taskId, state.findWitnessTarget());
  }

  private PackedSets selectSets(PairRegion region) {
    PackedSets selected = state.selectPackedSets(region);

    PackedSets capped = PackedSets.concatenate(selected.wordCount(), List.copyOf(cappedSets));
    return PackedSets.concatenate(
        selected.wordCount(),
        List.of(selected, new RegionSelector(region, session.compute).selectAll(capped)));
  }

  /**
   * Sends each fragment through another tree, so that every worker forwards about as much as it
   * receives, and the driver sends a task of many fragments once. Returns the task's id.
   */
  private long storeTask(int streamIndex, RoundTask task, PackedSets sets, List<String> workerIds) {
    long taskId = session.createTaskId();
    String driverId = session.driverId;
    List<PackedSets> fragments =
        sets.splitBlocks(Math.ceilDiv(session.config.maxUnpackedSetCount(), FRAGMENT_DIVISOR));
    int fanout = Math.ceilDiv(StoreTask.TREE_FANOUT, fragments.size());
    Futures.runForEach(
        IntStream.range(0, fragments.size()).boxed().toList(),
        CONCURRENT_FRAGMENT_COUNT,
        index -> {
          List<String> treeIds = new ArrayList<>(new LinkedHashSet<>(workerIds));
          treeIds.remove(driverId);
          Collections.rotate(treeIds, index * Math.ceilDiv(treeIds.size(), fragments.size()));
          // The root is the driver's own worker, which saves a hop.
          treeIds.addFirst(driverId);
          StoreTask request =
              new StoreTask(
                  session.tag,
                  slotIndex,
                  streamIndex,
                  taskId,
                  task,
                  fragments.get(index),
                  index,
                  fragments.size(),
                  treeIds,
                  fanout);
          session.client.callForwardingWorker(driverId, request);
        });
    return taskId;
  }

  /** Adds what the reducers have found for {@code regionTask} to the state. */
  public void addReplies(RegionTask regionTask, List<RoundResult> replies) {
    List<PackedSets> agreeSets = new ArrayList<>();
    long workCount = 0;
    for (RoundResult reply : replies) {
      agreeSets.add(reply.agreeSets());
      workCount += reply.workCount();
    }
    boolean capped = !replies.stream().allMatch(RoundResult::isFinished);
    if (capped) {
      if (repeatCount.incrementAndGet() > MAX_PLAIN_REPEAT_COUNT) {
        cappedSets.addAll(agreeSets);
      }
      session.statistics.addCount("capped_rounds", 1);
    }
    long roundWorkCount = workCount;
    session.log.logDetail(() ->
        "round route=%s reducers=%d work=%d reported=%d"
            .formatted(
                regionTask.route(),
                replies.size(),
                roundWorkCount,
                agreeSets.stream().mapToLong(PackedSets::countSets).sum()));
    state.addPackedSets(agreeSets);
    // Under a limit, a region's own pairs also agree on the columns of other regions.
    if (capped || regionTask.region().isLimited()) {
      state.reader.invalidateRegion(regionTask.region());
    }
    state.addWork(workCount);
    session.statistics.addCount("rounds", 1);
  }
}
