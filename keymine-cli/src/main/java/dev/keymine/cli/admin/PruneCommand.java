package dev.keymine.cli.admin;

import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine prune}. */
@Command(
    name = "prune",
    description = {
      "Delete old finished jobs with their results, and old snapshots that no remaining job used.",
      "An admin prunes those of every user; anyone else their own."
    },
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  keymine prune --older-than 30d --keep-last 7 --dry-run")
public final class PruneCommand extends ClientCommand {
  private static final int PAGE_SIZE = 1_000;

  @Option(
      names = "--older-than",
      required = true,
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Only jobs that finished, and snapshots that were created, longer ago.")
  Duration minimumAge = Duration.ZERO;

  @Option(
      names = "--keep-last",
      paramLabel = "N",
      description =
          "Keep each owner's N newest snapshots, and N newest results of each kind of job. Default: 0.")
  int keptCount;

  @Option(
      names = "--owner",
      paramLabel = "USER",
      description = "Only this user's jobs and snapshots.")
  @Nullable String owner;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description =
          "Only snapshots whose name starts with TEXT, and their jobs. --keep-last counts among these.")
  String namePrefix = "";

  @Option(names = "--dry-run", description = "Print what would be deleted, and delete nothing.")
  boolean dryRun;

  @Override
  protected int execute(ApiClient client) throws IOException {
    OptionChecks.require(keptCount >= 0, "--keep-last must not be negative: " + keptCount);
    JsonObject caller = client.send(ApiRequest.create("GET", "user"));
    if (!caller.getBoolean("admin")) {
      OptionChecks.require(
          owner == null || owner.equals(caller.getString("name")),
          "Only an admin may prune for another --owner");
      owner = caller.getString("name");
    }
    Instant cutoff = fetchCutoff(client);
    List<JsonObject> snapshots =
        new ArrayList<>(client.send(ApiRequest.create("GET", "snapshots")).getObjects("snapshots"));
    snapshots.sort(
        Comparator.comparing(
                (JsonObject snapshot) -> Instant.parse(snapshot.getString("created_at")))
            .reversed());

    Set<String> usedSnapshotIds = new HashSet<>();
    Map<String, Long> deletedJobCounts = new HashMap<>();
    Map<String, Integer> countsByOwner = new HashMap<>();
    int jobCount = 0;
    for (JsonObject job : listJobs(client)) {
      // A restored job without its result keeps backups from replacing the last copy of that.
      boolean isCandidate =
          isSelected(job, "snapshot")
              && job.hasValue("finished_at")
              && !"result_lost".equals(job.findString("reason"));
      // Failed jobs and lost results do not count, so that they cannot displace the last results.
      String group = job.getString("owner") + "/" + job.getString("kind");
      boolean isKept =
          isCandidate && hasUsableResult(job) && countsByOwner.getOrDefault(group, 0) < keptCount;
      if (isKept && isResultIntact(client, job)) {
        countsByOwner.merge(group, 1, Integer::sum);
      }
      if (isCandidate && !isKept && Instant.parse(job.getString("finished_at")).isBefore(cutoff)) {
        if (dryRun || tryDeleteJob(client, job)) {
          printDeletion("job", job.getString("id"), job, "finished_at");
          jobCount++;
        }
        listSnapshotIds(job).forEach(id -> deletedJobCounts.merge(id, 1L, Long::sum));
      } else {
        usedSnapshotIds.addAll(listSnapshotIds(job));
      }
    }

    countsByOwner.clear();
    int snapshotCount = 0;
    for (JsonObject snapshot : snapshots) {
      if (isSelected(snapshot, "name")
          && countsByOwner.merge(snapshot.getString("owner"), 1, Integer::sum) > keptCount
          && Instant.parse(snapshot.getString("created_at")).isBefore(cutoff)
          && !usedSnapshotIds.contains(snapshot.getString("id"))
          // The caller cannot list another user's join with a private snapshot.
          && snapshot.getLong("job_count")
              <= deletedJobCounts.getOrDefault(snapshot.getString("id"), 0L)
          && (dryRun || tryDeleteSnapshot(client, snapshot))) {
        printDeletion("snapshot", snapshot.getString("name"), snapshot, "created_at");
        snapshotCount++;
      }
    }
    getEnvironment()
        .printMessage(
            "%s %d job(s) and %d snapshot(s)"
                .formatted(dryRun ? "Would delete" : "Deleted", jobCount, snapshotCount));
    return ExitStatus.SUCCESS;
  }

  /** Returns the earlier of this machine's cutoff and the cluster's, since either may be ahead. */
  private Instant fetchCutoff(ApiClient client) {
    ApiRequest request =
        ApiRequest.create("GET", "cluster", "time")
            .withParameter("age_millis", minimumAge.toMillis());
    Instant clusterCutoff = Instant.parse(client.send(request).getString("time"));
    Instant localCutoff = Instant.now().minus(minimumAge);
    return clusterCutoff.isBefore(localCutoff) ? clusterCutoff : localCutoff;
  }

  /** Returns false if the result is lost, or the job was deleted since the listing. */
  private boolean isResultIntact(ApiClient client, JsonObject job) {
    String jobId = job.getString("id");
    try {
      client.send(
          ApiRequest.create("GET", "jobs", jobId, "file").withParameter("verify_only", true));
      return true;
    } catch (KeymineException failure) {
      if (failure.getCode() != ErrorCode.STATE_LOST && failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      getEnvironment()
          .printMessage(
              "Job " + jobId + " does not count for --keep-last: " + failure.getMessage());
      return false;
    }
  }

  /** Returns false if the job was deleted since the listing. */
  private static boolean tryDeleteJob(ApiClient client, JsonObject job) {
    try {
      client.send(ApiRequest.create("DELETE", "jobs", job.getString("id")));
      return true;
    } catch (KeymineException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return false;
    }
  }

  /**
   * Returns false if the snapshot is already deleted, or the cluster refuses, as when a job has
   * used the snapshot since the listing.
   */
  private boolean tryDeleteSnapshot(ApiClient client, JsonObject snapshot) {
    try {
      new RemoteSnapshots(client).deleteUnusedSnapshot(snapshot);
      return true;
    } catch (KeymineException refusal) {
      if (refusal.getCode() == ErrorCode.NOT_FOUND) {
        return false;
      }
      if (refusal.getCode() != ErrorCode.CONFLICT) {
        throw refusal;
      }
      getEnvironment()
          .printMessage(
              "Kept snapshot " + snapshot.getString("name") + ": " + refusal.getMessage());
      return false;
    }
  }

  private static Set<String> listSnapshotIds(JsonObject job) {
    Set<String> ids = new HashSet<>(Set.of(job.getString("snapshot_id")));
    job.getObjects("referenced_snapshots").forEach(used -> ids.add(used.getString("id")));
    return ids;
  }

  /** A job that stopped at {@code --max-lhs} did all that was asked; one that timed out did not. */
  private static boolean hasUsableResult(JsonObject job) {
    return job.getString("state").equals("complete") || "max_lhs".equals(job.findString("reason"));
  }

  private boolean isSelected(JsonObject object, String nameField) {
    return (owner == null || owner.equals(object.getString("owner")))
        && object.getString(nameField).startsWith(namePrefix);
  }

  private void printDeletion(String kind, String name, JsonObject object, String timeField)
      throws IOException {
    getEnvironment()
        .printLine(
            String.join(" ", kind, name, object.getString("owner"), object.getString(timeField)));
  }

  /** Returns every visible job, newest first. */
  private static List<JsonObject> listJobs(ApiClient client) {
    // After a change of leader a page can repeat a job, which must not count twice.
    Map<String, JsonObject> jobsById = new LinkedHashMap<>();
    String pageToken = null;
    do {
      JsonObject page =
          client.send(
              ApiRequest.create("GET", "jobs")
                  .withParameter("limit", PAGE_SIZE)
                  .withParameter("page_token", pageToken));
      page.getObjects("jobs").forEach(job -> jobsById.put(job.getString("id"), job));
      pageToken = page.findString("next_page_token");
    } while (pageToken != null);
    return List.copyOf(jobsById.values());
  }
}
