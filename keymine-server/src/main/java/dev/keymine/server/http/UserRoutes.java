package dev.keymine.server.http;

import dev.keymine.client.json.ClusterJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.UserOperations;
import dev.keymine.server.state.RequestKey;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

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
    setToken(
        exchange,
        body,
        token ->
            manageUsers(exchange)
                .addUser(ClusterJson.decodeUser(body.getString("name"), body), token));
  }

  private void revokeUser(Exchange exchange) {
    manageUsers(exchange).revokeUser(exchange.pathVariable());
    exchange.sendNoContent();
  }

  private void rotateToken(Exchange exchange) throws IOException {
    setToken(
        exchange,
        exchange.readBody().allowOnly("token"),
        token -> manageUsers(exchange).rotateToken(exchange.pathVariable(), token));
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
    exchange.sendJson(new JsonObject().set("token", exchange.readBody().getString("token")));
  }

  /** A generated token could not be sent again, so its request has no key. */
  private static void setToken(Exchange exchange, JsonObject body, Consumer<String> change)
      throws IOException {
    String chosen = body.findString("token");
    String token = Objects.requireNonNullElseGet(chosen, Identifiers::generateToken);
    exchange.sendJson(
        RequestKey.callWithKey(
            chosen == null ? null : RequestKey.findCurrent(),
            () -> {
              change.accept(token);
              return new JsonObject().set("token", token);
            }));
  }
}
