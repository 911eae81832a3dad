package dev.keymine.cli.snapshot;

import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.InputOptionsMixin;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.ApiClient;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine upload}. */
@Command(
    name = "upload",
    description = "Copy a local file to the cluster, as a snapshot that expires.",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  keymine upload orders.csv --snapshot orders --expires 2d")
public final class UploadCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "One file, in any format that 'profile' reads.")
  Path file = Path.of("");

  @Option(
      names = "--snapshot",
      required = true,
      paramLabel = "NAME",
      description = "The name of the new snapshot.")
  String snapshotName = "";

  @Option(
      names = "--expires",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "When the snapshot is deleted; its results stay. Default: 7d; at most 365d.")
  Duration lifetime = UploadRequest.DEFAULT_LIFETIME;

  @Mixin final InputOptionsMixin inputOptions = new InputOptionsMixin();

  @Option(
      names = "--readers",
      paramLabel = "USER",
      split = ",",
      description = "Who else may profile it and read its rows and results; '*' is everyone.")
  List<String> readers = new ArrayList<>();

  @Option(names = "--json", description = "Print the snapshot as one JSON object.")
  boolean json;

  @Override
  protected int execute(ApiClient client) throws IOException {
    OptionChecks.require(
        Files.isRegularFile(file) && Files.isReadable(file),
        file + " is not a readable regular file");
    OptionChecks.require(
        lifetime.compareTo(UploadRequest.MAX_LIFETIME) <= 0, "--expires must be at most 365d");
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    UploadRequest request =
        new UploadRequest(
            snapshotName,
            String.valueOf(file.getFileName()),
            Files.size(file),
            lifetime.toMillis(),
            inputOptions.toInputOptions(),
            readers,
            UUID.randomUUID().toString());
    RemoteSnapshots snapshots = new RemoteSnapshots(client);
    JsonObject snapshot;
    try (JobReporter reporter = new JobReporter(getEnvironment())) {
      reporter.showActivity("upload");
      snapshot = snapshots.uploadFile(request, file);
      inputOptions.reportSkippedLines(snapshot, reporter);
    }
    if (!Files.getLastModifiedTime(file).equals(modifiedTime)) {
      snapshots.deleteSnapshot(snapshot);
      throw new KeymineException(ErrorCode.INVALID_INPUT, file + " changed during the upload");
    }
    if (json) {
      getEnvironment().printLine(snapshot.format());
    } else {
      getEnvironment()
          .printMessage(
              "Created snapshot %s (rows: %s, columns: %d, expires: %s)"
                  .formatted(
                      snapshotName,
                      TextTable.formatCount(snapshot.getLong("row_count")),
                      snapshot.getList("columns").size(),
                      snapshot.getObject("upload").getString("expires_at")));
    }
    return ExitStatus.SUCCESS;
  }
}
