package dev.keymine.server.http;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param pathTemplate as in the OpenAPI description, with at most one variable segment
 * @param queryParameters the names of the accepted query parameters
 * @param replay null unless {@code action} makes one change, with {@code TermLog.submitOnce}
 */
record Route(
    String method,
    String pathTemplate,
    Access access,
    List<String> queryParameters,
    Action action,
    @Nullable Replay replay) {
  Route(
      String method,
      String pathTemplate,
      Access access,
      List<String> queryParameters,
      Action action) {
    this(method, pathTemplate, access, queryParameters, action, null);
  }

  /** How the caller is authenticated. */
  enum Access {
    PUBLIC,
    /** Against this coordinator's own replica, so that a follower can answer. */
    LOCAL_TOKEN,
    TOKEN
  }

  /** Executes a request and sends its response. */
  interface Action {
    void execute(Exchange exchange) throws IOException;
  }

  /** Answers a request whose change an earlier attempt has made. */
  interface Replay {
    Replay NO_CONTENT = (exchange, _) -> exchange.sendNoContent();

    /** {@code reply} is that of the state machine to the change. */
    void sendResponse(Exchange exchange, String reply) throws IOException;
  }

  Route withReplay(Replay newReplay) {
    return new Route(method, pathTemplate, access, queryParameters, action, newReplay);
  }

  /** Creates a route under {@code /api/v1}. */
  static Route create(String method, String path, Action action, String... queryParameters) {
    return new Route(method, "/api/v1" + path, Access.TOKEN, List.of(queryParameters), action);
  }

  /** Returns the variable segment of {@code path} (empty if there is none), or null on mismatch. */
  @Nullable String matchPath(String path) {
    int variableStart = pathTemplate.indexOf('{');
    if (variableStart < 0) {
      return pathTemplate.equals(path) ? "" : null;
    }
    String suffix = pathTemplate.substring(pathTemplate.indexOf('}') + 1);
    int variableEnd = path.length() - suffix.length();
    if (variableEnd <= variableStart
        || !path.regionMatches(0, pathTemplate, 0, variableStart)
        || !path.endsWith(suffix)) {
      return null;
    }
    String variable = path.substring(variableStart, variableEnd);
    return variable.contains("/") ? null : variable;
  }
}
