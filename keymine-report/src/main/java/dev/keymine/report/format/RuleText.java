package dev.keymine.report.format;

import dev.keymine.lattice.RepeatedRows;
import dev.keymine.report.model.Names;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Lays out the real rules for a terminal. */
public final class RuleText {
  private static final int DEFAULT_RULE_LINE_COUNT = 12;
  private static final String SKIPPED_NULLS = " [unless NULL]";

  private final List<Summary.Rule> rules;
  private final StringBuilder text = new StringBuilder();
  private final ListLayout lists;

  private RuleText(List<Summary.Rule> rules, boolean fitsScreen) {
    this.rules = rules;
    lists = new ListLayout(text, fitsScreen);
  }

  /** Returns sections that each start with an empty line. {@code fitsScreen} cuts long lists. */
  public static String formatRules(TableRules rules, boolean fitsScreen) {
    RuleText layout = new RuleText(rules.listRules(), fitsScreen);
    layout.appendWarning(rules.omitsColumns());
    layout.appendRules();
    layout.appendOmission(rules);
    return layout.text.toString();
  }

  /** Only a key whose rows are all duplicates is named as one to remove rows by. */
  private void appendWarning(boolean omitsColumns) {
    Optional<Summary.Rule> duplicated = findWorstKey(RepeatedRows.DUPLICATES);
    if (duplicated.isPresent()) {
      text.append(
          "\nWARNING: %s of the key (%s)%s. To list them: keymine violations\n"
              .formatted(
                  Phrases.formatCount(
                      duplicated.get().violationCount(),
                      "row is a duplicate",
                      "rows are duplicates"),
                  Names.formatNames(duplicated.get().lhs()),
                  omitsColumns ? ", in the profiled columns" : ""));
      return;
    }
    findWorstKey(RepeatedRows.MIXED)
        .or(() -> findWorstKey(RepeatedRows.UNKNOWN))
        .ifPresent(key ->
            text.append(
                "\nWARNING: %s a value of the key (%s). %s\n"
                    .formatted(
                        Phrases.formatCount(key.violationCount(), "row repeats", "rows repeat"),
                        Names.formatNames(key.lhs()),
                        key.repeatedRows() == RepeatedRows.MIXED
                            ? "Some are copies, and others are different rows."
                            : "Such rows may differ in their content.")));
  }

  private Optional<Summary.Rule> findWorstKey(RepeatedRows repeatedRows) {
    return rules.stream()
        .filter(rule -> rule.repeatedRows() == repeatedRows)
        .max(Comparator.comparingLong(Summary.Rule::violationCount));
  }

  private void appendRules() {
    List<Summary.Rule> keys = rules.stream().filter(rule -> rule.rhs() == null).toList();
    text.append(keys.isEmpty() ? "" : "\nReal keys\n");
    lists.appendItems(keys, DEFAULT_RULE_LINE_COUNT, this::appendKeyRule);
    appendDependencyRules(false, "Real dependencies that hold");
    appendDependencyRules(true, "Real dependencies that are BROKEN (by how many rows)");
  }

  private void appendOmission(TableRules table) {
    String omission = table.findOmission();
    if (rules.isEmpty()) {
      text.append('\n');
    }
    if (rules.isEmpty() && table.hasSearched()) {
      text.append(table.getHeader().keysOnly() ? "No real key was found" : "No real rule was found")
          .append(table.getHeader().hasOnlyRules() ? " within --max-error" : "")
          .append(
              omission != null || table.getHeader().hasOnlyRules()
                  ? ".\n"
                  : ": chance explains what holds on these rows.\n");
    }
    if (omission != null) {
      text.append("Real rules may be missing, because " + omission + ".\n");
    }
  }

  private void appendKeyRule(Summary.Rule key) {
    text.append("  " + Names.formatNames(key.lhs()) + (key.skipsNulls() ? SKIPPED_NULLS : ""));
    if (key.violationCount() > 0) {
      text.append("  BROKEN by " + Phrases.formatCount(key.violationCount(), "row", "rows"))
          .append(Phrases.describeRepeatedRows(key.repeatedRows()));
    }
    text.append('\n');
  }

  private void appendDependencyRules(boolean broken, String heading) {
    List<TableRules.Group> groups =
        TableRules.groupDependencies(
            rules.stream()
                .filter(rule -> !rule.lhs().isEmpty() && (rule.violationCount() > 0) == broken)
                .toList());
    text.append(groups.isEmpty() ? "" : "\n" + heading + "\n");
    lists.appendItems(
        groups,
        DEFAULT_RULE_LINE_COUNT,
        group -> {
          boolean skipsNulls = group.rules().stream().anyMatch(Summary.Rule::skipsNulls);
          lists.appendTexts(
              "  " + Names.formatNames(group.lhs()) + (skipsNulls ? SKIPPED_NULLS : "") + " -> ",
              group.rules().stream()
                  .map(rule ->
                      Names.formatName(Objects.requireNonNull(rule.rhs()))
                          + (broken ? " (" + Phrases.formatCount(rule.violationCount()) + ")" : ""))
                  .toList(),
              ", ",
              0);
        });
  }
}
