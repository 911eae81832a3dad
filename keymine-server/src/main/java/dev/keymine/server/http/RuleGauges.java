package dev.keymine.server.http;

import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.service.ClusterMetrics;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;

/** The Prometheus gauges of each rule of the latest checks. */
final class RuleGauges {
  /** Once a user has this many rules, older checks are left out, which bounds a scrape. */
  private static final int MAX_RULE_COUNT_PER_USER = 10_000;

  private RuleGauges() {}

  static List<GaugeSnapshot> collectGauges(List<ClusterMetrics.CheckedTable> tables, User caller) {
    GaugeSnapshot.Builder times =
        Gauges.startGauge("check_timestamp_seconds", "When the table's latest check finished");
    GaugeSnapshot.Builder passes =
        Gauges.startGauge("rule_passed", "1 if the rule was within its limit in the latest check");
    GaugeSnapshot.Builder counts =
        Gauges.startGauge("rule_violations", "The rule's violation count in the latest check");
    Map<String, Integer> ruleCountsByOwner = new HashMap<>();
    for (ClusterMetrics.CheckedTable table : tables) {
      if (!isVisible(table, caller)
          || ruleCountsByOwner.getOrDefault(table.owner(), 0) >= MAX_RULE_COUNT_PER_USER) {
        continue;
      }
      ruleCountsByOwner.merge(table.owner(), table.verdicts().size(), Integer::sum);
      Labels tableLabels = Labels.of("owner", table.owner(), "table", table.tableName());
      times.dataPoint(createPoint(tableLabels, table.finishTimeMillis() / 1e3));
      labelVerdicts(tableLabels, table.verdicts())
          .forEach((labels, verdict) -> {
            passes.dataPoint(
                createPoint(labels, verdict.status() == RuleVerdict.Status.PASSED ? 1 : 0));
            counts.dataPoint(createPoint(labels, (double) verdict.violationCount()));
          });
    }
    return List.of(times.build(), passes.build(), counts.build());
  }

  /** A former reader loses the counts of their own checks, as they lose the reports. */
  private static boolean isVisible(ClusterMetrics.CheckedTable table, User caller) {
    return Permissions.allowsMetrics(caller, table.owner())
        && (caller.monitor()
            || table.accesses().stream()
                .allMatch(access -> Permissions.allowsRead(caller, access)));
  }

  /**
   * Omits skipped rules. Of rules that differ only in their limit or their NULL mode, the worst
   * counts.
   */
  private static Map<Labels, RuleVerdict> labelVerdicts(
      Labels tableLabels, List<RuleVerdict> verdicts) {
    Map<Labels, RuleVerdict> verdictsByLabels = new HashMap<>();
    for (RuleVerdict verdict : verdicts) {
      if (verdict.status() != RuleVerdict.Status.SKIPPED) {
        Labels labels =
            Labels.of(
                "name",
                Objects.requireNonNullElse(verdict.name(), ""),
                "rule",
                verdict.rule(),
                "severity",
                JsonObject.formatEnum(verdict.severity()));
        verdictsByLabels.merge(
            tableLabels.merge(labels),
            verdict,
            BinaryOperator.maxBy(Comparator.comparing(RuleVerdict::status)));
      }
    }
    return verdictsByLabels;
  }

  private static GaugeDataPointSnapshot createPoint(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }
}
