package dev.keymine.testing.reference;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/check-items}: runs {@link ItemChecker} on a random sample of a result. */
@Command(
    name = "check-items",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Check sampled items of a result for validity and minimality on all rows. Exits with 1 if one is wrong.")
public final class CheckItemsCommand implements Callable<Integer> {
  @Option(
      names = "--result",
      required = true,
      paramLabel = "FILE",
      description = "In canonical format.")
  Path resultFile = Path.of("");

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Keys to check, and as many dependencies.")
  int sampleSize = 8;

  @Option(names = "--seed", paramLabel = "K", description = "Seeds the sample.")
  long seed = 1;

  @Option(names = "--nulls-distinct", description = "The result is of a job with --nulls distinct.")
  boolean nullsDistinct;

  @Option(
      names = "--scratch-directory",
      paramLabel = "DIR",
      description = "Holds the columns of every sampled item.")
  Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Parameters(
      arity = "1..*",
      paramLabel = "CSV",
      description = "The table's comma-separated shards, with headers.")
  List<Path> tableFiles = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CheckItemsCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    List<Item> items = sampleItems(resultFile, sampleSize, seed);
    List<String> faults =
        ItemChecker.createForThisMachine(nullsDistinct)
            .checkItems(items, tableFiles, scratchDirectory);
    faults.forEach(System.out::println);
    System.out.printf(
        "%d of %d sampled items are valid and minimal%n",
        items.size() - faults.size(), items.size());
    return faults.isEmpty() ? 0 : 1;
  }

  /** Returns up to {@code size} dependencies and {@code size} keys, by reservoir sampling. */
  public static List<Item> sampleItems(Path resultFile, int size, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<String>> reservoirs = List.of(new ArrayList<>(), new ArrayList<>());
    long[] seenCounts = new long[2];
    try (BufferedReader reader = Files.newBufferedReader(resultFile)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        int kind = line.startsWith("UCC") ? 1 : 0;
        List<String> reservoir = reservoirs.get(kind);
        long slot = random.nextLong(++seenCounts[kind]);
        if (reservoir.size() < size) {
          reservoir.add(line);
        } else if (slot < size) {
          reservoir.set((int) slot, line);
        }
      }
    }
    return reservoirs.stream().flatMap(List::stream).map(Item::parse).toList();
  }
}
