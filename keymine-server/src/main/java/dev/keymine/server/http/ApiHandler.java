package dev.keymine.server.http;

import dev.keymine.api.cluster.User;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.ClusterService;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;
import org.jspecify.annotations.Nullable;

/** Routes and authenticates a request, and reports its failure. */
final class ApiHandler extends Handler.Abstract {
  private static final System.Logger LOGGER = System.getLogger(ApiHandler.class.getName());
  private static final int MAX_REQUESTS_PER_USER = 600;
  private static final int MAX_LARGE_BODIES_PER_USER = 4;
  private static final Duration LARGE_BODY_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_REQUESTS_PER_USER_UNDER_LOAD = 4;
  private static final Pattern LONG_POLL_TARGET =
      Pattern.compile("/api/v1/jobs/[^/?]+\\?wait_millis=\\d+");
  private static final String ATTEMPT_ID_HEADER = "Keymine-Attempt-Id";
  private static final String ATTEMPT_ACTIVE_HEADER = "Keymine-Attempt-Active";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final HttpFields SECURITY_HEADERS =
      HttpFields.build()
          .put(
              "Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
                  + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
          .put("X-Content-Type-Options", "nosniff")
          .put("Referrer-Policy", "no-referrer")
          .put(HttpHeader.CACHE_CONTROL, "no-store")
          .asImmutable();

  private final ClusterService service;
  private final ApiMetrics metrics;
  private final DownloadLinks downloadLinks = new DownloadLinks();
  private final PageSessions sessions;
  private final List<Route> routes = new ArrayList<>();
  private final RequestLimiter limiter = new RequestLimiter(MAX_REQUESTS_PER_USER, "requests");

  /** A waiting request's body stays in the socket, where it takes no heap. */
  private final RequestLimiter largeBodyLimiter =
      new RequestLimiter(
          MAX_LARGE_BODIES_PER_USER, "requests with a large body", LARGE_BODY_TIMEOUT);

  /** Of the requests in progress. A client tells a long request from a silent connection by it. */
  private final Set<String> activeAttemptIds = ConcurrentHashMap.newKeySet();

  ApiHandler(ClusterService service) {
    this.service = service;
    metrics = new ApiMetrics(service);
    sessions = new PageSessions(service::getLeaderTerm, System::nanoTime);
    routes.addAll(new MonitoringRoutes(service, metrics).listRoutes());
    routes.addAll(new SnapshotRoutes(service).listRoutes());
    routes.addAll(new SeriesRoutes(service).listRoutes());
    routes.addAll(new JobRoutes(service).listRoutes());
    routes.addAll(new ResultRoutes(service).listRoutes());
    routes.add(Route.create("POST", "/download-links", this::createDownloadLink));
    routes.add(Route.create("POST", "/session", this::openSession));
    routes.add(Route.create("DELETE", "/session", this::closeSession));
    routes.addAll(new AdministrationRoutes(service).listRoutes());
    routes.addAll(new UserRoutes(service).listRoutes());
  }

  List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    if (isLongPoll(request)) {
      // It only waits, and the users together may have more of them than the pool has threads.
      Thread.ofVirtual()
          .uncaughtExceptionHandler((_, failure) -> callback.failed(failure))
          .start(() -> answerRequest(request, response, callback));
    } else {
      answerAttempt(request, response, callback);
    }
    return true;
  }

  /** A GET with an attempt's id asks about that attempt, and any other method is the attempt. */
  private void answerAttempt(Request request, Response response, Callback callback) {
    String attemptId = request.getHeaders().get(ATTEMPT_ID_HEADER);
    boolean isRegistered = false;
    if (attemptId != null && request.getMethod().equals("GET")) {
      response
          .getHeaders()
          .put(ATTEMPT_ACTIVE_HEADER, Boolean.toString(activeAttemptIds.contains(attemptId)));
    } else if (attemptId != null) {
      isRegistered = activeAttemptIds.add(attemptId);
    }
    try {
      answerRequest(request, response, callback);
    } finally {
      if (isRegistered) {
        activeAttemptIds.remove(attemptId);
      }
    }
  }

  private static boolean isLongPoll(Request request) {
    return request.getMethod().equals("GET")
        && LONG_POLL_TARGET.matcher(request.getHttpURI().getPathQuery()).matches();
  }

  private void answerRequest(Request request, Response response, Callback callback) {
    long startNanos = System.nanoTime();
    String routeName = "other";
    // A scan or a long poll is silent for longer than the idle timeout, which still ends a stalled
    // read or write.
    request.addIdleTimeoutListener(_ -> false);
    response.getHeaders().add(SECURITY_HEADERS);
    try {
      String path = URIUtil.decodePath(Request.getPathInContext(request));
      Route route = findRoute(request.getMethod(), path, response);
      if (route != null) {
        routeName = route.method() + " " + route.pathTemplate();
        executeRoute(route, Objects.requireNonNull(route.matchPath(path)), request, response);
      } else if (request.getMethod().equals("GET")) {
        StaticFiles.sendWebFile(path, service.getNodeStatus(), response);
      } else {
        throw StaticFiles.createNotFound(path);
      }
      metrics.recordRequest(routeName, response.getStatus(), System.nanoTime() - startNanos);
      callback.succeeded();
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      ErrorResponse error = ErrorResponse.from(failure);
      metrics.recordRequest(routeName, error.status(), System.nanoTime() - startNanos);
      // The client of a committed response learns no cause.
      if (response.isCommitted()
          ? !(failure instanceof IOException)
          : error.status() == HttpStatus.INTERNAL_SERVER_ERROR_500
              || KeymineException.from(failure).getCode() == ErrorCode.MEMORY_EXHAUSTED) {
        LOGGER.log(System.Logger.Level.WARNING, "Request " + routeName + " failed", failure);
      }
      if (response.isCommitted()) {
        callback.failed(failure);
      } else {
        sendError(error, request, response, callback);
      }
    }
  }

