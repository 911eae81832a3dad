package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Serves the web page from the class path directory {@code web}, and the OpenAPI description. */
final class StaticFiles {
  private static final Pattern FILE_PATH = Pattern.compile("(?:/[\\w-]++)++\\.(html|css|js|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private StaticFiles() {}

  /**
   * Sends the file at {@code path}. The page of a follower is redirected to the leader's, unless
   * the query parameter {@code failed_url} says that the browser has just lost that coordinator.
   */
  static void sendWebFile(String path, NodeStatus node, Response response) throws IOException {
    if (path.equals("/")
        && !node.leader()
        && node.leaderUrl() != null
        && !node.leaderUrl()
            .equals(Request.extractQueryParameters(response.getRequest()).getValue("failed_url"))) {
      response.setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
      response.getHeaders().put(HttpHeader.LOCATION, node.leaderUrl() + "/");
      return;
    }
    Matcher file = FILE_PATH.matcher(path.equals("/") ? "/index.html" : path);
    if (!file.matches()) {
      throw createNotFound(path);
    }
    byte[] content = readResource("/web" + file.group(), path);
    Exchange.sendBytes(response, Objects.requireNonNull(CONTENT_TYPES.get(file.group(1))), content);
  }

  static void sendOpenApi(Exchange exchange) throws IOException {
    Exchange.sendBytes(
        exchange.response(), "application/yaml", readResource("openapi.yaml", "/openapi.yaml"));
  }

  private static byte[] readResource(String name, String path) throws IOException {
    try (InputStream resource = StaticFiles.class.getResourceAsStream(name)) {
      if (resource == null) {
        throw createNotFound(path);
      }
      return resource.readAllBytes();
    }
  }

  static KeymineException createNotFound(String path) {
    return new KeymineException(
        ErrorCode.NOT_FOUND, "No such path: " + path + "; /openapi.yaml describes the API");
  }
}
