package dev.keymine.testing.warehouse;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of every command that computes the rows of a table. */
final class TableOptions {
  private static final long MAX_ROW_COUNT = 1_000_000_000_000L;
  private static final int MAX_THREAD_COUNT = 4096;

  enum Variant {
    PLANTED,
    NATURAL
  }

  @Option(
      names = "--schema-seed",
      required = true,
      paramLabel = "S",
      description = "Selects the columns, rules and values.")
  long schemaSeed;

  @Option(
      names = "--rows",
      required = true,
      paramLabel = "N",
      description = "The row count of night 0.")
  long rowCount;

  @Option(
      names = "--variant",
      paramLabel = "planted|natural",
      description = "Whether pairs of rows refute the accidental items (default: planted).")
  Variant variant = Variant.PLANTED;

  @Option(names = "--columns", paramLabel = "C", description = "From 20 to 120 (default: 60).")
  int columnCount = 60;

  @Option(
      names = "--night",
      paramLabel = "T",
      description = "From 0 (default) to 60. Each night adds files.")
  int lastNight;

  @Option(names = "--threads", paramLabel = "N", description = "Default: all cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec spec;

  /** Validates the options, and returns the design that they select. */
  TableDesign drawDesign() {
    checkRange("--rows", rowCount, 1, MAX_ROW_COUNT);
    checkRange(
        "--columns", columnCount, TableDesign.MIN_COLUMN_COUNT, TableDesign.MAX_COLUMN_COUNT);
    checkRange("--night", lastNight, 0, TableDesign.MAX_NIGHT);
    checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    return TableDesign.drawDesign(schemaSeed, columnCount, rowCount);
  }

  Table createTable(TableDesign design) {
    Set<ColumnSet> differences =
        variant == Variant.PLANTED ? design.findArmstrongDifferences() : Set.of();
    checkRange(
        "--rows for this --schema-seed and --columns",
        rowCount,
        Table.computeMinimumRowCount(differences.size()),
        MAX_ROW_COUNT);
    return new Table(design, differences, rowCount, schemaSeed);
  }

  void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createUsageError(
          "%s must be from %d to %d: %d".formatted(option, minimum, maximum, value));
    }
  }

  ParameterException createUsageError(String message) {
    return new ParameterException(getCommandLine(), message);
  }

  CommandLine getCommandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
