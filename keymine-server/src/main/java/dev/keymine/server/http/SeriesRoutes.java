package dev.keymine.server.http;

import dev.keymine.client.json.JsonObject;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.SeriesOperations.LoadView;
import dev.keymine.server.service.SeriesOperations.SeriesView;
import java.io.IOException;
import java.util.List;

/** Lists, sets and deletes the series of {@code row_count_change}. */
record SeriesRoutes(ClusterService service) {
  List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/series", this::listSeries),
        Route.create("PUT", "/series/{name}", this::setBaseline, "owner")
            .withReplay((exchange, _) -> sendSeries(exchange)),
        Route.create("DELETE", "/series/{name}", this::deleteSeries, "owner")
            .withReplay(Route.Replay.NO_CONTENT));
  }

  private void listSeries(Exchange exchange) throws IOException {
    exchange.sendList(
        "series",
        service.getSeriesOperations().listSeries(exchange.getCaller()),
        SeriesRoutes::encodeSeries);
  }

  private void setBaseline(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("snapshot", "snapshot_id", "row_count");
    SeriesView series =
        service
            .getSeriesOperations()
            .setBaseline(
                exchange.getCaller(),
                exchange.query().findString("owner"),
                exchange.pathVariable(),
                body.findString("snapshot"),
                body.findString("snapshot_id"),
                body.hasValue("row_count")
                    ? body.getLong("row_count", 0, Long.MAX_VALUE, 0)
                    : null);
    exchange.sendJson(encodeSeries(series));
  }

  private void sendSeries(Exchange exchange) throws IOException {
    SeriesView series =
        service
            .getSeriesOperations()
            .getSeries(
                exchange.getCaller(),
                exchange.query().findString("owner"),
                exchange.pathVariable());
    exchange.sendJson(encodeSeries(series));
  }

  private void deleteSeries(Exchange exchange) {
    service
        .getSeriesOperations()
        .deleteSeries(
            exchange.getCaller(), exchange.query().findString("owner"), exchange.pathVariable());
    exchange.sendNoContent();
  }

  private static JsonObject encodeSeries(SeriesView series) {
    return new JsonObject()
        .set("name", series.name())
        .set("owner", series.ownerName())
        .set("baseline", series.baseline() == null ? null : encodeLoad(series.baseline()))
        .set("candidates", series.candidates().stream().map(SeriesRoutes::encodeLoad).toList());
  }

  private static JsonObject encodeLoad(LoadView load) {
    return new JsonObject().set("snapshot", load.snapshotName()).set("row_count", load.rowCount());
  }
}
