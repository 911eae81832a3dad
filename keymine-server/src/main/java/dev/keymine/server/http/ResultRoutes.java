package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.report.FormatOptions;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ItemKind;
import dev.keymine.report.ResultDiff;
import dev.keymine.report.ResultFile;
import dev.keymine.report.ResultFormat;
import dev.keymine.report.ResultPage;
import dev.keymine.report.ResultReader;
import dev.keymine.report.Summary;
import dev.keymine.server.coordinator.ClusterService;
import dev.keymine.server.coordinator.JobView;
import dev.keymine.server.json.JsonObject;
import dev.keymine.server.json.ReportJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;

/** Serves the stored result of a job: as a file, in each format, in pages, ranked and compared. */
final class ResultRoutes {
  private static final int MAX_REQUESTS_PER_USER = 16;
  private static final int DEFAULT_PAGE_LIMIT = 100;
  private static final int DEFAULT_DIFF_LIMIT = 20;
  private static final int MEMORY_WAIT_SECONDS = 20;

  /** An upper estimate of the heap that a listing or a comparison takes for one item. */
  private static final int BYTES_PER_ITEM = 128;

  /** Half of the heap. A listing limits itself to half of this. */
  private static final int BUDGET_MEBIBYTES = (int) (Runtime.getRuntime().maxMemory() >> 21);

  private final ClusterService service;
  private final RequestLimiter limiter =
      new RequestLimiter(MAX_REQUESTS_PER_USER, "result requests");
  private final Semaphore freeMebibytes = new Semaphore(BUDGET_MEBIBYTES);

  /** Answers a request from an open result. */
  private interface ResultAction {
    void execute(Exchange exchange, ResultReader reader) throws IOException;
  }

  ResultRoutes(ClusterService service) {
    this.service = service;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/jobs/{id}/result",
            withResult(this::sendFormat),
            addFilterNames("format", "table", "top")),
        Route.create(
            "GET",
            "/jobs/{id}/items",
            withResult(ResultRoutes::sendPage),
            addFilterNames("offset", "limit")),
        Route.create("GET", "/jobs/{id}/summary", withResult(ResultRoutes::sendSummary), "top"),
        Route.create("GET", "/jobs/{id}/diff", withResult(this::sendDiff), "before", "limit"),
        Route.create(
            "GET", "/jobs/{id}/file", exchange -> limiter.execute(this::sendFile, exchange)));
  }

  private Route.Action withResult(ResultAction action) {
    Route.Action openResult =
        exchange -> {
          try (ResultReader reader =
              ResultFile.open(
                  service.getResultFile(exchange.getCaller(), exchange.pathVariable()))) {
            action.execute(exchange, reader);
          }
        };
    return exchange -> limiter.execute(openResult, exchange);
  }

  private void sendFormat(Exchange exchange, ResultReader reader) throws IOException {
    QueryParameters query = exchange.query();
    ResultFormat format =
        Objects.requireNonNullElse(
            query.findEnum("format", ResultFormat.class), ResultFormat.SUMMARY);
    JobView job = service.getJob(exchange.getCaller(), exchange.pathVariable());
    FormatOptions options =
        new FormatOptions(
            Objects.requireNonNullElse(query.findString("table"), job.snapshot()),
            parseFilter(query),
            parseTop(query));
    exchange.response().getHeaders().put("Keymine-Job-State", JsonObject.formatEnum(job.state()));
    int mebibytes = reserveMemory(format.listsItems() ? List.of(reader) : List.of());
    try {
      exchange.sendStream(format.getMediaType(), output -> format.write(reader, options, output));
    } finally {
      freeMebibytes.release(mebibytes);
    }
  }

  private void sendFile(Exchange exchange) throws IOException {
    Path file = service.getResultFile(exchange.getCaller(), exchange.pathVariable());
    exchange.sendStream("application/octet-stream", output -> Files.copy(file, output));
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
    String beforeId = exchange.query().findString("before");
    if (beforeId == null) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "Parameter 'before' is required");
    }
    int limit = parseLimit(exchange.query(), DEFAULT_DIFF_LIMIT);
    try (ResultReader before =
        ResultFile.open(service.getResultFile(exchange.getCaller(), beforeId))) {
      int mebibytes = reserveMemory(List.of(before, after));
      try {
        exchange.sendJson(ReportJson.encodeDiff(ResultDiff.compare(before, after, limit)));
      } finally {
        freeMebibytes.release(mebibytes);
      }
    }
  }

  /** Keeps concurrent requests for large results within the heap. Small ones reserve nothing. */
  private int reserveMemory(List<ResultReader> readers) {
    double itemCount = 0;
    for (ResultReader reader : readers) {
      itemCount +=
          (double) reader.getCounts().keyCount() + (double) reader.getCounts().dependencyCount();
    }
    int mebibytes = Math.min(BUDGET_MEBIBYTES / 2, (int) (itemCount * BYTES_PER_ITEM / (1 << 20)));
    try {
      if (freeMebibytes.tryAcquire(mebibytes, MEMORY_WAIT_SECONDS, TimeUnit.SECONDS)) {
        return mebibytes;
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(interrupt);
    }
    throw new HttpException(
        HttpStatus.TOO_MANY_REQUESTS_429,
        ErrorCode.UNAVAILABLE,
        "Other listings of large results use the coordinator's memory; retry, or download the result file");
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
    return (int) query.getLong("top", 0, FormatOptions.MAX_TOP, 0);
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
