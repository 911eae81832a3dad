package dev.keymine.server.http;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.LeaderRedirectException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EofException;
import org.jspecify.annotations.Nullable;

/** The status and the body that report a failure. */
record ErrorResponse(int status, JsonObject body) {
  private static final int MAX_MESSAGE_LENGTH = 4000;

  static ErrorResponse from(Throwable failure) {
    return switch (failure) {
      case LeaderRedirectException redirect -> {
        // Not 307: browsers and curl drop the Authorization header when the origin changes.
        ErrorResponse response =
            create(HttpStatus.MISDIRECTED_REQUEST_421, "not_leader", redirect.getMessage());
        response.body.getObject("error").set("leader_url", redirect.getLeaderUrl());
        yield response;
      }
      case HttpException refusal ->
          create(refusal.getStatus(), refusal.getCode(), refusal.getMessage());
      // The connection is closing, as when this coordinator exits. Another one can answer.
      case EofException _ ->
          create(
              HttpStatus.SERVICE_UNAVAILABLE_503,
              ErrorCode.UNAVAILABLE,
              "The connection was closed during the request");
      default -> {
        KeymineException classified = KeymineException.from(failure);
        yield create(
            getStatus(classified.getCode()), classified.getCode(), classified.getMessage());
      }
    };
  }

  /** Reports a request that the HTTP parser refused. */
  static ErrorResponse fromStatus(int status, @Nullable String message) {
    ErrorCode code =
        switch (status) {
          case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
              ErrorCode.LIMIT_EXCEEDED;
          case HttpStatus.INTERNAL_SERVER_ERROR_500 -> ErrorCode.INTERNAL;
          default -> ErrorCode.INVALID_ARGUMENT;
        };
    return create(status, code, message == null ? HttpStatus.getMessage(status) : message);
  }

  private static ErrorResponse create(int status, Object code, @Nullable String message) {
    String text = String.valueOf(message);
    if (text.length() > MAX_MESSAGE_LENGTH) {
      text = text.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
    JsonObject error = new JsonObject().set("code", code).set("message", text);
    return new ErrorResponse(status, new JsonObject().set("error", error));
  }

  private static int getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> HttpStatus.BAD_REQUEST_400;
      case INVALID_INPUT, LIMIT_EXCEEDED -> HttpStatus.UNPROCESSABLE_ENTITY_422;
      case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
      case CONFLICT -> HttpStatus.CONFLICT_409;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED_401;
      case PERMISSION_DENIED -> HttpStatus.FORBIDDEN_403;
      case UNAVAILABLE, SHARD_UNAVAILABLE, STATE_LOST, STALE_EPOCH, MEMORY_EXHAUSTED, CANCELLED ->
          HttpStatus.SERVICE_UNAVAILABLE_503;
      case DISK_FULL -> HttpStatus.INSUFFICIENT_STORAGE_507;
      case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR_500;
    };
  }
}
