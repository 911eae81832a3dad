package dev.keymine.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request under {@code /api/v1}. It is repeated after an attempt with an unknown outcome.
 *
 * @param target the encoded path and query
 * @param file is streamed as the body, after {@code body} if there is one
 */
public record ApiRequest(
    String method, String target, @Nullable JsonObject body, @Nullable Path file) {
  /** Creates a request without a body. */
  public static ApiRequest create(String method, String... pathSegments) {
    StringBuilder target = new StringBuilder("/api/v1");
    for (String segment : pathSegments) {
      if (segment.isEmpty()
          || segment.equals(".")
          || segment.equals("..")
          || segment.contains("/")) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "'" + segment + "' is not a valid name or id");
      }
      target.append('/').append(encode(segment));
    }
    return new ApiRequest(method, target.toString(), null, null);
  }

  /** Appends a query parameter, unless {@code value} is null. */
  public ApiRequest withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String text =
        value instanceof Enum<?> constant ? JsonObject.formatEnum(constant) : value.toString();
    String separator = target.contains("?") ? "&" : "?";
    return new ApiRequest(method, target + separator + name + "=" + encode(text), body, file);
  }

  public ApiRequest withBody(JsonObject newBody) {
    return new ApiRequest(method, target, newBody, null);
  }

  public ApiRequest withFile(Path newFile) {
    return new ApiRequest(method, target, body, newFile);
  }

  /** Sets a body that is idempotent by its {@code request_id}, which is generated if null. */
  public ApiRequest withBody(JsonObject newBody, @Nullable String requestId) {
    return withBody(
        newBody.set("request_id", requestId == null ? UUID.randomUUID().toString() : requestId));
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
