package dev.keymine.testing.benchmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemSet;
import dev.keymine.report.model.ResultChecksum;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.ResultPage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bin/inspect-result}: reads a result file that is too large to list. */
@Command(
    name = "inspect-result",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class InspectResultCommand {
  @Spec @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InspectResultCommand()).execute(arguments));
  }

  @Command(
      name = "checksum",
      description = "Print the counts, and a checksum of the items by column name.")
  void printChecksum(@Parameters(paramLabel = "FILE") Path file) {
    try (ResultReader reader = ResultFile.open(file)) {
      List<String> sortedNames = reader.getColumnNames().stream().sorted().toList();
      int[] ranks = reader.getColumnNames().stream().mapToInt(sortedNames::indexOf).toArray();
      UnaryOperator<int[]> toRanks =
          columns -> Arrays.stream(columns).map(column -> ranks[column]).toArray();
      ItemSet items = reader.selectItems(ItemFilter.ALL);
      int[][] equivalentColumns = new int[ranks.length][];
      for (int column = 0; column < ranks.length; column++) {
        equivalentColumns[ranks[column]] = toRanks.apply(items.equivalentColumns()[column]);
      }
      String checksum =
          ResultChecksum.computeChecksum(
              new ItemSet(
                  toRanks.apply(items.constantColumns()),
                  equivalentColumns,
                  items.classes().stream().map(toRanks).toList(),
                  items.blocks()));
      getOutput()
          .printf(
              "complete=%b key_count=%d dependency_count=%d checksum=%s%n",
              reader.isComplete(),
              reader.getCounts().keyCount(),
              reader.getCounts().dependencyCount(),
              checksum);
    }
  }

  @Command(
      name = "sample",
      showDefaultValues = true,
      description = "Print distinct, uniformly random items in jsonl format.")
  void printSample(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--count", paramLabel = "N", defaultValue = "50") int count,
      @Option(names = "--seed", paramLabel = "K", defaultValue = "1") long seed)
      throws IOException {
    try (ResultReader reader = ResultFile.open(file)) {
      long totalCount = ResultPage.read(reader, ItemFilter.ALL, 0, 0).totalCount();
      long[] offsets =
          new SplittableRandom(seed)
              .longs(0, Math.max(1, totalCount))
              .distinct()
              .limit(Math.min(count, totalCount))
              .toArray();
      ObjectMapper mapper = new ObjectMapper();
      for (long offset : offsets) {
        ResultPage page = ResultPage.read(reader, ItemFilter.ALL, offset, 1);
        getOutput().println(mapper.writeValueAsString(page.items().getFirst()));
      }
    }
  }

  private PrintWriter getOutput() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }
}
