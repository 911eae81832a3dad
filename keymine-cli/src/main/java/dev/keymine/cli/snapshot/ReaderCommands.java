package dev.keymine.cli.snapshot;

import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands that change the readers of a snapshot. */
final class ReaderCommands {
  private ReaderCommands() {}

  /** Sends the user names in one field of the request, and prints the resulting readers. */
  abstract static class ChangeReaders extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the snapshot.")
    String name = "";

    @Parameters(
        index = "1..*",
        arity = "1..*",
        split = ",",
        paramLabel = "USER",
        description = "User names; '*' is every user.")
    List<String> userNames = new ArrayList<>();

    private final String fieldName;

    ChangeReaders(String fieldName) {
      this.fieldName = fieldName;
    }

    @Override
    protected int execute(ApiClient client) {
      List<String> readers =
          client
              .send(
                  ApiRequest.create("POST", "snapshots", name, "readers")
                      .withBody(new JsonObject().set(fieldName, userNames)))
              .getStrings("readers");
      getEnvironment()
          .printMessage(
              "Readers of snapshot %s: %s"
                  .formatted(name, readers.isEmpty() ? "none" : String.join(", ", readers)));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "grant",
      description = "Let users profile one of your snapshots, and read its rows and results.",
      footerHeading = "%nExample:%n",
      footer = "  keymine snapshot grant shipments ana ben")
  static final class Grant extends ChangeReaders {
    Grant() {
      super("add");
    }
  }

  @Command(
      name = "revoke",
      description = "Remove readers from one of your snapshots.",
      footerHeading = "%nExample:%n",
      footer = "  keymine snapshot revoke shipments ben")
  static final class Revoke extends ChangeReaders {
    Revoke() {
      super("remove");
    }
  }
}
