package dev.keymine.cli.result;

import dev.keymine.cli.client.ApiClient;
import dev.keymine.cli.client.ApiRequest;
import dev.keymine.report.FormatOptions;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ResultFormat;
import dev.keymine.server.json.JsonObject;
import java.io.OutputStream;

/** The stored result of a job on a cluster. */
public record RemoteResult(ApiClient client, String jobId) implements ResultSource {
  @Override
  public void writeFormat(ResultFormat format, FormatOptions options, OutputStream output) {
    client.downloadResponse(
        createRequest("result", options.filter())
            .withParameter("format", format)
            .withParameter("table", options.tableName())
            .withParameter("top", options.top()),
        output);
  }

  @Override
  public void writeFile(OutputStream output) {
    client.downloadResponse(ApiRequest.create("GET", "jobs", jobId, "file"), output);
  }

  @Override
  public JsonObject readPage(ItemFilter filter, long offset, int limit) {
    return client.send(
        createRequest("items", filter)
            .withParameter("offset", offset)
            .withParameter("limit", limit));
  }

  @Override
  public JsonObject readSummary(int top) {
    return client.send(
        ApiRequest.create("GET", "jobs", jobId, "summary").withParameter("top", top));
  }

  private ApiRequest createRequest(String resource, ItemFilter filter) {
    ApiRequest request =
        ApiRequest.create("GET", "jobs", jobId, resource)
            .withParameter("kind", filter.kind())
            .withParameter("min_level", filter.minLevel())
            .withParameter("max_level", filter.maxLevel())
            .withParameter("rhs", filter.rhsColumn());
    for (String column : filter.columns()) {
      request = request.withParameter("column", column);
    }
    for (String column : filter.lhsColumns()) {
      request = request.withParameter("lhs", column);
    }
    return request;
  }
}
