package dev.keymine.report.diff;

import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.format.Phrases;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the real rules of two results. A rule is compared only if both jobs have
 * searched for it, so one on an added or a removed column is not.
 *
 * @param lost rules of the first result that those of the second do not imply
 * @param gained the reverse
 * @param brokenMoreOften rules of both that held before, or whose share of violations has grown by
 *     more than a generated contract tolerates
 */
public record RuleDiff(
    List<Summary.Rule> lost, List<Summary.Rule> gained, List<Worsened> brokenMoreOften) {

  /** A rule of the second result, and its violations in the first. */
  public record Worsened(Summary.Rule rule, long previousViolationCount) {}

  /** Returns null unless both jobs have counted their rules, in the same mode for NULL. */
  static @Nullable RuleDiff compare(ResultReader before, ResultReader after) {
    if (before.getHeader().rules() == null
        || after.getHeader().rules() == null
        || before.getHeader().nullsDistinct() != after.getHeader().nullsDistinct()) {
      return null;
    }
    Map<List<?>, Long> previousCounts = new HashMap<>();
    new TableRules(before)
        .listRules()
        .forEach(rule -> previousCounts.put(identifyRule(rule), rule.violationCount()));
    double growth = (double) after.getHeader().rowCount() / before.getHeader().rowCount();
    List<Worsened> worsened = new ArrayList<>();
    for (Summary.Rule rule : new TableRules(after).listRules()) {
      Long previousCount = previousCounts.get(identifyRule(rule));
      if (previousCount != null
          && rule.violationCount() > growth * TableRules.computeTolerance(previousCount)) {
        worsened.add(new Worsened(rule, previousCount));
      }
    }
    return new RuleDiff(listMissingRules(before, after), listMissingRules(after, before), worsened);
  }

  /**
   * Returns whether a rule has become worse in a way that the exact items cannot show. One that
   * only lacks the evidence now, and still holds, has not.
   */
  boolean hasWorsenedRules() {
    return !brokenMoreOften.isEmpty()
        || lost.stream().anyMatch(rule -> rule.violationCount() > 0 || rule.skipsNulls());
  }

  /** Returns sections that each start with an empty line. */
  String formatText() {
    return formatSection(
            "Real rules that are broken more often",
            brokenMoreOften.stream()
                .map(each ->
                    "%s, before by %s"
                        .formatted(
                            formatRule(each.rule),
                            Phrases.formatCount(each.previousViolationCount)))
                .toList())
        + formatSection(
            "Rules that are no longer real", lost.stream().map(Summary.Rule::formatText).toList())
        + formatSection("New real rules", gained.stream().map(RuleDiff::formatRule).toList());
  }

  private static String formatSection(String title, List<String> lines) {
    if (lines.isEmpty()) {
      return "";
    }
    return "\n%s: %d\n".formatted(title, lines.size())
        + lines.stream().map(line -> "  " + line + "\n").collect(Collectors.joining());
  }

  private static String formatRule(Summary.Rule rule) {
    return rule.formatText()
        + (rule.violationCount() == 0
            ? ""
            : ": broken by " + Phrases.formatCount(rule.violationCount(), "row", "rows"));
  }

  /** The columns of the two tables may be in different orders. */
  private static List<?> identifyRule(Summary.Rule rule) {
    return List.of(Set.copyOf(rule.lhs()), Optional.ofNullable(rule.rhs()));
  }

  private static List<Summary.Rule> listMissingRules(ResultReader source, ResultReader other) {
    ProfileResult header = other.getHeader();
    RealRules searched = Objects.requireNonNull(header.rules());
    Set<String> profiledNames =
        Set.copyOf(Names.getNames(other.getColumnNames(), header.selectedColumns()));
    TableRules otherRules = new TableRules(other);
    return new TableRules(source)
        .listRules().stream()
            .filter(rule ->
                !searched.truncated()
                    && Math.min(rule.lhs().size(), RealRules.MAX_LEVEL) <= searched.searchedLevel()
                    && profiledNames.containsAll(rule.lhs())
                    && (rule.rhs() == null
                        || (!header.keysOnly() && profiledNames.contains(rule.rhs()))))
            .filter(rule ->
                !otherRules.implies(
                    other.findColumns(rule.lhs()),
                    rule.rhs() == null ? RealRule.KEY : other.getColumnNames().indexOf(rule.rhs())))
            .toList();
  }
}
