package dev.keymine.cli.profile;

import dev.keymine.api.JobColumnTypes;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.result.RuleReport;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The table and the job options that {@code check} and {@code violations} share. */
final class RuleJobOptions {
  @Parameters(paramLabel = "PATH", description = "Files, directories or globs on this machine.")
  private List<String> patterns = new ArrayList<>();

  @Option(names = "--snapshot", paramLabel = "NAME", description = "A snapshot on a cluster.")
  private @Nullable String snapshotName;

  @Option(
      names = "--snapshot-id",
      paramLabel = "ID",
      description = "Refuse a snapshot with another id.")
  private @Nullable String snapshotId;

  @Option(
      names = "--nulls",
      paramLabel = "equal|distinct|skip",
      description =
          "Whether NULL equals NULL; skip omits rows with a NULL on the left. Default: equal, but violations asks before it lists a NULL key.")
  private RuleSettings.@Nullable NullMode nulls;

  @Mixin private final SubmitOptions submit = new SubmitOptions();

  /** Returns the job's options, of which {@code task} has the command's own, as in the API. */
  JobOptions toJobOptions(JsonObject task) {
    OptionChecks.require(
        patterns.isEmpty() != (snapshotName == null), "Give either PATH... or --snapshot NAME");
    OptionChecks.require(
        snapshotId == null || snapshotName != null, "--snapshot-id needs --snapshot NAME");
    return submit.toJobOptions(task.set("nulls", nulls));
  }

  /**
   * Returns those of the command's arguments that name the table of {@code listing}, and the
   * cluster that has it.
   */
  List<String> listTableArguments(CommandLine command, JobOptions options, JsonObject listing) {
    List<String> arguments =
        new ArrayList<>(snapshotName == null ? patterns : List.of("--snapshot", snapshotName));
    CommandSpec tableOptions = CommandSpec.create();
    new ClientOptions().addOptionsTo(tableOptions);
    FileSetOptions inputOptions = new FileSetOptions();
    inputOptions.addOptionsTo(tableOptions);
    Set<String> optionNames = tableOptions.optionsMap().keySet();
    command.getParseResult().matchedOptionsSet().stream()
        .filter(option -> optionNames.contains(option.longestName()))
        // The listing has the declarations that its rule needs.
        .filter(option -> !option.longestName().equals(FileSetOptions.COLUMN_TYPE_OPTION))
        .filter(option ->
            !inputOptions.listCsvOptions().contains(tableOptions.findOption(option.longestName()))
                || readsCsv(listing))
        .forEach(option -> {
          if (option.typeInfo().isBoolean()) {
            String name = option.longestName();
            arguments.add(
                Objects.equals(option.getValue(), true) ? name : "--no-" + name.substring(2));
          } else {
            option
                .originalStringValues()
                .forEach(value -> arguments.add(option.longestName() + "=" + value));
          }
        });
    JobColumnTypes.formatFilterTypes(options, submit.findFilter())
        .forEach(type -> arguments.add(FileSetOptions.COLUMN_TYPE_OPTION + "=" + type));
    return arguments;
  }

  /** A listing without a CSV table refuses the CSV options of the contract's other tables. */
  private boolean readsCsv(JsonObject listing) {
    String referencedPath =
        listing.getObject("violations").getObject("references").findString("snapshot");
    return isLocal()
        && (!LocalTables.isParquet(patterns)
            || (referencedPath != null && !LocalTables.isParquet(List.of(referencedPath))));
  }

  boolean isLocal() {
    return snapshotName == null;
  }

  /** Refuses an {@code output} file that belongs to a table of the job. */
  void checkNotInput(String option, @Nullable Path output, JobOptions options) throws IOException {
    if (isLocal()) {
      InputFiles.checkNotInTable(option, output, patterns);
      for (String pattern : listReferencedPaths(options)) {
        InputFiles.checkNotInTable(option, output, List.of(pattern));
      }
    }
  }

  private List<String> listReferencedPaths(JobOptions options) {
    return Objects.requireNonNull(options.task()).listSnapshotNames(LocalTables.getName(patterns));
  }

  RuleReport runLocally(JobOptions options, OutputStream rowOutput, ProcessEnvironment environment)
      throws IOException {
    return submit.runLocally(patterns, options, rowOutput, environment);
  }

  SubmitOptions.FinishedJob runOnCluster(JobOptions options, ProcessEnvironment environment)
      throws IOException {
    return submit.runOnCluster(
        Objects.requireNonNull(snapshotName), snapshotId, options, environment);
  }

  /** The reader of YAML knows the byte order marks that editors on Windows write. */
  static String readContract(String contractFile) throws IOException {
    Path file = Path.of(contractFile);
    OptionChecks.require(
        Files.isReadable(file) && !Files.isDirectory(file), "Cannot read --contract " + file);
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      return reader.readAllAsString();
    } catch (CharacterCodingException e) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT, "--contract " + file + " is neither UTF-8 nor UTF-16", e);
    }
  }
}
