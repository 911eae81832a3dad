package dev.keymine.cli.admin;

import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster force-rejoin}. */
@Command(
    name = "force-rejoin",
    description = {
      "Continue from the most recent state of the coordinators that answer.",
      "Changes that only the others, or damaged or replaced disks, had are lost for good: snapshots, jobs and results may be missing, and deleted ones, revoked users and removed readers may be back."
    },
    footerHeading = "%nExample:%n",
    footer = "  keymine cluster force-rejoin --without coordinator-2 --accept-data-loss")
public final class ForceRejoinCommand extends ClientCommand {
  @Option(
      names = "--without",
      split = ",",
      paramLabel = "ID",
      description = "Every coordinator that does not answer.")
  List<String> excludedIds = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      required = true,
      description = "Confirm that acknowledged snapshots, jobs, results and users may be lost.")
  boolean acceptsDataLoss;

  @Override
  protected int execute(ApiClient client) {
    // One of another version or cluster still answers, and would refuse.
    client.excludeCoordinators(excludedIds);
    JsonObject body =
        new JsonObject().set("without", excludedIds).set("accept_data_loss", acceptsDataLoss);
    JsonObject reply =
        client.send(ApiRequest.create("POST", "coordinators", "force-rejoin").withBody(body));
    List<String> rejoiningIds = reply.getStrings("rejoining");
    if (!rejoiningIds.isEmpty()) {
      getEnvironment().printMessage("Rejoining: " + String.join(", ", rejoiningIds));
    }
    getEnvironment()
        .printMessage(
            "The cluster continues from the most recent state of the coordinators that answered. Later changes are lost:"
                + " snapshots, jobs, results and users may be missing, and deleted ones, revoked users and removed readers may be back."
                + " Review 'keymine user list' and 'keymine snapshot list'");
    for (String id : excludedIds) {
      getEnvironment()
          .printMessage(
              "Empty the state directory of "
                  + id
                  + ", except for its subdirectory 'files', before it starts again: that may have the last copy of a result");
    }
    return ExitStatus.SUCCESS;
  }
}
