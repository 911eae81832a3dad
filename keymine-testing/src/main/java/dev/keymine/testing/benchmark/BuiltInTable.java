package dev.keymine.testing.benchmark;

import dev.keymine.cli.generate.GenerateCommand;
import dev.keymine.testing.benchmark.ProfileRun.Counts;
import dev.keymine.testing.reference.CheckItemsCommand;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ItemChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table of {@code keymine generate}.
 *
 * @param kind a subcommand of {@code keymine generate}
 * @param size the row count, or the scale factor of lineitem
 */
record BuiltInTable(String kind, String size) implements BenchmarkTable {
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

  @Override
  public String name() {
    return kind + "-" + size;
  }

  @Override
  public Path ensureGenerated(TableCache cache) throws IOException, InterruptedException {
    return cache.ensureGenerated(
        cache.qualifyName(name()),
        directory -> {
          String sizeOption = kind.equals("lineitem") ? "--scale-factor=" : "--rows=";
          List<String> arguments =
              new ArrayList<>(
                  List.of(
                      "generate",
                      kind,
                      sizeOption + size,
                      "--format=" + cache.format(),
                      "--output-directory=" + directory));
          arguments.addAll(cache.generateOptions());
          cache.launcher().runCommand(arguments, directory.resolveSibling("output"));
        });
  }

  @Override
  public String getOutputFormat() {
    return "canonical";
  }

  @Override
  public Optional<String> checkResult(ProfileRun run, TableCache cache)
      throws IOException, InterruptedException {
    Path directory = ensureGenerated(cache);
    Path expectedFile = directory.resolve(GenerateCommand.EXPECTED_FILE_NAME);
    if (kind.equals("planted")) {
      WrongResultException.checkListing(run, expectedFile);
      return Optional.of("the generator's listing");
    }
    if (kind.equals("random")) {
      // One process with the machine's memory needs none of the splits and tasks under test.
      if (Files.notExists(expectedFile)) {
        Path output = run.resultFile().resolveSibling("one-process.canonical");
        cache
            .launcher()
            .runCommand(List.of("profile", "--format", "canonical", directory.toString()), output);
        Files.move(output, expectedFile);
      }
      WrongResultException.checkListing(run, expectedFile);
      return Optional.of("the result of one process");
    }
    Counts expected = KNOWN_COUNTS.get(name());
    if (expected != null) {
      WrongResultException.checkEqual("The listing", run.countItems(), expected);
      return Optional.of("the known counts");
    }
    try (Stream<Path> files = Files.list(ensureGenerated(cache.withFormat("csv")))) {
      List<Item> items = CheckItemsCommand.sampleItems(run.resultFile(), SAMPLE_SIZE, 1);
      List<String> faults =
          ItemChecker.createForThisMachine(false)
              .checkItems(items, files.toList(), cache.directory());
      if (items.isEmpty() || !faults.isEmpty()) {
        throw new WrongResultException("Of " + items.size() + " sampled items: " + faults);
      }
      return Optional.of("the rows, for " + items.size() + " sampled items only");
    }
  }
}
