package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RepeatedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Compares the rows of some groups that break a key. A <em>copy</em> has the content of another row
 * of its group; see {@link RepeatedRows}. The others are <em>distinct</em>, and may show a wider
 * key. journal/bug-w115-valid-rows-called-duplicates.md has the cases behind each condition.
 */
final class KeyGroups {
  /** Unrelated rows have equal content with a probability of at most 1 in 20. */
  private static final double MIN_CONTENT_SURPRISE = 3;

  /** Fewer distinct rows may be conflicting writes, and show no wider key without a counter. */
  private static final int MIN_DISTINCT_COUNT = 10;

  /** A line number is 1 in most rows, whereas the pairs of rows mostly differ on an attribute. */
  private static final double MIN_COUNTER_AGREE_RATE = 0.5;

  /** The rows of one entity differ in some column at most at this share of the rate of chance. */
  private static final double MAX_SHARED_RATIO = 0.6;

  /** A smaller share of versions may be updates that one load has appended by mistake. */
  private static final double MIN_VERSION_SHARE = 0.001;

  private static final int MAX_SEPARATOR_COUNT = 4;

  private final RuleJudge judge;
  private final RuleCounts counts;
  private final ColumnSet key;
  private final long violationCount;
  private final GroupSample fetched;
  private final RuleSet rules;
  private final RowGroups groups;
  private final double[] agreeRates;

  /** The columns outside the key in which duplicates must agree. */
  private final int[] comparedColumns;

  /** Those of {@link #comparedColumns} that show rows to be different. */
  private final int[] contentColumns;

  /** Whether rows that agree in their content would do so by chance. */
  private final boolean lacksContent;

  /** The rows that agree on {@link #contentColumns}. */
  private final RowGroups copies;

  /** The groups with one row for each content. */
  private final RowGroups distinctRows;

  /**
   * The rules that the distinct rows show.
   *
   * @param keys each list has alternatives with one more column than the broken key, of which the
   *     counts choose, since the fetched groups differ between runs
   * @param replacesKey whether the broken key names an entity with several rows, and so is no key,
   *     unless the first wider key {@link #separatesCopies separates copies}
   * @param dependencies the attributes of that entity, the finest first
   */
  record WiderKeys(List<List<Proposal>> keys, boolean replacesKey, List<Proposal> dependencies) {}

  /**
   * Compares the {@code fetched} rows, which have the columns of the judge's sample.
   *
   * @param counts has counted {@code key}
   * @param rules those that the counts have confirmed
   */
  KeyGroups(RuleJudge judge, RuleCounts counts, ColumnSet key, GroupSample fetched, RuleSet rules) {
    this.judge = judge;
    this.key = key;
    this.counts = counts;
    violationCount = counts.getViolationCount(new Proposal(key, RealRule.KEY));
    this.fetched = fetched;
    this.rules = rules;
    RowGroups allRows = RowGroups.of(IntStream.range(0, fetched.rowCount()).toArray());
    groups = refineGroups(allRows, key.toArray());
    agreeRates =
        IntStream.range(0, judge.columnCount).mapToDouble(judge::measureAgreeRate).toArray();

    int[] compared = listOtherColumns(i -> classifyColumn(i) != ColumnContent.GENERATED);
    double surprise =
        Arrays.stream(compared)
            .filter(i -> !followsFromKeyPart(i))
            .mapToDouble(i -> -Math.log(agreeRates[i]))
            .sum();
    lacksContent = surprise * violationCount < MIN_CONTENT_SURPRISE;
    // An id is compared: it may number the attendees of a booking, and not the inserts of a row.
    comparedColumns =
        listOtherColumns(
            i -> lacksContent || classifyColumn(i) != ColumnContent.GENERATED || !judge.isTime(i));
    contentColumns =
        listOtherColumns(i -> lacksContent || classifyColumn(i) == ColumnContent.CONTENT);
    copies = groupEqualRows(contentColumns);
    distinctRows =
        refineGroups(allRows.dropRepeats(copies.numberGroups(fetched.rowCount())), key.toArray());
  }

  int[] getComparedColumns() {
    return comparedColumns;
  }

  /** Returns whether the fetched groups have all rows that repeat the key. */
  boolean isComplete() {
    return groups.countRepeats() == violationCount;
  }

  /** Returns the columns outside the key on which the rows of each fetched group agree. */
  int[] listEqualColumns() {
    return listOtherColumns(
        column -> refineGroups(groups, column).countRepeats() == groups.countRepeats());
  }

  boolean hasOnlyCopies() {
    return distinctRows.countRepeats() == 0;
  }

