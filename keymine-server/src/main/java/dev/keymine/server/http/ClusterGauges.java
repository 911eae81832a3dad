package dev.keymine.server.http;

import dev.keymine.api.JobState;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Version;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.service.ClusterMetrics;
import dev.keymine.server.service.ClusterMetrics.JobTiming;
import dev.keymine.server.state.ClusterClock;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The Prometheus gauges that are derived from the cluster's state at each scrape. */
final class ClusterGauges {
  private static final Duration QUANTILE_WINDOW = Duration.ofHours(1);
  private static final List<Double> QUANTILES = List.of(0.5, 0.95, 1.0);

  private final Gauges gauges = new Gauges();

  private ClusterGauges() {}

  /** Omits the series that have an owner if {@code caller} is null. */
  static MetricSnapshots collectGauges(ClusterMetrics metrics, @Nullable User caller) {
    ClusterGauges collector = new ClusterGauges();
    collector.addCounts(metrics);
    collector.addJobTimes(metrics.jobTimings(), System.currentTimeMillis(), caller);
    collector.addNodeReports(metrics.reportsByWorkerId());
    if (caller != null) {
      RuleGauges.collectGauges(metrics.checkedTables(), caller)
          .forEach(collector.gauges::addMetric);
    }
    return collector.gauges.build();
  }

  private void addCounts(ClusterMetrics metrics) {
    Map<String, Integer> jobCounts = new HashMap<>();
    metrics
        .jobCountByState()
        .forEach((state, count) -> jobCounts.put(JsonObject.formatEnum(state), count));
    gauges.addGauge("jobs", "Jobs by state", "state", jobCounts, count -> count);
    gauges.addGauge("leader", "1 on the leader", metrics.leader() ? 1 : 0);
    gauges.addGauge("registered_workers", "Registered workers", metrics.registeredWorkerCount());
    gauges.addGauge("live_workers", "Workers that the leader hears", metrics.liveWorkerCount());
    gauges.addGauge("snapshots", "Stored snapshots", metrics.snapshotCount());
    gauges.addGauge(
        "driver_restarts", "Replaced drivers of stored jobs", metrics.driverRestartCount());
    gauges.addGauge("result_bytes", "Size of the stored results", metrics.resultBytes());
    gauges.addGauge("shuffled_bytes", "Bytes shuffled by stored jobs", metrics.shuffledBytes());
  }

  private void addJobTimes(List<JobTiming> jobs, long nowMillis, @Nullable User caller) {
    // A job that a stored result answered has never started.
    List<JobTiming> recentJobs =
        jobs.stream()
            .filter(job ->
                job.startTimeMillis() > 0
                    && job.finishTimeMillis() > nowMillis - QUANTILE_WINDOW.toMillis())
            .toList();
    addQuantiles(
        "job_duration_seconds", "From submit to finish", recentJobs, JobTiming::finishTimeMillis);
    addQuantiles(
        "job_queue_wait_seconds", "From submit to start", recentJobs, JobTiming::startTimeMillis);
    long oldestSubmitMillis =
        jobs.stream()
            .filter(job -> job.state() == JobState.QUEUED)
            .mapToLong(JobTiming::submitTimeMillis)
            .min()
            .orElse(nowMillis);
    gauges.addGauge(
        "oldest_queued_job_seconds",
        "Age of the oldest queued job",
        (nowMillis - oldestSubmitMillis) / 1000);
    Map<String, JobTiming> lastSuccesses =
        jobs.stream()
            .filter(JobTiming::succeeded)
            .collect(
                Collectors.toMap(
                    JobTiming::owner,
                    job -> job,
                    (earlier, later) -> selectLastFinished(earlier, later, nowMillis)));
    lastSuccesses
        .keySet()
        .removeIf(owner -> caller == null || !Permissions.allowsMetrics(caller, owner));
    gauges.addGauge(
        "last_success_timestamp_seconds",
        "When the user's last complete job finished",
        "owner",
        lastSuccesses,
        job -> job.finishTimeMillis() / 1e3);
    gauges.addGauge(
        "last_success_duration_seconds",
        "From submit to finish of the user's last complete job",
        "owner",
        lastSuccesses,
        job -> (job.finishTimeMillis() - job.submitTimeMillis()) / 1e3);
  }

  /** {@code earlier} was submitted first. Its times count only if no fast clock shows in them. */
  private static JobTiming selectLastFinished(JobTiming earlier, JobTiming later, long nowMillis) {
    return earlier.finishTimeMillis() > later.finishTimeMillis()
            && earlier.finishTimeMillis() < nowMillis + ClusterClock.TOLERANCE_MILLIS
            && earlier.submitTimeMillis() < later.submitTimeMillis() + ClusterClock.TOLERANCE_MILLIS
        ? earlier
        : later;
  }

  private void addNodeReports(Map<String, WorkerReport> reports) {
    gauges.addGauge(
        "worker_disk_free_bytes",
        "Free space of the state directory",
        "worker",
        reports,
        report -> (double) report.diskFreeBytes());
    gauges.addGauge(
        "worker_disk_size_bytes",
        "Size of the state directory's disk",
        "worker",
        reports,
        report -> (double) report.diskTotalBytes());
    Map<String, Long> workerCounts =
        reports.values().stream()
            .map(WorkerReport::version)
            .collect(
                Collectors.groupingBy(
                    version ->
                        Version.haveSameSources(version, Version.CURRENT)
                            ? Version.CURRENT
                            : version,
                    Collectors.counting()));
    gauges.addGauge(
        "workers_by_version",
        "Workers that reported the version",
        "version",
        workerCounts,
        Long::doubleValue);
    gauges.addGauge(
        "version",
        "The version of this coordinator",
        "version",
        Map.of(Version.CURRENT, 1),
        one -> one);
  }

  /** Adds nearest-rank quantiles of the time from submit to {@code endTimeMillis}. */
  private void addQuantiles(
      String name, String help, List<JobTiming> jobs, ToLongFunction<JobTiming> endTimeMillis) {
    long[] millis =
        jobs.stream()
            .mapToLong(job -> endTimeMillis.applyAsLong(job) - job.submitTimeMillis())
            .sorted()
            .toArray();
    Map<String, Long> millisByQuantile = new HashMap<>();
    if (millis.length > 0) {
      QUANTILES.forEach(quantile ->
          millisByQuantile.put(
              quantile.toString(), millis[(int) Math.ceil(quantile * millis.length) - 1]));
    }
    gauges.addGauge(
        name,
        help + ", over the jobs that finished in the last hour",
        "quantile",
        millisByQuantile,
        value -> value / 1e3);
  }
}
