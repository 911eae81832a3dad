package dev.keymine.testing.analysts;

import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.RefiningProfiler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The SHA-256 digest of each table's result in canonical format. */
record ExpectedResults(Map<String, String> digestsByTable) {
  /** Reads the lines of {@link #computeLine}. */
  static ExpectedResults load(Path file) throws IOException {
    return new ExpectedResults(
        Files.readAllLines(file).stream()
            .map(line -> line.split(" ", -1))
            .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1])));
  }

  /** Returns the table's name, the digest of the reference result, and its number of items. */
  static String computeLine(AnalystTable table) {
    List<Item> items = RefiningProfiler.profileTable(table.computeValueNumbers());
    String canonical = items.stream().map(item -> item + "\n").collect(Collectors.joining());
    return "%s %s %d"
        .formatted(
            table.name(), computeDigest(canonical.getBytes(StandardCharsets.UTF_8)), items.size());
  }

  static String computeDigest(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  String getDigest(AnalystTable table) {
    String digest = digestsByTable.get(table.name());
    if (digest == null) {
      throw new IllegalArgumentException(
          "The --expected file has no table " + table.name() + "; check --seed and --scale");
    }
    return digest;
  }
}
