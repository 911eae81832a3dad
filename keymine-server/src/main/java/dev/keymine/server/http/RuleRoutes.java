package dev.keymine.server.http;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.JobView;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.client.format.ParquetRows;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.format.RowSubset;
import dev.keymine.client.format.ViolationCsv;
import dev.keymine.client.format.ViolationParquet;
import dev.keymine.client.format.ViolationSql;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RuleReportJson;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileContent;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.server.service.ClusterService;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** Serves the reports of jobs other than profiles, and the listings of violations. */
record RuleRoutes(ClusterService service, RequestLimiter limiter, ResultMemory memory) {
  /** The heap that a parsed report takes for each byte of its JSON text. */
  private static final int HEAP_BYTES_PER_BYTE = 16;

  private static final int DEFAULT_JSON_ROW_LIMIT = 100;
  private static final int MAX_JSON_ROW_LIMIT = 1000;

  /** The writer of Parquet holds a row group, and the pages and dictionaries of the next rows. */
  private static final int HEAP_BYTES_PER_ROW_GROUP_BYTE = 4;

  private enum ListingFormat {
    CSV,
    SQL,
    JSON,
    PARQUET
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/jobs/{id}/report",
            exchange -> limiter.execute(this::sendReport, exchange),
            "format",
            "top",
            "table",
            "extract",
            "keep"),
        Route.create(
            "GET",
            "/jobs/{id}/violations",
            exchange -> limiter.execute(this::sendViolations, exchange),
            "format",
            "limit",
            "keep"));
  }

  /** Returns the job, or throws {@code CONFLICT} unless it has one of {@code types}. */
  static JobView requireType(
      ClusterService service, Exchange exchange, String jobId, JobType... types) {
    JobView job = service.getJob(exchange.getCaller(), jobId);
    JobType type = job.options().getType();
    if (!List.of(types).contains(type)) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Job %s is of kind '%s', whose result is at /jobs/{id}/%s"
              .formatted(
                  jobId,
                  JsonObject.formatEnum(type),
                  type == JobType.PROFILE
                      ? "result"
                      : type == JobType.VIOLATIONS ? "violations" : "report"));
    }
    return job;
  }

  private void sendReport(Exchange exchange) throws IOException {
    JobView job =
        requireType(
            service,
            exchange,
            exchange.pathVariable(),
            JobType.CHECK,
            JobType.APPROXIMATE,
            JobType.JOIN,
            JobType.FOREIGN_KEYS);
    ReportFormat format =
        ReportFormat.parse(
            Objects.requireNonNullElse(exchange.query().findString("format"), "json"),
            job.options().getType());
    FormatOptions options = ResultRoutes.parseFormatOptions(exchange.query(), job);
    FileContent file = service.getResultContent(exchange.getCaller(), job.id());
    // The job is final now, but may not have been when it was first read.
    JobState state = service.getJob(exchange.getCaller(), job.id()).state();
    exchange.response().getHeaders().put(ResultRoutes.STATE_HEADER, JsonObject.formatEnum(state));
    if (format == ReportFormat.JSON) {
      exchange.sendStream(Exchange.JSON_TYPE, file::copyTo);
      return;
    }
    long heapBytes = file.readSize() * HEAP_BYTES_PER_BYTE;
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (ResultMemory.Reservation reservation =
        memory.reserveForComparison(exchange.getCaller().name(), heapBytes)) {
      if (reservation.sizeBytes() < heapBytes) {
        throw new KeymineException(
            ErrorCode.LIMIT_EXCEEDED,
            "The report is too large to format here; use format=json or 'keymine job result'");
      }
      format.writeReport(JsonObject.parse(file.readAllBytes()), options, text);
    }
    exchange.sendStream(format.getMediaType(), text::writeTo);
  }

  private void sendViolations(Exchange exchange) throws IOException {
    JobView job = requireType(service, exchange, exchange.pathVariable(), JobType.VIOLATIONS);
    ListingFormat format =
        Objects.requireNonNullElse(
            exchange.query().findEnum("format", ListingFormat.class), ListingFormat.CSV);
    long limit =
        format == ListingFormat.JSON
            ? exchange.query().getLong("limit", 0, MAX_JSON_ROW_LIMIT, DEFAULT_JSON_ROW_LIMIT)
            : exchange.query().getLong("limit", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    RowSubset subset =
        new RowSubset(
            limit,
            exchange.query().findString("keep") == null
                ? null
                : exchange.query().getBoolean("keep"));
    FileContent content = service.getResultContent(exchange.getCaller(), job.id());
    try (LongRowMemory rowMemory = new LongRowMemory(memory, exchange.getCaller().name(), content);
        SeekableByteChannel listing = content.openChannel()) {
      // Parquet has a reservation of its own, which a second one would wait for.
      ViolationFile file =
          new ViolationFile(
              Channels.newInputStream(listing),
              format == ListingFormat.PARQUET ? () -> {} : rowMemory::reserveHeap);
      switch (format) {
        case CSV ->
            exchange.sendStream(
                "text/csv; charset=utf-8", output -> ViolationCsv.writeRows(file, subset, output));
        case SQL -> sendStatements(exchange, file, content, subset, rowMemory);
        case PARQUET -> sendParquet(exchange, file, listing.size(), subset);
        case JSON ->
            exchange.sendStream(Exchange.JSON_TYPE, output -> writeJson(file, subset, output));
      }
    }
  }

  private static void sendStatements(
      Exchange exchange,
      ViolationFile file,
      FileContent content,
      RowSubset subset,
      LongRowMemory rowMemory)
      throws IOException {
    if (!subset.equals(RowSubset.ALL)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "format=sql takes neither limit nor keep");
    }
    ViolationSql statements = new ViolationSql(file);
    try (SeekableByteChannel listing = content.openChannel()) {
      ViolationFile copy =
          new ViolationFile(Channels.newInputStream(listing), rowMemory::reserveHeap);
      exchange.sendStream("application/sql", output -> statements.writeStatements(copy, output));
    }
  }

  /** Holds one row at a time, as the CSV does. */
  private static void writeJson(ViolationFile file, RowSubset subset, OutputStream output)
      throws IOException {
    String empty = RuleReportJson.encodeHeader(file.getHeader()).set("rows", List.of()).format();
    int rowsOffset = empty.lastIndexOf(']');
    Writer text = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    text.write(empty, 0, rowsOffset);
    AtomicReference<String> separator = new AtomicReference<>("");
    long matchingCount =
        subset.copyAndCountRows(
            file,
            row ->
                text.append(separator.getAndSet(","))
                    .append(RuleReportJson.encodeRow(file.getTypes(), row).format()));
    text.append("],\"matching_row_count\":" + matchingCount + "}").flush();
  }

  private void sendParquet(Exchange exchange, ViolationFile file, long fileBytes, RowSubset subset)
      throws IOException {
    long heapBytes =
        HEAP_BYTES_PER_ROW_GROUP_BYTE * Math.min(fileBytes, ParquetRows.ROW_GROUP_BYTES);
    try (ResultMemory.Reservation reservation =
        memory.reserveForListing(exchange.getCaller().name(), heapBytes)) {
      long rowGroupBytes = reservation.sizeBytes() / HEAP_BYTES_PER_ROW_GROUP_BYTE;
      exchange.sendStream(
          "application/vnd.apache.parquet",
          output -> ViolationParquet.writeRows(file, subset, rowGroupBytes, output));
    }
  }
}
