package dev.keymine.report.diff;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.format.Phrases;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.ResultPage;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two results, with columns matched by name.
 *
 * @param removedColumns columns of the first table only
 * @param addedColumns columns of the second table only
 * @param rules null unless the first job has counted its real rules
 * @param unchangedCount items that are minimal in both
 * @param accidentalChangeCount the accidental items that the next four categories omit
 * @param lost items of the first result that the second proves not to hold
 * @param gained items of the second result that the first proves not to have held
 * @param noLongerMinimal items of the first result that still hold, through a smaller LHS
 * @param newlyMinimal items of the second result that already held, through a smaller LHS
 * @param undecidedBefore items of the first result that the second cannot decide: it is partial, or
 *     differs in its columns, {@code --keys-only} or {@code --nulls}
 * @param undecidedAfter items of the second result that the first cannot decide
 * @param inconclusiveReason why the absence of a change proves nothing, or null
 * @param missingRulesReason why the first result may lack real rules, or null
 * @param levelLimit the highest level that was compared, or null if all were
 */
public record ResultDiff(
    List<String> removedColumns,
    List<String> addedColumns,
    @Nullable RuleDiff rules,
    long unchangedCount,
    long accidentalChangeCount,
    Change lost,
    Change gained,
    Change noLongerMinimal,
    Change newlyMinimal,
    Change undecidedBefore,
    Change undecidedAfter,
    @Nullable String inconclusiveReason,
    @Nullable String missingRulesReason,
    @Nullable Integer levelLimit) {

  /** A comparison that cannot cover all levels covers those that take seconds. */
  private static final long MAX_LIMITED_ITEM_COUNT = 1 << 21;

  /**
   * The items of one category.
   *
   * @param items those with the smallest LHS, up to the limit
   */
  public record Change(long keyCount, long dependencyCount, List<ResultItem> items) {
    long countItems() {
      return ItemCounter.addSaturated(keyCount, dependencyCount);
    }

    boolean hasItems() {
      return keyCount > 0 || dependencyCount > 0;
    }
  }

  /**
   * Compares the items, and lists up to {@code limit} of each category. Results that do not fit
   * half of the heap are compared up to a level.
   */
  public static ResultDiff compare(
      ResultReader before, ResultReader after, int limit, boolean includesAccidental) {
    return compare(before, after, limit, includesAccidental, Runtime.getRuntime().maxMemory() / 2);
  }

  static ResultDiff compare(
      ResultReader before,
      ResultReader after,
      int limit,
      boolean includesAccidental,
      long budgetBytes) {
    ResultPage.checkRange(0, limit);
    int maxLevel = Math.min(chooseLevel(before, budgetBytes), chooseLevel(after, budgetBytes));
    DiffTally backward =
        new DiffScanner(
                after,
                before,
                new ResultOracle(before, maxLevel),
                maxLevel,
                limit,
                includesAccidental)
            .classifyItems();
    ResultOracle oracle = new ResultOracle(after, maxLevel);
    DiffTally forward =
        new DiffScanner(before, after, oracle, maxLevel, limit, includesAccidental).classifyItems();
    RuleDiff rules = RuleDiff.compare(before, after, oracle);
    List<String> beforeNames = before.getColumnNames();
    Change lost = forward.describeChange(Verdict.VIOLATED, beforeNames);
    boolean hasLoss = lost.hasItems() || (rules != null && rules.hasWorsenedRules());
    TableRules beforeRules = new TableRules(before);
    List<String> afterNames = after.getColumnNames();
    return new ResultDiff(
        beforeNames.stream().filter(name -> !afterNames.contains(name)).toList(),
        afterNames.stream().filter(name -> !beforeNames.contains(name)).toList(),
        rules,
        forward.describeChange(Verdict.MINIMAL, beforeNames).countItems(),
        ItemCounter.addSaturated(
            forward.describeChange(Verdict.ACCIDENTAL_CHANGE, beforeNames).countItems(),
            backward.describeChange(Verdict.ACCIDENTAL_CHANGE, afterNames).countItems()),
        lost,
        backward.describeChange(Verdict.VIOLATED, afterNames),
        forward.describeChange(Verdict.IMPLIED, beforeNames),
        backward.describeChange(Verdict.IMPLIED, afterNames),
        forward.describeChange(Verdict.UNDECIDED, beforeNames),
        backward.describeChange(Verdict.UNDECIDED, afterNames),
        findInconclusiveReason(after, "later")
            .or(() -> findInconclusiveReason(before, "earlier"))
            .or(() ->
                Optional.ofNullable(rules)
                    .flatMap(RuleDiff::findInconclusiveReason)
                    .or(() -> findUnjudgedKeyLoss(before, beforeRules, after))
                    .or(() -> findUncomparedDuplicates(before, beforeRules, after))
                    .filter(_ -> !hasLoss))
            .orElse(null),
        beforeRules.findOmission(),
        Stream.of(before, after)
            .filter(result -> !result.isComplete() || maxLevel < Integer.MAX_VALUE)
            .map(result -> Math.min(maxLevel, result.getCheckedLevel()))
            .min(Integer::compare)
            .orElse(null));
  }

  private static int chooseLevel(ResultReader result, long budgetBytes) {
    long bytesPerItem = ResultOracle.getBytesPerItem(result);
    long neededBytes = result.getBlocks().getItemCount() * bytesPerItem;
    if (neededBytes <= budgetBytes) {
      return Integer.MAX_VALUE;
    }
    int level =
        result.findLevelWithin(Math.min(budgetBytes / bytesPerItem, MAX_LIMITED_ITEM_COUNT));
    if (level < 1) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Comparing this result needs %d MiB, and half of the heap is %d MiB; raise -Xmx, or compare jobs that ran with --max-lhs"
              .formatted(neededBytes >> 20, budgetBytes >> 20));
    }
    return level;
  }

  private static Optional<String> findInconclusiveReason(ResultReader result, String adjective) {
    if (result.getCheckedLevel() < 0) {
      return Optional.of("the %s result has no checked level".formatted(adjective));
    }
    long rowCount = result.getHeader().rowCount();
    return rowCount < 2
        ? Optional.of(
            "the %s table has %s, so every key and dependency holds on it"
                .formatted(adjective, Phrases.formatCount(rowCount, "row", "rows")))
        : Optional.empty();
  }

  /**
   * If a job has found no real key and has not searched for all, its smallest exact keys may be
   * real. Accidental keys come and go, but rarely all of one size.
   */
  private static Optional<String> findUnjudgedKeyLoss(
      ResultReader before, TableRules beforeRules, ResultReader after) {
    if (beforeRules.findKeyOmission() == null || !beforeRules.listKeys().isEmpty()) {
      return Optional.empty();
    }
    return new KeyRanker(before, beforeRules)
        .findTopKeys(1).stream()
            .map(Summary.Key::columns)
            .filter(
                key -> key.size() <= after.getCheckedLevel() && !hasKeyWithin(after, key.size()))
            .findFirst()
            .map(key ->
                "the later table has no key as small as (%s), and the earlier job has not judged whether that is real"
                    .formatted(Names.formatNames(key)));
  }

  /**
   * A broken key is no item, so only the rules compare it. If the earlier job may have missed one,
   * the later table passes with equal figures. Otherwise it needs a key and no unknown broken one,
   * and the earlier job must have searched all keys that are rules beside another key.
   */
  private static Optional<String> findUncomparedDuplicates(
      ResultReader before, TableRules beforeRules, ResultReader after) {
    RealRules searched = before.getHeader().rules();
    if ((searched != null && !searched.truncated()) || haveEqualFigures(before, after)) {
      return Optional.empty();
    }
    List<Summary.Rule> keys = new TableRules(after).listKeys();
    if (keys.isEmpty() && !hasKeyWithin(after, after.getCheckedLevel())) {
      return Optional.of(
          "the later table has no known key, and the earlier job may have missed a broken one, so their duplicates were not compared; run 'keymine check' with the table's key");
    }
    List<List<String>> knownKeys = beforeRules.listKeys().stream().map(Summary.Rule::lhs).toList();
    return keys.stream()
        .filter(key ->
            key.violationCount() > 0
                && before.getColumnNames().containsAll(key.lhs())
                && knownKeys.stream().noneMatch(key.lhs()::containsAll))
        .findFirst()
        .map(key ->
            "the key (%s) is broken by %s, and the earlier job has not counted it"
                .formatted(
                    Names.formatNames(key.lhs()),
                    Phrases.formatCount(key.violationCount(), "row", "rows")))
        .or(() ->
            searched == null || searched.keysTruncated()
                ? Optional.of(
                    "the earlier job has not searched all keys of up to 3 columns, so the duplicates of a broken one were not compared; profile fewer columns, or run 'keymine check' with the table's keys")
                : Optional.empty());
  }

  /** Compares the counts of rows and NULLs, and the lengths of the values. */
  private static boolean haveEqualFigures(ResultReader before, ResultReader after) {
    Function<ResultReader, Set<List<Object>>> listFigures =
        result ->
            result.getHeader().columns().stream()
                .map(column ->
                    List.<Object>of(column.name(), column.nullCount(), column.averageValueBytes()))
                .collect(Collectors.toSet());
    return before.getHeader().rowCount() == after.getHeader().rowCount()
        && listFigures.apply(before).equals(listFigures.apply(after));
  }

  private static boolean hasKeyWithin(ResultReader result, int maxSize) {
    return result
        .selectItems(ItemFilter.limitLevel(ItemKind.KEY, maxSize))
        .mapBlocks(block -> IntStream.range(0, block.size()).anyMatch(i -> Blocks.isKey(block, i)))
        .contains(true);
  }

  public boolean hasLostItems() {
    return lost.hasItems() || (rules != null && rules.hasWorsenedRules());
  }

  /** Returns whether the tables provably differ in their columns, keys or dependencies. */
  public boolean hasChanges() {
    return !removedColumns.isEmpty()
        || !addedColumns.isEmpty()
        || hasLostItems()
        || Stream.of(lost, gained, noLongerMinimal, newlyMinimal).anyMatch(Change::hasItems);
  }

  /** Returns the lines that {@code job diff} prints. */
  public String formatText() {
    StringBuilder text = new StringBuilder(formatVerdict());
    text.append(Phrases.formatCount(unchangedCount, "item is", "items are"))
        .append(" minimal in both results.\n");
    if (!removedColumns.isEmpty()) {
      text.append("Removed columns: ").append(Names.formatNames(removedColumns)).append('\n');
    }
    if (!addedColumns.isEmpty()) {
      text.append("Added columns: ").append(Names.formatNames(addedColumns)).append('\n');
    }
    text.append(rules == null ? "" : rules.formatText());
    appendChange(text, "Lost (held before, violated now)", lost);
    appendChange(text, "Gained (violated before, hold now)", gained);
    appendChange(text, "No longer minimal (still hold)", noLongerMinimal);
    appendChange(text, "Newly minimal (also held before)", newlyMinimal);
    appendChange(text, "Undecided (held before, not checked now)", undecidedBefore);
    appendChange(text, "Undecided (hold now, not checked before)", undecidedAfter);
    if (accidentalChangeCount > 0) {
      text.append('\n')
          .append(Phrases.formatCount(accidentalChangeCount, "change is", "changes are"))
          .append(" probably explained by chance or by a changed key; --all includes them.\n");
    }
    if (missingRulesReason != null && !hasChanges()) {
      text.append("\nThe earlier result may lack real rules, which were then not compared: ")
          .append(missingRulesReason)
          .append(".\n");
    }
    return text.toString();
  }

  private String formatVerdict() {
    if (inconclusiveReason != null) {
      return "Inconclusive: " + inconclusiveReason + ". ";
    }
    if (hasChanges()) {
      return levelLimit == null ? "" : "Levels above %d were not compared. ".formatted(levelLimit);
    }
    if (undecidedBefore.hasItems() || undecidedAfter.hasItems()) {
      return "Inconclusive: some items were checked by only one result. ";
    }
    String finding = accidentalChangeCount > 0 ? "No real item has changed" : "No change was found";
    return levelLimit == null
        ? finding + ". "
        : "%s up to level %d; higher levels were not compared. ".formatted(finding, levelLimit);
  }

  private static void appendChange(StringBuilder text, String title, Change change) {
    if (!change.hasItems()) {
      return;
    }
    text.append('\n')
        .append(title)
        .append(": ")
        .append(Phrases.formatCount(change.keyCount(), "key", "keys"))
        .append(", ")
        .append(Phrases.formatCount(change.dependencyCount(), "dependency", "dependencies"))
        .append('\n');
    change.items().forEach(item -> text.append("  ").append(item.formatText()).append('\n'));
    long omittedCount = change.countItems() - change.items().size();
    if (omittedCount > 0) {
      text.append("  (+").append(Phrases.formatCount(omittedCount)).append(" more)\n");
    }
  }
}
