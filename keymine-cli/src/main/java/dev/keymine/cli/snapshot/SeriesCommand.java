package dev.keymine.cli.snapshot;

import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code series} commands. */
@Command(
    name = "series",
    description = "Set, list and delete the baselines of row_count_change.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      SeriesCommand.SetBaseline.class,
      SeriesCommand.ListSeries.class,
      SeriesCommand.Delete.class
    },
    footerHeading = "%nExample:%n",
    footer = "  keymine series set shipments --snapshot shipments-2027-01-07")
public final class SeriesCommand {
  abstract static class ChangeCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the series.")
    String seriesName = "";

    @Option(
        names = "--owner",
        paramLabel = "USER",
        description = "The user whose series it is (admins only). Default: you.")
    @Nullable String ownerName;

    ApiRequest createRequest(String method) {
      return ApiRequest.create(method, "series", seriesName).withParameter("owner", ownerName);
    }
  }

  @Command(
      name = "set",
      description = "Start a series, accept an intended change, or resolve a dispute.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine series set shipments --snapshot shipments-2027-01-07",
        "  keymine series set shipments --rows 500000 --owner nightly"
      })
  static final class SetBaseline extends ChangeCommand {
    @Option(
        names = "--snapshot",
        paramLabel = "SNAPSHOT",
        description = "The snapshot that the next check compares with.")
    @Nullable String snapshotName;

    @Option(names = "--rows", paramLabel = "N", description = "A row count instead of a snapshot.")
    @Nullable Long rowCount;

    @Override
    protected int execute(ApiClient client) {
      OptionChecks.require(
          (snapshotName == null) != (rowCount == null), "Pass either --snapshot or --rows");
      JsonObject body = new JsonObject().set("snapshot", snapshotName).set("row_count", rowCount);
      JsonObject series = client.send(createRequest("PUT").withBody(body));
      getEnvironment()
          .printMessage(
              "The baseline of series '%s' of %s is %s"
                  .formatted(
                      seriesName,
                      series.getString("owner"),
                      formatLoad(series.getObject("baseline"))));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "list",
      description = "List your series, or all as an admin, with their baselines and candidates.",
      footerHeading = "%nExample:%n",
      footer = "  keymine series list --json")
  static final class ListSeries extends ListCommand {
    ListSeries() {
      super("series", "name", "owner", "baseline", "candidates");
    }

    @Override
    protected JsonObject formatFields(JsonObject series) {
      return series
          .set(
              "baseline",
              series.hasValue("baseline") ? formatLoad(series.getObject("baseline")) : "disputed")
          .set(
              "candidates",
              series.getObjects("candidates").stream().map(SeriesCommand::formatLoad).toList());
    }
  }

  @Command(
      name = "delete",
      description = "Delete a series. Its snapshots and checks stay.",
      footerHeading = "%nExample:%n",
      footer = "  keymine series delete shipments")
  static final class Delete extends ChangeCommand {
    @Override
    protected int execute(ApiClient client) {
      client.send(createRequest("DELETE"));
      return ExitStatus.SUCCESS;
    }
  }

  private static String formatLoad(JsonObject load) {
    if (!load.hasValue("row_count")) {
      return "a snapshot that you may not read";
    }
    return TextTable.formatCount(load.getLong("row_count"))
        + " rows"
        + (load.hasValue("snapshot") ? " in " + load.getString("snapshot") : "");
  }
}
