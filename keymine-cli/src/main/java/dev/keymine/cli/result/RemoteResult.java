package dev.keymine.cli.result;

import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.report.format.CommandArguments;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import java.io.OutputStream;
import java.util.List;

/**
 * The stored result of a job on a cluster; with {@code interim}, the latest one of an unfinished
 * job.
 */
public record RemoteResult(ApiClient client, String jobId, boolean interim)
    implements ResultSource {
  public RemoteResult(ApiClient client, String jobId) {
    this(client, jobId, /* interim= */ false);
  }

  @Override
  public void writeFormat(ResultFormat format, FormatOptions options, OutputStream output) {
    ApiRequest request =
        createRequest("result", options.filter())
            .withParameter("format", format.toString())
            .withParameter("table", options.tableName())
            .withParameter("top", options.top());
    for (String column : options.choices().keptColumns()) {
      request = request.withParameter("keep", column);
    }
    for (List<String> key : options.choices().extractedKeys()) {
      request = request.withParameter("extract", CommandArguments.formatColumns(key));
    }
    client.downloadResponse(request, output);
  }

  @Override
  public void writeFile(OutputStream output) {
    client.downloadResponse(createRequest("file"), output);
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
    return client.send(createRequest("summary").withParameter("top", top));
  }

  private ApiRequest createRequest(String resource) {
    return ApiRequest.create("GET", "jobs", jobId, resource)
        .withParameter("interim", interim ? "true" : null);
  }

  private ApiRequest createRequest(String resource, ItemFilter filter) {
    ApiRequest request =
        createRequest(resource)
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
