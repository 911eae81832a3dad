package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.kernel.region.RoundLimits;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a reducer for the agree sets that finish a region on the rows of a wide stream. Reducers
 * keep no search state, so a repeated request cannot lose a witness.
 *
 * @param task null if {@link StoreTask} has delivered it as {@code taskId}
 * @param finished by partition, whether to skip it; its length is the partition count
 * @param witnessTarget the baseline to which the reducer adds its witnesses, or null
 */
public record ValidateRows(
    JobTag tag,
    @Nullable Task task,
    int slotIndex,
    long taskId,
    StreamInput input,
    long recordCount,
    boolean[] finished,
    WitnessPage.@Nullable Target witnessTarget)
    implements Request<ValidateRows.Reply> {

  /**
   * The part that all reducers share.
   *
   * @param route the sent columns that determine the region's path. Rows that agree on them are in
   *     one partition.
   * @param sentColumns the bits of the fields of the records, in the same order. Other columns
   *     outside the path always differ.
   * @param closures by bit, the column and those that it is verified to determine
   * @param agreeSets the known sets that refute something in the region, in word-major layout
   * @param coverRhs the right-hand sides for which the driver keeps agree sets
   * @param witnessBudget the number of distinct agree sets at which a reducer stops
   * @param planningWorkLimit the words of agree sets that a reducer's plans may scan. Beyond that,
   *     it reports only violations of the region's path, and finishes no partition.
   * @param digestColumnIndexes the sent table columns that the digests of witnesses cover, or null
   *     for no digests
   * @param lostSets null to search all pairs. Otherwise the records end in {@link
   *     NewRows#FLAG_COLUMN}, and whatever two old rows refute, the driver's cover or one of these
   *     word-major sets does too.
   */
  public record Task(
      StreamInput input,
      PairRegion region,
      ColumnSet route,
      ColumnSet sentColumns,
      List<ColumnSet> closures,
      long[][] agreeSets,
      ColumnSet coverRhs,
      int witnessBudget,
      long planningWorkLimit,
      RoundLimits limits,
      int @Nullable [] digestColumnIndexes,
      long @Nullable [][] lostSets) {
    public static final long UNLIMITED_PLANNING_WORK = Long.MAX_VALUE;

    public Task withAgreeSets(long[][] sets) {
      return new Task(
          input,
          region,
          route,
          sentColumns,
          closures,
          sets,
          coverRhs,
          witnessBudget,
          planningWorkLimit,
          limits,
          digestColumnIndexes,
          lostSets);
    }

    /** Returns the task for the region's path alone, which needs no planning of branches. */
    public Task removeExtensions() {
      return new Task(
          input,
          new PairRegion(region.path(), region.allowed(), region.excluded(), region.rhs(), 0),
          route,
          sentColumns,
          closures,
          agreeSets,
          coverRhs,
          witnessBudget,
          UNLIMITED_PLANNING_WORK,
          limits,
          digestColumnIndexes,
          lostSets);
    }
  }

  /**
   * What the reducer found.
   *
   * @param finished by partition, whether the region is finished on its rows
   * @param workCount the rows that were split and the pairs that were compared
   */
  public record Reply(
      PackedSets agreeSets, boolean[] finished, Witnesses witnesses, long workCount) {
    public Reply removeWitnesses() {
      return new Reply(
          agreeSets, finished, new Witnesses.Builder(agreeSets.wordCount()).build(), workCount);
    }

    public boolean isFinished() {
      for (boolean partitionFinished : finished) {
        if (!partitionFinished) {
          return false;
        }
      }
      return true;
    }
  }
}
