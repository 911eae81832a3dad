package dev.keymine.cli.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.ApiClient;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.DatabaseJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.SnapshotJson;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code snapshot} commands. */
@Command(
    name = "snapshot",
    description = "Name a fixed set of shard files on a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      SnapshotCommand.Create.class,
      SnapshotCommand.ListSnapshots.class,
      SnapshotCommand.Show.class,
      ReaderCommands.Grant.class,
      ReaderCommands.Revoke.class,
      SnapshotCommand.Delete.class
    },
    footerHeading = "%nExample:%n",
    footer = "  keymine snapshot create shipments --path 'shipments/*.parquet' --expect-shards 200")
public final class SnapshotCommand {
  /** A command on one snapshot. */
  abstract static class SingleSnapshotCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the snapshot.")
    String name = "";
  }

  @Command(
      name = "create",
      description = "Scan the shards and record their locations, checksums and row counts.",
      sortOptions = false,
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine snapshot create shipments --path 'shipments/*.csv' --expect-shards 200",
        "  keymine snapshot create freight --database-shards shards.yml --source-table shipments",
        "  keymine snapshot create orders --manifest orders.json --readers '*'",
        "",
        "A manifest lists each shard with the locations of its replicas:",
        "  {\"shards\": [{\"id\": \"s0\", \"locations\": [",
        "    {\"worker\": \"worker-0\", \"path\": \"orders/0.csv\"},",
        "    {\"worker\": \"worker-1\", \"path\": \"orders/0.csv\"}]}]}"
      })
  static final class Create extends SingleSnapshotCommand {
    @Option(
        names = "--path",
        paramLabel = "GLOB",
        description =
            "What every worker lists under its data root, a Delta or Iceberg table, s3://BUCKET/KEY, or the URL of a database shard. Repeatable.")
    List<String> patterns = new ArrayList<>();

    @Option(names = "--manifest", paramLabel = "FILE", description = "Explicit shards, as JSON.")
    @Nullable Path manifestFile;

    @Option(
        names = "--database-shards",
        paramLabel = "FILE",
        description =
            "The url of each database shard, and optionally its table and worker, as YAML.")
    @Nullable Path databaseShardsFile;

    @Mixin final FileSetOptions inputOptions = new FileSetOptions();

    @Option(
        names = "--readers",
        paramLabel = "USER",
        split = ",",
        description = "Who else may profile it and read its rows and results; '*' is everyone.")
    List<String> readers = new ArrayList<>();

    @Option(
        names = "--request-id",
        paramLabel = "ID",
        description = "A repeated ID succeeds if the snapshot exists and its files are unchanged.")
    @Nullable String requestId;

    @Option(names = "--json", description = "Print the snapshot as one JSON object.")
    boolean json;

    @Override
    protected int execute(ApiClient client) throws IOException {
      if (databaseShardsFile != null) {
        patterns.addAll(readDatabaseShards(databaseShardsFile));
      }
      SnapshotDefinition definition =
          inputOptions.defineSnapshot(
              name, patterns, manifestFile == null ? List.of() : readManifest(manifestFile));
      JsonObject snapshot;
      try (JobReporter reporter = new JobReporter(getEnvironment())) {
        reporter.showActivity("scan");
        snapshot = new RemoteSnapshots(client).createSnapshot(definition, readers, requestId);
        inputOptions.reportSkippedLines(snapshot, reporter);
        reporter.reportDatabase(
            snapshot.hasValue("database") ? snapshot.getObject("database") : null);
      }
      if (json) {
        getEnvironment().printLine(snapshot.format());
      } else {
        getEnvironment()
            .printMessage(
                "Created snapshot %s (rows: %s, columns: %s, shards: %s, id: %s)"
                    .formatted(
                        name,
                        TextTable.formatCount(snapshot.getLong("row_count")),
                        snapshot.getList("columns").size(),
                        snapshot.getLong("shard_count"),
                        snapshot.getString("id")));
      }
      return ExitStatus.SUCCESS;
    }

    private static List<String> readDatabaseShards(Path file) throws IOException {
      try {
        List<String> urls = DatabaseJson.parseShards(Files.readString(file));
        OptionChecks.require(!urls.isEmpty(), "it lists no shard");
        return urls;
      } catch (KeymineException failure) {
        throw new KeymineException(
            failure.getCode(), "--database-shards " + file + ": " + failure.getMessage(), failure);
      }
    }

    private static List<ManifestShard> readManifest(Path file) throws IOException {
      try {
        return SnapshotJson.decodeManifest(
            JsonObject.parse(Files.readAllBytes(file)).allowOnly("shards"));
      } catch (KeymineException failure) {
        throw new KeymineException(
            failure.getCode(),
            "Manifest "
                + file
                + ": "
                + failure.getMessage()
                + " (see 'keymine snapshot create --help')",
            failure);
      }
    }
  }

  @Command(
      name = "list",
      description = "List the snapshots.",
      footerHeading = "%nExample:%n",
      footer = "  keymine snapshot list --json | jq -r '.snapshots[].name'")
  static final class ListSnapshots extends ListCommand {
    ListSnapshots() {
      super(
          "snapshots",
          "name",
          "id",
          "owner",
          "row_count",
          "shard_count",
          "size_bytes",
          "created_at");
    }
  }

  @Command(
      name = "show",
      description = "Print the columns and shards of a snapshot.",
      footerHeading = "%nExample:%n",
      footer = "  keymine snapshot show shipments")
  static final class Show extends SingleSnapshotCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    protected int execute(ApiClient client) throws IOException {
      JsonObject snapshot = new RemoteSnapshots(client).getSnapshot(name);
      getEnvironment().printLine(json ? snapshot.format() : formatSnapshot(snapshot));
      return ExitStatus.SUCCESS;
    }

    private static String formatSnapshot(JsonObject snapshot) {
      List<List<String>> fields = new ArrayList<>();
      for (String field :
          List.of("name", "id", "owner", "readers", "created_at", "row_count", "size_bytes")) {
        fields.add(List.of(field, TextTable.formatValue(snapshot.get(field))));
      }
      snapshot
          .getObject("source")
          .forEach((field, value) -> {
            if (value != null) {
              fields.add(List.of(field, value.toString()));
            }
          });
      if (snapshot.hasValue("upload")) {
        fields.add(List.of("expires_at", snapshot.getObject("upload").getString("expires_at")));
      }
      if (snapshot.hasValue("database")) {
        JsonObject database = snapshot.getObject("database");
        fields.add(List.of("consistency", database.getString("consistency")));
        fields.add(List.of("primary_key", TextTable.formatValue(database.get("primary_key"))));
        for (JsonObject shard : database.getObjects("shards")) {
          fields.add(
              List.of(
                  "log_position",
                  shard.getString("shard")
                      + " "
                      + TextTable.formatValue(shard.get("log_position"))));
        }
      }
      if (snapshot.hasValue("csv_dialect")) {
        fields.add(List.of("csv_dialect", snapshot.getObject("csv_dialect").format()));
      }
      List<JsonObject> columns = snapshot.getObjects("columns");
      for (int index = 0; index < columns.size(); index++) {
        columns.get(index).set("index", index);
      }
      List<JsonObject> shards = snapshot.getObjects("shards");
      for (JsonObject shard : shards) {
        shard.set(
            "workers",
            shard.getObjects("locations").stream().map(copy -> copy.getString("worker")).toList());
      }
      return String.join(
          "\n\n",
          TextTable.formatRows(fields),
          TextTable.formatObjects(columns, List.of("index", "name", "type", "unsupported_reason")),
          TextTable.formatObjects(shards, List.of("id", "row_count", "size_bytes", "workers")));
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete one of your snapshots, unless a job uses it. Its results stay, and so do its files unless they were uploaded.",
      footerHeading = "%nExample:%n",
      footer = "  keymine snapshot delete shipments")
  static final class Delete extends SingleSnapshotCommand {
    @Override
    protected int execute(ApiClient client) {
      RemoteSnapshots snapshots = new RemoteSnapshots(client);
      snapshots.deleteSnapshot(snapshots.getSnapshot(name));
      return ExitStatus.SUCCESS;
    }
  }
}
