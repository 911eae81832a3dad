package dev.keymine.client.json;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobColumnTypes;
import dev.keymine.api.JobType;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The JSON form of a {@link RuleReport.Check}, with the verdict of each rule. */
final class CheckReportJson {
  private CheckReportJson() {}

  static JsonObject encodeReport(RuleReport.Check report) {
    Contract contract = report.contract();
    List<JsonObject> checks = new ArrayList<>();
    if (contract.minRowCount() > 0) {
      checks.add(
          createCheck(
              "min_rows",
              contract.minRowSettings(),
              Math.max(0, contract.minRowCount() - report.rowCount()),
              0));
    }
    if (contract.rowCountChange() != null) {
      checks.add(encodeChange(contract.rowCountChange(), report.rowCount()));
    }
    report
        .notNull()
        .forEach(
            check -> checks.add(encodeRule(check, report.columnTypes(), /* forbidsNulls= */ true)));
    report
        .rules()
        .forEach(check ->
            checks.add(encodeRule(check, report.columnTypes(), /* forbidsNulls= */ false)));
    return new JsonObject()
        .set("kind", JobType.CHECK)
        .set(
            "passed",
            checks.stream()
                .noneMatch(check ->
                    check.getEnum("verdict", RuleVerdict.Status.FAILED)
                        == RuleVerdict.Status.FAILED))
        .set("snapshot", report.snapshotName())
        .set("row_count", report.rowCount())
        .set("min_rows", contract.minRowCount())
        .set("checks", checks);
  }

  private static JsonObject encodeChange(RowCountChange change, long rowCount) {
    long previousCount = Objects.requireNonNull(change.previousRowCount());
    ErrorLimit limit = change.findLimit(previousCount, rowCount);
    return createCheck(
            RuleVerdict.ROW_COUNT_CHANGE_KIND,
            change.settings(),
            limit == null ? 0 : Math.abs(rowCount - previousCount),
            limit == null ? 0 : limit.resolveRowCount(previousCount))
        .set("previous_snapshot", change.previousSnapshot())
        .set("previous_row_count", change.previousRowCount());
  }

  private static JsonObject encodeRule(
      RuleReport.RuleCheck check, Map<String, String> columnTypes, boolean forbidsNulls) {
    Rule rule = check.rule();
    Explanation found = check.explanation();
    // The groups of a dependency can have millions of right rows.
    ListingOptions listing =
        new ListingOptions(
            /* refusesNullKeys= */ false,
            forbidsNulls,
            /* minorityOnly= */ rule.rhs() != null,
            0,
            null);
    String kind = rule.references() != null ? "foreign_key" : RuleReportJson.getKind(rule.rhs());
    JsonObject encoded =
        createCheck(
            forbidsNulls ? "not_null" : kind,
            rule.settings(),
            found.removalRowCount(),
            check.maxViolationCount());
    return JoinJson.addReference(encoded, rule)
        .set("lhs", rule.lhs())
        .set("rhs", rule.rhs())
        .set("selected_row_count", found.rowCount())
        .set("violating_group_count", forbidsNulls ? null : found.violatingGroupCount())
        .set("witness", found.witness().stream().map(ExplanationJson::encodeRow).toList())
        .set(
            "listing",
            found.holds()
                ? null
                : RuleTaskJson.addListing(
                    ColumnTypeJson.addTypes(
                        new JsonObject(), JobColumnTypes.selectForListing(columnTypes, rule)),
                    rule,
                    listing));
  }

  private static JsonObject createCheck(
      String kind, RuleSettings settings, long violationCount, long limit) {
    RuleVerdict.Status brokenStatus =
        settings.severity() == RuleSettings.Severity.WARN
            ? RuleVerdict.Status.WARNED
            : RuleVerdict.Status.FAILED;
    return new JsonObject()
        .set("kind", kind)
        .set("name", settings.name())
        .set("lhs", List.of())
        .set("rhs", null)
        .set("nulls", settings.nulls())
        .set("where", settings.where())
        .set("severity", settings.severity())
        .set("passed", violationCount <= limit)
        .set("verdict", violationCount <= limit ? RuleVerdict.Status.PASSED : brokenStatus)
        .set("violation_count", violationCount)
        .set("max_violations", limit)
        .set("violating_group_count", null)
        .set("witness", List.of())
        .set("listing", null);
  }
}
