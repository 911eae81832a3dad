package dev.keymine.server.http;

import dev.keymine.client.json.ClusterJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.UserOperations;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** Manages users and their tokens, and confirms them after a restore. */
record UserRoutes(ClusterService service) {
  List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/user", this::getCaller),
        Route.create("GET", "/users", this::listUsers),
        Route.create("POST", "/users", this::addUser).withReplay(UserRoutes::replayToken),
        Route.create("DELETE", "/users/{name}", this::revokeUser)
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("POST", "/users/{name}/token", this::rotateToken)
            .withReplay(UserRoutes::replayToken),
        Route.create("PUT", "/users/{name}/permissions", this::setPermissions)
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("POST", "/users/{name}/confirm", this::confirmAccess)
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("GET", "/unconfirmed", this::listUnconfirmed));
  }

  private void getCaller(Exchange exchange) throws IOException {
    exchange.sendJson(ClusterJson.encodeUser(exchange.getCaller()));
  }

  private void listUsers(Exchange exchange) throws IOException {
    exchange.sendList("users", service.listUsers(exchange.getCaller()), ClusterJson::encodeUser);
  }

  private void addUser(Exchange exchange) throws IOException {
    JsonObject body =
        exchange
            .readBody()
            .allowOnly("name", "admin", "high_priority", "paths", "monitor", "token");
    String token = selectToken(exchange, body);
    manageUsers(exchange).addUser(ClusterJson.decodeUser(body.getString("name"), body), token);
    exchange.sendJson(new JsonObject().set("token", token));
  }

  private void revokeUser(Exchange exchange) {
    manageUsers(exchange).revokeUser(exchange.pathVariable());
    exchange.sendNoContent();
  }

  private void rotateToken(Exchange exchange) throws IOException {
    String token = selectToken(exchange, exchange.readBody().allowOnly("token"));
    manageUsers(exchange).rotateToken(exchange.pathVariable(), token);
    exchange.sendJson(new JsonObject().set("token", token));
  }

  private void setPermissions(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("admin", "high_priority", "paths", "monitor");
    manageUsers(exchange).setPermissions(ClusterJson.decodeUser(exchange.pathVariable(), body));
    exchange.sendNoContent();
  }

  private void confirmAccess(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("without_snapshots");
    manageUsers(exchange)
        .confirmAccess(exchange.pathVariable(), body.getStrings("without_snapshots"));
    exchange.sendNoContent();
  }

  private void listUnconfirmed(Exchange exchange) throws IOException {
    exchange.sendList(
        "unconfirmed",
        manageUsers(exchange).listUnconfirmed(),
        access ->
            ClusterJson.encodePermissions(access.user())
                .set("name", access.user().name())
                .set("reader_of", access.snapshotNames()));
  }

  private UserOperations manageUsers(Exchange exchange) {
    return service.manageUsers(exchange.getCaller());
  }

  private static void replayToken(Exchange exchange, String reply) throws IOException {
    exchange.sendJson(new JsonObject().set("token", selectToken(exchange, exchange.readBody())));
  }

  private static String selectToken(Exchange exchange, JsonObject body) {
    if (!body.hasValue("token")
        && exchange.request().getHeaders().contains(IdempotentRequest.KEY_HEADER)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "With an Idempotency-Key, 'token' is required: a generated one could not be sent again");
    }
    return Objects.requireNonNullElseGet(body.findString("token"), Identifiers::generateToken);
  }
}