  /** Returns whether all rows are copies, although rows that collide by chance would differ. */
  boolean hasNoCollisions() {
    return hasOnlyCopies() && listVariedColumns(key).length > 0;
  }

  /** Returns the verdict on all rows. The fetched groups only spare counts. */
  RepeatedRows classifyRows() {
    if (!hasDifferingRows(comparedColumns)) {
      return RepeatedRows.DUPLICATES;
    } else if (lacksContent) {
      return RepeatedRows.UNKNOWN;
    } else if (!hasEqualRows(contentColumns)) {
      return RepeatedRows.DIFFERENT;
    }
    return hasDifferingRows(contentColumns) && hasEqualRows(comparedColumns)
        ? RepeatedRows.MIXED
        : RepeatedRows.UNKNOWN;
  }

  /** Returns whether {@code widerKey} tells apart any rows of the table that may be copies. */
  boolean separatesCopies(ColumnSet widerKey) {
    int column = widerKey.minus(key).toArray()[0];
    int[] columns = judge.emptySet.with(contentColumns).with(column).toArray();
    return countSeparatedCopies(column) > 0
        || (!isComplete()
            && columns.length > contentColumns.length
            && hasEqualRows(contentColumns)
            && counts.countDistinctRows(key, columns)
                > counts.countDistinctRows(key, contentColumns));
  }

  private boolean hasDifferingRows(int[] columns) {
    return groupEqualRows(columns).countRepeats() < groups.countRepeats()
        || (!isComplete() && counts.countDistinctRows(key, columns) > 0);
  }

  private boolean hasEqualRows(int[] columns) {
    return groupEqualRows(columns).countRepeats() > 0
        || (!isComplete() && counts.countDistinctRows(key, columns) < violationCount);
  }

  /** A time that only one row has, such as that of a delivery, is content. */
  private RowGroups groupEqualRows(int[] columns) {
    RowGroups equalRows = refineGroups(groups, columns);
    for (int column : listOtherColumns(_ -> true)) {
      equalRows = equalRows.refineGroups(markNulls(column));
    }
    return equalRows;
  }

  /** Returns the keys that separate the distinct rows: by a counter, a time or an identifier. */
  WiderKeys findWiderKeys() {
    Optional<Integer> counter =
        Arrays.stream(listOtherColumns(this::isCounter))
            .boxed()
            .max(Comparator.comparingLong(judge::getValueCount));
    boolean isEntity = Arrays.stream(listOtherColumns(this::isShared)).findAny().isPresent();
    boolean hasOtherKey = rules.listKeys().stream().anyMatch(other -> !other.equals(key));
    List<List<Integer>> separators = new ArrayList<>(counter.map(List::of).stream().toList());
    boolean isConfirmed = rules.listKeys().contains(key);
    // A reference to a large table is nearly unique too, and any date would separate its rows.
    boolean mayHaveVersions = isConfirmed ? isEntity || !hasOtherKey : isEntity && !hasOtherKey;
    // A counter with two values may be a flag for the current version.
    if (mayHaveVersions && counter.filter(i -> judge.getValueCount(i) > 2).isEmpty()) {
      findSeparators(judge::isTime).ifPresent(separators::add);
    }
    if (separators.isEmpty() && isEntity && isConfirmed && !hasOtherKey) {
      findSeparators(column -> judge.getRole(column).compareTo(ColumnRole.OTHER) <= 0)
          .ifPresent(separators::add);
    }
    boolean hasManyVersions = isEntity && violationCount >= MIN_VERSION_SHARE * judge.tableRowCount;
    boolean replacesKey =
        !separators.isEmpty()
            && (counter.isPresent() || hasManyVersions)
            && hasVariedContent(separators.getFirst().getFirst());
    return new WiderKeys(
        separators.stream()
            .map(columns ->
                columns.stream()
                    .map(column -> new Proposal(key.with(column), RealRule.KEY))
                    .toList())
            .toList(),
        replacesKey,
        Arrays.stream(listOtherColumns(this::isAttribute))
            .boxed()
            .sorted(Comparator.comparingLong(column -> -judge.getValueCount(column)))
            .map(column -> new Proposal(key, column))
            .toList());
  }

  private ColumnContent classifyColumn(int column) {
    return ColumnContent.classifyColumn(judge, column, isKey(column));
  }

  private boolean isKey(int column) {
    return rules.listKeys().contains(judge.emptySet.with(column));
  }

