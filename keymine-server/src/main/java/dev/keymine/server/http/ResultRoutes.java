package dev.keymine.server.http;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.JobView;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.ReportJson;
import dev.keymine.raft.model.FileContent;
import dev.keymine.report.diff.ResultDiff;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.format.TableName;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.ResultPage;
import dev.keymine.report.rank.Decomposition;
import dev.keymine.report.rank.Summary;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.StoredResults;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Serves the stored result of a job: as a file, in each format, in pages, ranked and compared. */
final class ResultRoutes {
  static final String STATE_HEADER = "Keymine-Job-State";

  private static final int MAX_REQUESTS_PER_USER = 16;
  private static final int DEFAULT_PAGE_LIMIT = 100;
  private static final int DEFAULT_DIFF_LIMIT = 20;
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(20);

  /** An upper estimate of the heap that a listing or a comparison takes for one item. */
  private static final int BYTES_PER_ITEM = 128;

  private final ClusterService service;
  private final RequestLimiter limiter =
      new RequestLimiter(MAX_REQUESTS_PER_USER, "result requests");
  private final ResultMemory memory =
      new ResultMemory(Runtime.getRuntime().maxMemory() / 2, MEMORY_TIMEOUT);

  /** Answers a request from an open result. */
  private interface ResultAction {
    void execute(Exchange exchange, ResultReader reader) throws IOException;
  }

  ResultRoutes(ClusterService service) {
    this.service = service;
  }

  List<Route> listRoutes() {
    return Stream.concat(
            listProfileRoutes().stream(),
            new RuleRoutes(service, limiter, memory).listRoutes().stream())
        .toList();
  }

  private ResultReader openResult(Exchange exchange, String jobId) {
    RuleRoutes.requireType(service, exchange, jobId, JobType.PROFILE);
    return StoredResults.openProfile(jobId, getRequestedFile(exchange, jobId));
  }