  /** Reports a request that was refused before {@link #handle}. */
  static boolean handleProtocolError(Request request, Response response, Callback callback) {
    String message = (String) request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    sendError(ErrorResponse.fromStatus(response.getStatus(), message), request, response, callback);
    return true;
  }

  private @Nullable Route findRoute(String method, String path, Response response) {
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      if (route.matchPath(path) != null) {
        if (route.method().equals(method)) {
          return route;
        }
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      return null;
    }
    response.getHeaders().put(HttpHeader.ALLOW, String.join(", ", allowedMethods));
    throw new HttpException(
        HttpStatus.METHOD_NOT_ALLOWED_405,
        ErrorCode.INVALID_ARGUMENT,
        "The methods of " + path + " are " + allowedMethods);
  }

  private void executeRoute(Route route, String pathVariable, Request request, Response response)
      throws IOException {
    String target = request.getHttpURI().getPathQuery();
    boolean isLink =
        route.method().equals("GET")
            && target.matches(".*[?&]" + DownloadLinks.TICKET_PARAMETER + "=\\w+");
    IdempotentRequest idempotent =
        IdempotentRequest.find(service, route, request, () -> getToken(request));
    List<String> parameterNames = new ArrayList<>(route.queryParameters());
    if (isLink) {
      parameterNames.add(DownloadLinks.TICKET_PARAMETER);
    }
    User user;
    try {
      user =
          switch (route.access()) {
            case PUBLIC -> null;
            case LOCAL_TOKEN -> service.authenticateLocally(getToken(request));
            case TOKEN ->
                service.authenticate(isLink ? downloadLinks.redeemLink(target) : getToken(request));
          };
    } catch (KeymineException refusal) {
      // An earlier attempt may have revoked or replaced its own token.
      if (refusal.getCode() == ErrorCode.UNAUTHENTICATED
          && idempotent != null
          && idempotent.tryReplay(
              new Exchange(
                  request,
                  response,
                  null,
                  pathVariable,
                  QueryParameters.parse(request, parameterNames)))) {
        return;
      }
      throw refusal;
    }
    Route.Action action = Objects.requireNonNullElse(idempotent, route.action());
    QueryParameters query = QueryParameters.parse(request, parameterNames);
    Exchange exchange = new Exchange(request, response, user, pathVariable, query);
    if (user == null) {
      action.execute(exchange);
    } else if (!isLongPoll(request)
        && getServer().getThreadPool().isLowOnThreads()
        && limiter.countRequests(user.name()) >= MAX_REQUESTS_PER_USER_UNDER_LOAD) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS_429,
          ErrorCode.UNAVAILABLE,
          "The coordinator has too many requests in progress; retry");
    } else if (exchange.mayHaveLargeBody()) {
      limiter.execute(admitted -> largeBodyLimiter.execute(action, admitted), exchange);
    } else {
      limiter.execute(action, exchange);
    }
  }

  private void createDownloadLink(Exchange exchange) throws IOException {
    String target = exchange.readBody().allowOnly("target").getString("target");
    exchange.sendJson(
        new JsonObject()
            .set("url", downloadLinks.createLink(getToken(exchange.request()), target)));
  }

  private void openSession(Exchange exchange) throws IOException {
    exchange.sendJson(
        new JsonObject().set("session", sessions.openSession(getCredential(exchange.request()))));
  }

  private void closeSession(Exchange exchange) {
    sessions.closeSession(getCredential(exchange.request()));
    exchange.sendNoContent();
  }

  private String getToken(Request request) {
    return sessions.resolveToken(getCredential(request));
  }

  private static String getCredential(Request request) {
    String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new KeymineException(
          ErrorCode.UNAUTHENTICATED, "The request has no 'Authorization: Bearer TOKEN' header");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  private static void sendError(
      ErrorResponse error, Request request, Response response, Callback callback) {
    response.setStatus(error.status());
    HttpFields.Mutable headers = response.getHeaders();
    headers.remove(HttpHeader.TRANSFER_ENCODING);
    headers.remove(HttpHeader.CONTENT_LENGTH);
    headers.put(HttpHeader.CONTENT_TYPE, Exchange.JSON_TYPE);
    if (error.status() == HttpStatus.UNAUTHORIZED_401) {
      headers.put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
    }
    Callback afterResponse = callback;
    if (Exchange.hasOpenedFile(request)) {
      // Most clients read no response until they have sent the whole request.
      Callback afterBody = Callback.from(callback::succeeded, _ -> callback.succeeded());
      afterResponse =
          Callback.from(() -> Content.Source.consumeAll(request, afterBody), callback::failed);
    } else if (!request.consumeAvailable()) {
      // The unread rest of the request body makes the connection unusable for another request.
      headers.put(HttpHeader.CONNECTION, "close");
    }
    response.write(true, StandardCharsets.UTF_8.encode(error.body().format()), afterResponse);
  }
}
