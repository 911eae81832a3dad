package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.json.JsonObject;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultItem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read a stored result: format, filters and paging. */
public final class QueryOptions {
  private static final int DEFAULT_LIMIT = 100;

  @Mixin private final OutputOptions output = new OutputOptions();
  @Mixin private final FilterOptions filterOptions = new FilterOptions();

  @Option(names = "--offset", paramLabel = "N", description = "List a page that skips N items.")
  private @Nullable Long offset;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List a page of N items, smallest first. Default: 100, if there is a filter.")
  private @Nullable Integer limit;

  @Option(names = "--json", description = "Print the summary or the page as one JSON object.")
  private boolean json;

  /** Writes a listing of violations to {@code --output}, or prints it as CSV. */
  public void writeViolations(OutputFile.ContentWriter source, ProcessEnvironment environment)
      throws IOException {
    OptionChecks.require(
        offset == null
            && limit == null
            && !json
            && filterOptions.toItemFilter().equals(ItemFilter.ALL)
            && output.appliesToListing(),
        "A stored listing is printed whole as CSV, or saved by --output FILE.csv or FILE.parquet;"
            + " 'keymine violations' has the options that select rows and columns");
    Path file = output.getOutputFile();
    if (file != null) {
      ViolationOutput.checkFile(file);
    }
    ViolationOutput.writeRows(source, file, environment);
  }

  String deriveTableName(String path) {
    return output.deriveTableName(path);
  }

  public void printResult(
      ResultSource result, String defaultTableName, ProcessEnvironment environment)
      throws IOException {
    ItemFilter filter = filterOptions.toItemFilter();
    boolean paged = offset != null || limit != null;
    OptionChecks.require(
        !(output.hasFormat() && (paged || json)),
        "--format prints the whole result, so it excludes --offset, --limit and --json");
    output.checkOptionsExceptFormat();
    output.saveResult(result);
    if (!output.hasFormat() && (paged || !filter.equals(ItemFilter.ALL))) {
      printPage(
          result.readPage(
              filter,
              Objects.requireNonNullElse(offset, 0L),
              Objects.requireNonNullElse(limit, DEFAULT_LIMIT)),
          environment);
    } else if (json) {
      environment.printLine(result.readSummary(output.getTop()).format());
    } else {
      output.printResult(result, defaultTableName, filter, environment);
    }
  }

  private void printPage(JsonObject page, ProcessEnvironment environment) throws IOException {
    if (json) {
      environment.printLine(page.format());
      return;
    }
    List<String> lines =
        page.getObjects("items").stream()
            .map(item ->
                new ResultItem(
                        item.getString("kind"), item.getStrings("lhs"), item.findString("rhs"))
                    .formatText())
            .toList();
    long totalCount = page.getLong("total_count");
    if (!lines.isEmpty()) {
      environment.printLine(String.join("\n", lines));
    }
    if (lines.isEmpty() || lines.size() < totalCount) {
      long nextOffset = page.getLong("offset") + lines.size();
      environment.printMessage(
          "Listed "
              + lines.size()
              + " of "
              + TextTable.formatCount(totalCount)
              + " matching items"
              + (nextOffset < totalCount ? "; next page: --offset " + nextOffset : ""));
    }
  }
}