  private List<Route> listProfileRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/jobs/{id}/result",
            withResult(this::sendFormat),
            addFilterNames("format", "table", "top", "interim", "extract", "keep")),
        Route.create(
            "GET",
            "/jobs/{id}/items",
            withResult(ResultRoutes::sendPage),
            addFilterNames("offset", "limit", "interim")),
        Route.create(
            "GET", "/jobs/{id}/summary", withResult(ResultRoutes::sendSummary), "top", "interim"),
        Route.create(
            "GET", "/jobs/{id}/diff", withResult(this::sendDiff), "before", "limit", "all"),
        Route.create(
            "GET",
            "/jobs/{id}/file",
            exchange -> limiter.execute(this::sendFile, exchange),
            "interim",
            "verify_only"));
  }

  private Route.Action withResult(ResultAction action) {
    Route.Action openResult =
        exchange -> {
          try (ResultReader reader = openResult(exchange, exchange.pathVariable())) {
            describeResult(exchange, reader);
            action.execute(exchange, reader);
          }
        };
    return exchange -> limiter.execute(openResult, exchange);
  }

  /** Sets the response headers. The job may have finished since an interim result was opened. */
  private void describeResult(Exchange exchange, ResultReader reader) {
    boolean complete =
        reader.isComplete()
            && service.getJob(exchange.getCaller(), exchange.pathVariable()).state()
                == JobState.COMPLETE;
    exchange
        .response()
        .getHeaders()
        .put(STATE_HEADER, JsonObject.formatEnum(complete ? JobState.COMPLETE : JobState.PARTIAL))
        .put("Keymine-Checked-Level", reader.getCheckedLevel());
  }

  private FileContent getRequestedFile(Exchange exchange, String jobId) {
    return exchange.query().getBoolean("interim")
        ? service.getLatestResultContent(exchange.getCaller(), jobId)
        : service.getResultContent(exchange.getCaller(), jobId);
  }

  private void sendFormat(Exchange exchange, ResultReader reader) throws IOException {
    QueryParameters query = exchange.query();
    ResultFormat format =
        ResultFormat.parse(Objects.requireNonNullElse(query.findString("format"), "summary"));
    JobView job = service.getJob(exchange.getCaller(), exchange.pathVariable());
    FormatOptions options = parseFormatOptions(query, job);
    long requestedBytes = format.listsItems() ? estimateHeapBytes(reader) : 0;
    try (ResultMemory.Reservation reservation =
        memory.reserveForListing(exchange.getCaller().name(), requestedBytes)) {
      long budgetBytes =
          reservation.sizeBytes() < requestedBytes
              ? reservation.sizeBytes()
              : ResultFormat.DEFAULT_BUDGET_BYTES;
      exchange.sendStream(
          format.getMediaType(), output -> format.write(reader, options, budgetBytes, output));
    }
  }

  static FormatOptions parseFormatOptions(QueryParameters query, JobView job) {
    return new FormatOptions(
        Objects.requireNonNullElse(
            query.findString("table"), TableName.formatUnqualified(job.snapshot())),
        parseFilter(query),
        parseTop(query),
        new Decomposition.Choices(
            query.getStrings("keep"),
            query.getStrings("extract").stream()
                .map(key -> ColumnLists.parseLists(List.of(key)))
                .toList()));
  }

  private void sendFile(Exchange exchange) throws IOException {
    if (exchange.query().getBoolean("verify_only")) {
      service.verifyResult(exchange.getCaller(), exchange.pathVariable());
      exchange.sendNoContent();
      return;
    }
    FileContent file = getRequestedFile(exchange, exchange.pathVariable());
    if (service.getJob(exchange.getCaller(), exchange.pathVariable()).options().getType()
        == JobType.PROFILE) {
      try (ResultReader reader = StoredResults.openProfile(exchange.pathVariable(), file)) {
        describeResult(exchange, reader);
      }
    }
    exchange.sendStream("application/octet-stream", file::copyTo);
  }

  private static void sendPage(Exchange exchange, ResultReader reader) throws IOException {
    QueryParameters query = exchange.query();
    long offset = query.getLong("offset", 0, Long.MAX_VALUE, 0);
    int limit = parseLimit(query, DEFAULT_PAGE_LIMIT);
    exchange.sendJson(
        ReportJson.encodeRecord(ResultPage.read(reader, parseFilter(query), offset, limit)));
  }

  private static void sendSummary(Exchange exchange, ResultReader reader) throws IOException {
    exchange.sendJson(ReportJson.encodeRecord(Summary.create(reader, parseTop(exchange.query()))));
  }

  private void sendDiff(Exchange exchange, ResultReader after) throws IOException {
    String beforeId = exchange.query().getString("before");
    int limit = parseLimit(exchange.query(), DEFAULT_DIFF_LIMIT);
    JsonObject diff;
    try (ResultReader before = openResult(exchange, beforeId)) {
      try (var _ =
          memory.reserveForComparison(
              exchange.getCaller().name(), estimateHeapBytes(before, after))) {
        diff =
            ReportJson.encodeDiff(
                ResultDiff.compare(before, after, limit, exchange.query().getBoolean("all")));
      }
    }
    exchange.sendJson(diff);
  }

  private static long estimateHeapBytes(ResultReader... readers) {
    double itemCount = 0;
    for (ResultReader reader : readers) {
      itemCount +=
          (double) reader.getCounts().keyCount() + (double) reader.getCounts().dependencyCount();
    }
    return (long) (itemCount * BYTES_PER_ITEM);
  }

  private static ItemFilter parseFilter(QueryParameters query) {
    return new ItemFilter(
        query.findEnum("kind", ItemKind.class),
        (int) query.getLong("min_level", 0, Integer.MAX_VALUE, 0),
        (int) query.getLong("max_level", 0, Integer.MAX_VALUE, Integer.MAX_VALUE),
        query.getStrings("column"),
        query.getStrings("lhs"),
        query.findString("rhs"));
  }

  private static int parseTop(QueryParameters query) {
    return (int) query.getLong("top", 0, Summary.MAX_TOP, 0);
  }

  private static int parseLimit(QueryParameters query, int defaultLimit) {
    return (int) query.getLong("limit", 0, ResultPage.MAX_LIMIT, defaultLimit);
  }

  private static String[] addFilterNames(String... names) {
    return Stream.concat(
            Stream.of(names), Stream.of("kind", "min_level", "max_level", "column", "lhs", "rhs"))
        .toArray(String[]::new);
  }
}
