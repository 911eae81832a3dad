package dev.keymine.server.http;

import dev.keymine.api.JobCursor;
import dev.keymine.api.JobFilter;
import dev.keymine.api.JobState;
import dev.keymine.api.JobView;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.service.ClusterService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Submits, reads, cancels and deletes jobs. */
record JobRoutes(ClusterService service) {
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final int DEFAULT_LIST_LIMIT = 100;
  private static final int MAX_LIST_LIMIT = 100_000;

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/jobs",
            this::listJobs,
            "snapshot",
            "owner",
            "substring",
            "state",
            "since",
            "until",
            "limit",
            "page_token"),
        Route.create("POST", "/jobs", this::submitJob).withReplay(this::sendJob),
        Route.create("GET", "/jobs/{id}", this::getJob, "wait_millis"),
        Route.create("DELETE", "/jobs/{id}", this::deleteJob).withReplay(Route.Replay.NO_CONTENT),
        Route.create("POST", "/jobs/{id}/cancel", this::cancelJob)
            .withReplay((exchange, _) -> sendJob(exchange, exchange.pathVariable())));
  }

  private void listJobs(Exchange exchange) throws IOException {
    QueryParameters query = exchange.query();
    List<JobState> states =
        query.getStrings("state").stream()
            .map(text -> JsonObject.parseEnum("state", text, JobState.class))
            .toList();
    String pageToken = query.findString("page_token");
    JobFilter filter =
        new JobFilter(
            query.findString("snapshot"),
            query.findString("owner"),
            query.getBoolean("substring"),
            states.isEmpty() ? JobFilter.ALL.states() : Set.copyOf(states),
            query.getTimeMillis("since", 0),
            query.getTimeMillis("until", Long.MAX_VALUE),
            pageToken == null ? JobCursor.START : JobCursor.parseToken(pageToken));
    int limit = (int) query.getLong("limit", 1, MAX_LIST_LIMIT, DEFAULT_LIST_LIMIT);
    List<JobView> jobs = service.listJobs(exchange.getCaller(), filter, limit + 1);
    JobView last = jobs.size() > limit ? jobs.get(limit - 1) : null;
    exchange.sendJson(
        new JsonObject()
            .set("jobs", jobs.stream().limit(limit).map(JobJson::encodeListedJob).toList())
            .set("next_page_token", last == null ? null : service.getCursor(last).formatToken()));
  }

  private void submitJob(Exchange exchange) throws IOException {
    JsonObject body =
        exchange.readBody().allowOnly("snapshot", "snapshot_id", "options", "request_id");
    JobView job =
        service.submitJob(
            exchange.getCaller(),
            body.getString("snapshot"),
            body.findString("snapshot_id"),
            JobJson.decodeOptions(body.getObject("options")),
            body.findString("request_id"));
    exchange.sendJson(JobJson.encodeJob(job));
  }

  private void getJob(Exchange exchange) throws IOException {
    long waitMillis = exchange.query().getLong("wait_millis", 0, MAX_WAIT_MILLIS, 0);
    JobView job =
        waitMillis == 0
            ? service.getJob(exchange.getCaller(), exchange.pathVariable())
            : service.waitForJob(
                exchange.getCaller(), exchange.pathVariable(), Duration.ofMillis(waitMillis));
    exchange.sendJson(JobJson.encodeJob(job));
  }

  private void sendJob(Exchange exchange, String jobId) throws IOException {
    exchange.sendJson(JobJson.encodeJob(service.getJob(exchange.getCaller(), jobId)));
  }

  private void deleteJob(Exchange exchange) {
    service.deleteJob(exchange.getCaller(), exchange.pathVariable());
    exchange.sendNoContent();
  }

  private void cancelJob(Exchange exchange) throws IOException {
    exchange.sendJson(
        JobJson.encodeJob(service.cancelJob(exchange.getCaller(), exchange.pathVariable())));
  }
}
