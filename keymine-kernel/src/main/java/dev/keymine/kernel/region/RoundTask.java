package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RegionRound} searches for. All reducers of a region get the same task.
 *
 * @param route the sent columns that determine the region's path. Rows that agree on them are in
 *     one partition.
 * @param sentColumns the bits of the fields of the records, in the same order. Other columns
 *     outside the path always differ.
 * @param closures by bit, the column and those that it is verified to determine
 * @param implications null if there are none
 * @param agreeSets the known sets that refute something in the region, in word-major layout
 * @param coverRhs the right-hand sides for which the driver keeps agree sets
 * @param witnessBudget the number of distinct agree sets at which a reducer stops
 * @param planningWorkLimit the words of agree sets that a reducer's plans may scan. Beyond that, it
 *     reports only violations of the region's path, and finishes no partition.
 * @param digestColumnIndexes the sent table columns that the digests of witnesses cover, or null
 *     for no digests
 * @param lostSets null to search all pairs. Otherwise the records end in {@link
 *     RecordLayout#NEW_ROW_COLUMN}, and whatever two old rows refute, the driver's cover or one of
 *     these word-major sets does too.
 */
public record RoundTask(
    RecordLayout layout,
    boolean nullsDistinct,
    PairRegion region,
    ColumnSet route,
    ColumnSet sentColumns,
    List<ColumnSet> closures,
    @Nullable Implications implications,
    long[][] agreeSets,
    ColumnSet coverRhs,
    int witnessBudget,
    long planningWorkLimit,
    RoundLimits limits,
    int @Nullable [] digestColumnIndexes,
    long @Nullable [][] lostSets) {
  public static final long UNLIMITED_PLANNING_WORK = Long.MAX_VALUE;

  Implications getImplications() {
    return implications == null
        ? new Implications(List.of(), Collections.nCopies(closures.size(), route.retainBelow(0)))
        : implications;
  }

  int @Nullable [] findDigestFields() {
    return digestColumnIndexes == null
        ? null
        : Arrays.stream(digestColumnIndexes).map(layout::findField).toArray();
  }

  public RoundTask withAgreeSets(long[][] sets) {
    return copyTask(region, sets, planningWorkLimit);
  }

  /** Returns the sent columns on which no pair of the region agrees. */
  public ColumnSet findOmittableColumns() {
    return region.findDifferingColumns(sentColumns.minus(route), closures);
  }

  /**
   * Returns the task for records in {@code partialLayout}, which lacks some of the {@link
   * #findOmittableColumns}. Its rounds only list {@link OpenPairs}, about {@code maxPairCount} at
   * most.
   */
  public RoundTask selectColumns(RecordLayout partialLayout, int maxPairCount) {
    int[] bits = sentColumns.toArray();
    ColumnSet selected =
        route
            .retainBelow(0)
            .with(
                Arrays.stream(partialLayout.columnIndexes())
                    .filter(columnIndex -> columnIndex != RecordLayout.NEW_ROW_COLUMN)
                    .map(columnIndex -> bits[layout.findField(columnIndex)])
                    .toArray());
    if (!findOmittableColumns().containsAll(sentColumns.minus(selected))) {
      throw new IllegalArgumentException(
          "The region %s needs more than the columns %s".formatted(region, selected));
    }

    return new RoundTask(
        partialLayout,
        nullsDistinct,
        region,
        route,
        selected,
        closures,
        implications,
        agreeSets,
        coverRhs,
        Math.clamp(maxPairCount, 1, witnessBudget),
        UNLIMITED_PLANNING_WORK,
        limits,
        null,
        lostSets);
  }

  /** Returns the task for the region's path alone, which needs no planning of branches. */
  RoundTask removeExtensions() {
    return copyTask(
        new PairRegion(region.path(), region.allowed(), region.excluded(), region.rhs(), 0),
        agreeSets,
        UNLIMITED_PLANNING_WORK);
  }

  private RoundTask copyTask(PairRegion newRegion, long[][] sets, long workLimit) {
    return new RoundTask(
        layout,
        nullsDistinct,
        newRegion,
        route,
        sentColumns,
        closures,
        implications,
        sets,
        coverRhs,
        witnessBudget,
        workLimit,
        limits,
        digestColumnIndexes,
        lostSets);
  }
}
