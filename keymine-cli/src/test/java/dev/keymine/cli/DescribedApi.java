package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends requests to a coordinator, and checks each response against its OpenAPI description. */
final class DescribedApi implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final SchemaRegistry schemas =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final Set<Operation> succeededOperations = new HashSet<>();
  private final String baseUrl;
  private final JsonNode description;

  record Operation(String method, String pathTemplate) {}

  DescribedApi(String baseUrl) throws IOException {
    this.baseUrl = baseUrl;
    description =
        new YAMLMapper().readTree(sendUnchecked(baseUrl, null, "GET", "/openapi.yaml", "").body());
  }

  List<Operation> listOperations() {
    List<Operation> operations = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      path.getValue()
          .propertyStream()
          .filter(entry -> !entry.getKey().equals("parameters"))
          .forEach(entry ->
              operations.add(
                  new Operation(entry.getKey().toUpperCase(Locale.ROOT), path.getKey())));
    }
    return operations;
  }

  Set<Operation> getSucceededOperations() {
    return succeededOperations;
  }

  JsonNode getDescription(Operation operation) {
    return description
        .get("paths")
        .get(operation.pathTemplate())
        .get(operation.method().toLowerCase(Locale.ROOT));
  }

  /** Returns every schema whose type is or includes integer. */
  List<JsonNode> listIntegerSchemas() {
    List<JsonNode> schemasOfIntegers = new ArrayList<>();
    Deque<JsonNode> remaining = new ArrayDeque<>(List.of(description));
    while (!remaining.isEmpty()) {
      JsonNode node = remaining.pop();
      if (!node.path("type").isObject() && node.path("type").toString().contains("integer")) {
        schemasOfIntegers.add(node);
      }
      node.forEach(remaining::push);
    }
    return schemasOfIntegers;
  }

  JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? description.at(node.get("$ref").asText().substring(1)) : node;
  }

  /** Sends a request, in whose {@code body} single quotes stand for double quotes. */
  HttpResponse<String> send(@Nullable String token, String method, String target, String body) {
    String json = body.replace('\'', '"');
    return checkResponse(method, target, json, sendUnchecked(baseUrl, token, method, target, json));
  }

  HttpResponse<String> sendFile(String token, String target, Path file) throws IOException {
    return checkResponse(
        "POST",
        target,
        "",
        sendBody(baseUrl, token, "POST", target, HttpRequest.BodyPublishers.ofFile(file)));
  }

  private HttpResponse<String> checkResponse(
      String method, String target, String json, HttpResponse<String> response) {
    String path = target.split("\\?")[0];
    Operation operation =
        listOperations().stream()
            .filter(candidate ->
                candidate.method().equals(method)
                    && path.matches(candidate.pathTemplate().replaceAll("\\{\\w+}", "[^/]+")))
            .findFirst()
            .orElseThrow();
    JsonNode responses = getDescription(operation).get("responses");
    String status = Integer.toString(response.statusCode());
    JsonNode content =
        resolveReference(responses.path(responses.has(status) ? status : "default"))
            .path("content");
    if (response.statusCode() == 204) {
      assertThat(responses.has(status)).as(target).isTrue();
    } else {
      String mediaType = response.headers().firstValue("Content-Type").orElseThrow().split(";")[0];
      assertThat(content.has(mediaType))
          .as("%s answered %s with %s", target, status, mediaType)
          .isTrue();
      assertThat(content.get(mediaType).has("schema"))
          .as("%s has a schema for %s", target, mediaType)
          .isTrue();
      if (mediaType.equals("application/json")) {
        validateJson(content.get(mediaType).get("schema"), response.body());
      }
    }
    if (response.statusCode() < 300) {
      succeededOperations.add(operation);
      // In a request, a null field equals an absent one.
      String withoutNulls = json.replaceAll("\"\\w+\": null(, )?", "").replace(", }", "}");
      validateJson(
          getDescription(operation).at("/requestBody/content/application~1json/schema"),
          withoutNulls);
    }
    return response;
  }

  HttpResponse<String> sendUnchecked(
      String url, @Nullable String token, String method, String target, String body) {
    return sendBody(url, token, method, target, HttpRequest.BodyPublishers.ofString(body));
  }

  private HttpResponse<String> sendBody(
      String url,
      @Nullable String token,
      String method,
      String target,
      HttpRequest.BodyPublisher body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + target))
            .timeout(Duration.ofSeconds(30))
            .method(method, body);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException failure) {
      throw new AssertionError(method + " " + target, failure);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private void validateJson(JsonNode schema, String json) {
    if (!schema.isMissingNode()) {
      ObjectNode root = schema.deepCopy();
      root.set("components", description.get("components"));
      assertThat(schemas.getSchema(root).validate(json, InputFormat.JSON)).as(json).isEmpty();
    }
  }
}
