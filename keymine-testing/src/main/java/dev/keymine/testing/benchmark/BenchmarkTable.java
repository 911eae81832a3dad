package dev.keymine.testing.benchmark;

import dev.keymine.cli.generate.GenerateCommand;
import dev.keymine.testing.benchmark.ProfileRun.Counts;
import dev.keymine.testing.reference.CheckItemsCommand;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ItemChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * A generated table that is cached on disk, and the check of its result.
 *
 * @param kind a subcommand of {@code keymine generate}
 * @param size the row count, or the scale factor of lineitem
 * @param options further arguments of {@code keymine generate}
 */
record BenchmarkTable(String kind, String size, List<String> options) {
  private static final int SAMPLE_SIZE = 4;

  /** docs/benchmarks.md has the source of each count. */
  private static final Map<String, Counts> KNOWN_COUNTS =
      Map.of(
          "dense-1000", new Counts(18_526, 797_182),
          "dense-10000", new Counts(72_385, 2_942_878),
          "dense-30000", new Counts(124_981, 5_015_802),
          "dense-100000", new Counts(205_729, 8_325_190),
          "dense-1000000", new Counts(463_300, 18_714_395),
          "lineitem-0.1", new Counts(422, 4_204),
          "lineitem-1", new Counts(390, 3_984));

  /** Parses a name such as {@code planted-20m}, {@code dense-100k} or {@code lineitem-0.1}. */
  static BenchmarkTable parse(String name, List<String> options) {
    if (!name.matches("(planted|dense|random)-\\d+[km]?|lineitem-[\\d.]+")) {
      throw new IllegalArgumentException(
          "Unknown table '"
              + name
              + "'; expected a name such as planted-20m, dense-100k or lineitem-0.1");
    }
    String[] parts = name.split("-", -1);
    return new BenchmarkTable(
        parts[0], parts[1].replace("k", "000").replace("m", "000000"), options);
  }

  /** Returns the table's directory under {@code dataDirectory}, after generating it if absent. */
  Path ensureGenerated(String format, Launcher launcher, Path dataDirectory)
      throws IOException, InterruptedException {
    String name =
        String.join("-", kind, size, format, String.join("-", options)).replaceAll("[^\\w.]+", "-");
    Path directory = dataDirectory.resolve(name);
    if (Files.notExists(directory)) {
      System.out.println("Generating " + directory);
      Path staging = Files.createTempDirectory(Files.createDirectories(dataDirectory), "staging");
      try {
        Path output = staging.resolve(name);
        String sizeOption = kind.equals("lineitem") ? "--scale-factor" : "--rows";
        List<String> arguments =
            new ArrayList<>(
                List.of(
                    "generate",
                    kind,
                    sizeOption,
                    size,
                    "--format",
                    format,
                    "--output-directory",
                    output.toString()));
        arguments.addAll(options);
        launcher.runCommand(arguments, staging.resolve("output"));
        Files.move(output, directory, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        FileUtils.deleteDirectory(staging.toFile());
      }
    }
    return directory;
  }

  /** Returns how the result was checked, or throws {@link IllegalStateException} if it is wrong. */
  String checkResult(ProfileRun run, Path tableDirectory, Launcher launcher)
      throws IOException, InterruptedException {
    Counts counts = run.countItems();
    String summary =
        "%,d keys and %,d dependencies".formatted(counts.keyCount(), counts.dependencyCount());
    if (kind.equals("planted")) {
      Path expectedFile = tableDirectory.resolve(GenerateCommand.EXPECTED_FILE_NAME);
      checkState(
          Files.mismatch(run.resultFile(), expectedFile) == -1,
          run,
          "it differs from " + expectedFile);
      return summary + ", equal to the expected result";
    }
    if (kind.equals("random")) {
      // One process with the machine's memory needs none of the splits and waves under test.
      Path expectedFile = tableDirectory.resolve(GenerateCommand.EXPECTED_FILE_NAME);
      if (Files.notExists(expectedFile)) {
        Path output = run.resultFile().resolveSibling("one-process.canonical");
        launcher.runCommand(
            List.of("profile", "--format", "canonical", tableDirectory.toString()), output);
        Files.move(output, expectedFile);
      }
      checkState(
          Files.mismatch(run.resultFile(), expectedFile) == -1,
          run,
          "it differs from " + expectedFile);
      return summary + ", equal to the result of one process";
    }
    Counts expected = KNOWN_COUNTS.get(kind + "-" + size);
    if (expected != null) {
      checkState(counts.equals(expected), run, "it has " + counts + ", expected " + expected);
      return summary + ", equal to the known counts";
    }
    Path dataDirectory = Objects.requireNonNull(tableDirectory.getParent());
    try (Stream<Path> files = Files.list(ensureGenerated("csv", launcher, dataDirectory))) {
      List<Item> items = CheckItemsCommand.sampleItems(run.resultFile(), SAMPLE_SIZE, 1);
      List<String> faults =
          ItemChecker.createForThisMachine(false).checkItems(items, files.toList(), dataDirectory);
      checkState(
          !items.isEmpty() && faults.isEmpty(),
          run,
          "of " + items.size() + " sampled items: " + faults);
      return summary
          + "; "
          + items.size()
          + " sampled items are valid and minimal; completeness is not checked";
    }
  }

  private static void checkState(boolean correct, ProfileRun run, String cause) {
    if (!correct) {
      throw new IllegalStateException("Wrong result in " + run.resultFile() + ": " + cause);
    }
  }
}
