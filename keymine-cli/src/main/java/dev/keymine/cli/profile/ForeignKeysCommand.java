package dev.keymine.cli.profile;

import dev.keymine.api.JobType;
import dev.keymine.api.snapshot.VersionedName;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.result.TableFileName;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine foreign-keys}. */
@Command(
    name = "foreign-keys",
    description = {
      "Find and rank the foreign keys among some tables, with exact orphan counts.",
      TablesCommand.TABLE_HELP
    },
    sortOptions = false,
    customSynopsis = "keymine foreign-keys [NAME=]TABLE... [OPTIONS]",
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine foreign-keys shipments/ customers.csv depots.csv",
      "  keymine foreign-keys shipments customers depots --max-error 0 --format sql"
    })
public final class ForeignKeysCommand extends TablesCommand {
  private static final Pattern NAME_PREFIX = Pattern.compile("^[\\w.]+=");

  @Parameters(
      arity = "1..*",
      paramLabel = "[NAME=]TABLE",
      description =
          "A table. NAME is for the report and the exports; by default, it lacks a file's extension or a snapshot's date.")
  private List<String> arguments = new ArrayList<>();

  @Option(
      names = "--max-error",
      paramLabel = "N|P%",
      description =
          "The most orphan rows of an inclusion. Default: 1%% of its rows without a NULL.")
  private @Nullable String maxError;

  @Option(
      names = "--key",
      paramLabel = "NAME=A,B",
      description = "A further composite key of a table. It can be repeated.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--no-profile-keys",
      description = "Take no composite keys from the tables' profiles.")
  private boolean ignoresProfiles;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "summary (default), json, jsonl, csv, sql, dbt, contract or mermaid.")
  private String format = "summary";

  @Option(names = "--json", description = "The same as --format json.")
  private boolean json;

  @Option(
      names = "--top",
      paramLabel = "N",
      description =
          "How many foreign keys an export has, and how many other inclusions the summary has.")
  private @Nullable Integer top;

  @Override
  public Integer call() throws IOException {
    List<String> sources = arguments.stream().map(ForeignKeysCommand::removeName).toList();
    List<String> defaultNames =
        sources.stream()
            .map(source ->
                arePaths(sources)
                    ? TableFileName.parse(source).getFirstCandidate()
                    : VersionedName.parseName(source).tableName())
            .toList();
    ReportFormat reportFormat = ReportFormat.parse(json ? "json" : format, JobType.FOREIGN_KEYS);
    boolean exportsTableNames =
        reportFormat == ReportFormat.SQL || reportFormat == ReportFormat.DBT;
    JsonObject tables = new JsonObject();
    for (int i = 0; i < sources.size(); i++) {
      String argument = arguments.get(i);
      String name =
          Collections.frequency(defaultNames, defaultNames.get(i)) == 1
                  && !defaultNames.get(i).isEmpty()
              ? defaultNames.get(i)
              : argument;
      if (!argument.equals(sources.get(i))) {
        name = argument.substring(0, argument.indexOf('='));
      } else if (exportsTableNames && arePaths(sources)) {
        TableFileName.parse(argument).checkUnambiguous("NAME=" + argument);
      }
      OptionChecks.require(!tables.hasValue(name), "Two tables have the name " + name);
      tables.set(name, sources.get(i));
    }
    JsonObject search =
        new JsonObject()
            .set("tables", List.copyOf(tables.keySet()))
            .set("max_error", maxError)
            .set("keys", keys.stream().map(ForeignKeysCommand::parseKey).toList())
            .set("profile_keys", !ignoresProfiles);
    return printReport(
        sources,
        new JsonObject().set("foreign_keys", search).set("tables", tables),
        reportFormat,
        OptionChecks.getAtLeast("--top", top, 1, 0));
  }

  /** A path can start with a partition directory, such as {@code day=1}. */
  private static String removeName(String argument) {
    return new File(argument.split("/", 2)[0]).exists()
        ? argument
        : NAME_PREFIX.matcher(argument).replaceFirst("");
  }

  private static JsonObject parseKey(String text) {
    String[] parts = text.split("=", 2);
    OptionChecks.require(parts.length == 2, "--key must be NAME=A,B: " + text);
    return new JsonObject()
        .set("table", parts[0])
        .set("columns", ColumnLists.parseLists(List.of(parts[1])));
  }
}
