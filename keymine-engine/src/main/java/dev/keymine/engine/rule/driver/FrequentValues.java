package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The frequent values of a pivot. If {@code pivot -> A} just exceeds the limit, then {@code pivot,
 * X -> A} is a candidate for every X, and none of them needs the rows of a value with only one A.
 */
final class FrequentValues {
  private static final int MIN_SAMPLED_ROW_COUNT = 8;
  private static final int BUCKET_COUNT = 1 << 20;

  /** The most sampled rows, as a share, that follow a violation in their value's rows. */
  private static final double MAX_VIOLATED_SHARE = 0.125;

  private final JobContext job;
  private final EncodedTable table;
  private final RowSample sample;
  private final int pivot;
  private final Frequencies frequencies;
  private final Map<Integer, Boolean> verdictsByRhs = new HashMap<>();

  FrequentValues(JobContext job, EncodedTable table, RowSample sample, int pivot) {
    this.job = job;
    this.table = table;
    this.sample = sample;
    this.pivot = pivot;
    frequencies = sample.countValues(pivot);
  }

  /**
   * Returns the candidates whose right-hand sides are constant for the values of most sampled rows.
   */
  List<CandidateCounts> selectConfined(List<CandidateCounts> candidates) {
    long frequentRowCount =
        Arrays.stream(frequencies.occurrences())
            .filter(count -> count >= MIN_SAMPLED_ROW_COUNT)
            .count();
    return 2 * frequentRowCount <= sample.getRowCount()
        ? List.of()
        : candidates.stream()
            .filter(each ->
                Arrays.stream(each.getCandidate().rhs())
                    .allMatch(rhs ->
                        rhs != Candidate.KEY
                            && verdictsByRhs.computeIfAbsent(rhs, this::isMostlyDetermined)))
            .toList();
  }

  /**
   * Returns a filter that drops only values for which every RHS of {@code candidates} is constant
   * on all rows.
   */
  Optional<BucketFilter> createFilter(Shuffler shuffler, List<CandidateCounts> candidates) {
    int[] lhs = {pivot};
    int[] rhs =
        candidates.stream()
            .flatMapToInt(each -> Arrays.stream(each.getCandidate().rhs()))
            .distinct()
            .toArray();
    long[] codes =
        IntStream.range(0, sample.getRowCount())
            .filter(row -> frequencies.occurrences()[row] == MIN_SAMPLED_ROW_COUNT)
            .mapToLong(row -> sample.readColumn(pivot)[row])
            .toArray();
    // The key of one column in 64 bits is its code.
    ShuffleKey key = new ShuffleKey(lhs, table.getCodeBits(lhs), Long.SIZE, 0);
    boolean[] frequent = new boolean[BUCKET_COUNT];
    boolean[] kept = new boolean[BUCKET_COUNT];
    Arrays.fill(kept, true);
    for (long code : codes) {
      frequent[key.getBucket(code, BUCKET_COUNT)] = true;
      kept[key.getBucket(code, BUCKET_COUNT)] = false;
    }
    List<Tally> tallies =
        new GroupShuffler(job, table, shuffler, sample)
            .countViolations(
                new Candidate(lhs, rhs),
                List.of(new BucketFilter(key, frequent)),
                2 * codes.length);
    for (Tally tally : tallies) {
      if (tally.groups().size() < tally.violatingGroupCount()
          || 2 * tally.violatingRowCount() > job.rowCount) {
        return Optional.empty();
      }
      for (CountViolations.Group group : tally.groups()) {
        kept[key.getBucket(group.lhsCodes()[0], BUCKET_COUNT)] = true;
      }
    }
    return Optional.of(new BucketFilter(key, kept));
  }

  private boolean isMostlyDetermined(int rhs) {
    long[] codes = sample.readColumn(rhs);
    boolean[] violated = new boolean[sample.getRowCount()];
    int violatedCount = 0;
    for (int row = 0; row < violated.length; row++) {
      int previous = frequencies.previousRows()[row];
      violated[row] = previous >= 0 && (violated[previous] || codes[previous] != codes[row]);
      violatedCount += violated[row] ? 1 : 0;
    }
    return violatedCount <= MAX_VIOLATED_SHARE * violated.length;
  }
}
