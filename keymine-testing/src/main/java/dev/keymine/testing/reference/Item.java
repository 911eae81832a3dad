package dev.keymine.testing.reference;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A key or a functional dependency.
 *
 * @param lhs ascending column indexes
 * @param rhs a column index, or {@link #ROW_IDENTITY} for a key
 */
public record Item(List<Integer> lhs, int rhs) {
  public static final int ROW_IDENTITY = -1;

  /** Parses a line in canonical format. */
  public static Item parse(String line) {
    if (!line.matches("UCC [\\d,]*|FD [\\d,]*->\\d+")) {
      throw new IllegalArgumentException("Not a canonical result line: " + line);
    }
    String[] sides = line.substring(line.indexOf(' ') + 1).split("->", -1);
    List<Integer> lhs =
        sides[0].isEmpty()
            ? List.of()
            : Stream.of(sides[0].split(",", -1)).map(Integer::valueOf).toList();
    return new Item(lhs, sides.length == 1 ? ROW_IDENTITY : Integer.parseInt(sides[1]));
  }

  public boolean isKey() {
    return rhs == ROW_IDENTITY;
  }

  /** Returns the line in canonical format. */
  @Override
  public String toString() {
    String columns = lhs.stream().map(String::valueOf).collect(Collectors.joining(","));
    return isKey() ? "UCC " + columns : "FD " + columns + "->" + rhs;
  }
}
