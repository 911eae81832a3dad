package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select items of a result. */
public final class FilterOptions {
  @Option(names = "--kind", paramLabel = "key|fd", description = "Only keys, or only dependencies.")
  private @Nullable ItemKind kind;

  @Option(
      names = "--level",
      paramLabel = "K|J-K",
      description = "Only items with K, or J to K, columns on the left; '3-' is 3 or more.")
  private String levels = "0-";

  @Option(
      names = "--column",
      paramLabel = "A,B",
      description = "Only items with all these columns, on either side.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--lhs",
      paramLabel = "A,B",
      description = "Only items with all these columns on the left.")
  private List<String> lhsColumns = new ArrayList<>();

  @Option(names = "--rhs", paramLabel = "C", description = "Only dependencies that determine C.")
  private @Nullable String rhsColumn;

  public ItemFilter toItemFilter() {
    OptionChecks.require(
        levels.matches("\\d{1,9}(-\\d{0,9})?"),
        "--level must be a number or a range such as 2-4, not '" + levels + "'");
    int dash = levels.indexOf('-');
    return new ItemFilter(
        kind,
        Integer.parseInt(dash < 0 ? levels : levels.substring(0, dash)),
        levels.endsWith("-") ? Integer.MAX_VALUE : Integer.parseInt(levels.substring(dash + 1)),
        ColumnLists.parseLists(columns),
        ColumnLists.parseLists(lhsColumns),
        rhsColumn);
  }
}
