package dev.keymine.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A table of two shards with a known result. */
final class Shipments {
  static final String HEADER = "id,postcode,\"city, state\",weight\n";
  static final String FIRST_SHARD = HEADER + "1,100,Oslo,5\n2,100,Oslo,6\n3,200,Oslo,5\n";
  static final String SECOND_SHARD = HEADER + "4,300,Bergen,5\n5,300,Bergen,5\n";

  /** The second shard with one more row, which breaks {@code postcode -> city, state}. */
  static final String VIOLATING_SHARD = SECOND_SHARD + "6,100,Bergen,5\n";

  static final String CANONICAL = "FD 0->1\nFD 0->2\nFD 0->3\nFD 1->2\nUCC 0\n";

  private Shipments() {}

  static Path writeShard(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }
}
