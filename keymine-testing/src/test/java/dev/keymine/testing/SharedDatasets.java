package dev.keymine.testing;

import dev.keymine.testing.reference.ReferenceCsv;
import dev.keymine.testsupport.Prerequisites;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** The public tables with known results in {@code ../shared/datasets}, beside the checkout. */
public final class SharedDatasets {
  public static final Path CHECKOUT = Path.of(System.getProperty("keymine.root"));

  private static final Path DIRECTORY = CHECKOUT.resolve("../shared/datasets").normalize();

  /** A table, and the SHA-256 of its result in canonical format. */
  public record Dataset(
      String name, int rowCount, int columnCount, long dependencyCount, String sha256) {
    public Path getFile() {
      return DIRECTORY.resolve(name + ".csv.gz");
    }

    /** Deals the rows to CSV shards in {@code directory} at random, seeded by the name. */
    public List<Path> splitAtRandom(Path directory, int shardCount) throws IOException {
      SplittableRandom random = new SplittableRandom(name.hashCode());
      try (ReferenceCsv csv = new ReferenceCsv(getFile())) {
        ShardTexts shards = new ShardTexts(csv.getHeader(), shardCount);
        for (var row = csv.readRow(); row != null; row = csv.readRow()) {
          shards.addRow(random.nextInt(shardCount), row);
        }
        return shards.writeFiles(directory, StandardCharsets.ISO_8859_1);
      }
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private SharedDatasets() {}

  /** Returns the datasets, or skips the calling test if they are absent. */
  public static List<Dataset> listDatasets() throws IOException {
    Path index = DIRECTORY.resolve("expected.tsv");
    if (Files.notExists(index)) {
      System.err.println("Skipping a dataset test: " + index + " is absent");
    }
    Prerequisites.requireDataset(index);
    return Files.readAllLines(index).stream()
        .skip(1)
        .map(line -> line.split("\t"))
        .map(fields ->
            new Dataset(
                fields[0],
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Long.parseLong(fields[4]),
                fields[5]))
        .toList();
  }

  public static String computeSha256(byte[] bytes) throws NoSuchAlgorithmException {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
  }
}
