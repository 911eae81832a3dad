package dev.keymine.testing.warehouse;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.report.model.ResultItem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/check-warehouse}: checks items on rows that it computes, without reading a table. */
@Command(
    name = "check-warehouse",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Check items for validity and minimality on all rows of a warehouse table. Exits with 1 if one is wrong.")
public final class CheckWarehouseCommand implements Callable<Integer> {
  @Mixin TableOptions options = new TableOptions();

  @Option(names = "--items", required = true, paramLabel = "FILE", description = "In jsonl format.")
  Path itemsFile = Path.of("");

  @Option(names = "--parts", paramLabel = "K", description = "Divide the checks among K processes.")
  int partCount = 1;

  @Option(names = "--part", paramLabel = "I", description = "This process's part, counted from 0.")
  int partIndex;

  @Option(
      names = "--memory",
      paramLabel = "BYTES",
      description = "The limit of the hash table (default: 60%% of the heap).")
  long memoryBytes = Runtime.getRuntime().maxMemory() / 10 * 6;

  /** One search for a witness against {@code item}, with {@code lhs} in place of its LHS. */
  private record Check(ResultItem item, List<String> lhs) {
    boolean mustHold() {
      return lhs.equals(item.lhs());
    }
  }

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new CheckWarehouseCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException {
    options.checkRange("--parts", partCount, 1, 100_000);
    options.checkRange("--part", partIndex, 0, partCount - 1L);
    options.checkRange("--memory", memoryBytes, 1 << 16, Runtime.getRuntime().maxMemory());
    Table table = options.createTable(options.drawDesign());
    long rowCount = table.getFirstRowIndex(options.lastNight + 1);
    List<Check> checks = readChecks();
    WitnessFinder finder = new WitnessFinder(table, rowCount, options.threadCount, memoryBytes);
    int checkCount = 0;
    int passedCount = 0;
    for (int index = partIndex; index < checks.size(); index += partCount) {
      checkCount++;
      passedCount += runCheck(checks.get(index), table.getSchema(), finder) ? 1 : 0;
    }
    getOutput()
        .printf(
            "%d of %d checks passed on %d rows; all parts have %d checks%n",
            passedCount, checkCount, rowCount, checks.size());
    return passedCount == checkCount ? 0 : 1;
  }

  /** Returns the checks of validity first: they read all rows, and must spread over the parts. */
  private List<Check> readChecks() throws IOException {
    List<Check> checks = new ArrayList<>();
    ObjectMapper mapper = new ObjectMapper();
    for (String line : Files.readAllLines(itemsFile)) {
      ResultItem item = mapper.readValue(line, ResultItem.class);
      checks.addFirst(new Check(item, item.lhs()));
      for (String omitted : item.lhs()) {
        checks.add(
            new Check(item, item.lhs().stream().filter(name -> !name.equals(omitted)).toList()));
      }
    }
    if (checks.isEmpty()) {
      throw options.createUsageError("--items has no item: " + itemsFile);
    }
    return checks;
  }

  private boolean runCheck(Check check, Schema schema, WitnessFinder finder) {
    ResultItem item = check.item();
    Optional<WitnessFinder.Witness> witness =
        finder.findWitness(
            ColumnSet.of(check.lhs().stream().mapToInt(name -> findColumn(schema, name)).toArray()),
            item.rhs() == null ? ColumnSet.ROW_IDENTITY : findColumn(schema, item.rhs()));
    boolean passed = witness.isEmpty() == check.mustHold();
    getOutput()
        .printf(
            "%s %s%n",
            new ResultItem(item.kind(), check.lhs(), item.rhs()).formatText(),
            witness
                .map(pair ->
                    "is violated by rows %d and %d"
                        .formatted(pair.firstRowIndex(), pair.secondRowIndex()))
                .orElse("holds"));
    if (!passed) {
      getOutput()
          .printf(
              "WRONG: %s %s%n",
              item.formatText(), check.mustHold() ? "does not hold" : "is not minimal");
    }
    return passed;
  }

  private int findColumn(Schema schema, String name) {
    return IntStream.range(0, schema.columns().length)
        .filter(column -> schema.columns()[column].name().equals(name))
        .findFirst()
        .orElseThrow(() -> options.createUsageError("The table has no column " + name));
  }

  private PrintWriter getOutput() {
    return options.getCommandLine().getOut();
  }
}