  /** Returns whether far fewer distinct rows agree on a nearly constant integer than by chance. */
  private boolean isCounter(int column) {
    return judge.getStatistics(column).shape().kind() == ColumnShape.Kind.INTEGER
        && !judge.isTime(column)
        && agreeRates[column] >= MIN_COUNTER_AGREE_RATE
        && new Evidence(distinctRows.countRepeats(), measureEqualShare(column), agreeRates[column])
            .rejectsChance(getThreshold());
  }

  /** Returns the best of the {@code eligible} columns on which nearly all distinct rows differ. */
  private Optional<List<Integer>> findSeparators(IntPredicate eligible) {
    int distinctCount = distinctRows.countRepeats();
    List<Integer> separators =
        Arrays.stream(listOtherColumns(eligible))
            .filter(column ->
                distinctCount >= MIN_DISTINCT_COUNT
                    && !isKey(column)
                    && measureEqualShare(column) <= Proposal.MAX_KEY_VIOLATION_SHARE
                    && countSeparatedCopies(column) < distinctCount)
            .boxed()
            .sorted(
                Comparator.<Integer, Boolean>comparing(judge::isOptional)
                    .thenComparingDouble(this::measureEqualShare)
                    .thenComparing(judge::getRole))
            .limit(MAX_SEPARATOR_COUNT)
            .toList();
    return Optional.of(separators).filter(columns -> !columns.isEmpty());
  }

  /**
   * Returns whether the distinct rows agree more often than chance or a part of the key explain.
   */
  private boolean isShared(int column) {
    Evidence differences = measureDifferences(column);
    return differences.observedRate() <= MAX_SHARED_RATIO * differences.expectedRate()
        && differences.computeSurprise() >= getThreshold()
        && !followsFromKeyPart(column);
  }

  private boolean followsFromKeyPart(int column) {
    return Arrays.stream(key.toArray())
        .anyMatch(part -> rules.computeClosure(key.without(part)).contains(column));
  }

  private boolean isAttribute(int column) {
    Evidence differences = measureDifferences(column);
    return differences.observedRate() <= Proposal.MAX_DEPENDENCY_VIOLATION_SHARE
        && differences.rejectsChance(getThreshold());
  }

  /**
   * Returns whether most distinct rows differ in more than {@code separator} and the marks of a
   * load, such as a file name, which are nearly constant or follow from the separator.
   */
  private boolean hasVariedContent(int separator) {
    int[] variedColumns = listVariedColumns(judge.emptySet.with(separator));
    return 2 * refineGroups(distinctRows, variedColumns).countRepeats()
        < distinctRows.countRepeats();
  }

  /** Returns the content on which most pairs differ, and that does not follow from {@code lhs}. */
  private int[] listVariedColumns(ColumnSet lhs) {
    ColumnSet determined = rules.computeClosure(lhs);
    return Arrays.stream(contentColumns)
        .filter(i -> !determined.contains(i) && agreeRates[i] < MIN_COUNTER_AGREE_RATE)
        .toArray();
  }

  private int countSeparatedCopies(int column) {
    return copies.countRepeats() - refineGroups(copies, column).countRepeats();
  }

  private Evidence measureDifferences(int column) {
    return new Evidence(
        distinctRows.countRepeats(), 1 - measureEqualShare(column), 1 - agreeRates[column]);
  }

  /** Returns the share of the repeats among the distinct rows that {@code column} leaves. */
  private double measureEqualShare(int column) {
    return (double) refineGroups(distinctRows, column).countRepeats()
        / Math.max(1, distinctRows.countRepeats());
  }

  private double getThreshold() {
    return Evidence.computeThreshold(judge.columnCount, 1);
  }

  private int[] listOtherColumns(IntPredicate filter) {
    return IntStream.range(0, judge.columnCount)
        .filter(column -> !key.contains(column) && filter.test(column))
        .toArray();
  }

  /** Splits {@code rows} by {@code columns}, in which NULL equals NULL. */
  private RowGroups refineGroups(RowGroups rows, int... columns) {
    RowGroups refined = rows;
    for (int column : columns) {
      // A column with a NULL has fewer values than rows, so the last id is unused.
      refined =
          refined.refineGroups(
              Arrays.stream(fetched.getIds(column))
                  .map(id -> id == GroupSample.NULL_ID ? fetched.rowCount() : id)
                  .toArray());
    }
    return refined;
  }

  /** Returns one id for the rows with a NULL in {@code column}, and another for the others. */
  private int[] markNulls(int column) {
    return Arrays.stream(fetched.getIds(column))
        .map(id -> id == GroupSample.NULL_ID ? fetched.rowCount() : 1)
        .toArray();
  }
}
