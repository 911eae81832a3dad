package dev.keymine.cli.client;

import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/** A command that prints a list from the API, as a table or as JSON. */
public abstract class ListCommand extends ClientCommand {
  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  private final String listName;
  private final List<String> fieldNames;

  /** Lists {@code /api/v1/listName}, with one table column for each of {@code fieldNames}. */
  protected ListCommand(String listName, String... fieldNames) {
    this.listName = listName;
    this.fieldNames = List.of(fieldNames);
  }

  protected ApiRequest addParameters(ApiRequest request) {
    return request;
  }

  /** Returns a listed object with its fields as the table shows them. */
  protected JsonObject formatFields(JsonObject object) {
    return object;
  }

  @Override
  protected final int execute(ApiClient client) throws IOException {
    JsonObject response = client.send(addParameters(ApiRequest.create("GET", listName)));
    getEnvironment()
        .printLine(
            json
                ? response.format()
                : TextTable.formatObjects(
                    response.getObjects(listName).stream().map(this::formatFields).toList(),
                    fieldNames));
    if (!json && response.hasValue("next_page_token")) {
      getEnvironment()
          .printMessage("More follow; add --page-token " + response.getString("next_page_token"));
    }
    return ExitStatus.SUCCESS;
  }
}
