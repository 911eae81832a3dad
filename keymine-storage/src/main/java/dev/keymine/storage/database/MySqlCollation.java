package dev.keymine.storage.database;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How the equality of a collation is matched: by the weights that the server computes for a value.
 *
 * @param padding the weight of a space if the collation ignores trailing ones, and otherwise empty
 */
record MySqlCollation(String name, byte[] padding) {
  /** All weights of one of their collations have the same width. */
  private static final Pattern SUPPORTED =
      Pattern.compile("(utf8mb4|utf8mb3|utf8|latin1|ascii)_\\w+");

  /** Their order is that of the bytes. */
  private static final Pattern BINARY = Pattern.compile("[a-z0-9]+(_0900|_nopad)?_bin");

  /** Returns null if equal weights are not known to mean equal values, and the reverse. */
  static @Nullable MySqlCollation probeCollation(
      Connection connection, String name, boolean isMariaDb) throws SQLException {
    Matcher parts = SUPPORTED.matcher(name);
    if (!parts.matches()) {
      return null;
    }
    UnaryOperator<String> formatText =
        text -> "CONVERT('%s' USING %s) COLLATE %s".formatted(text, parts.group(1), name);
    List<byte[]> probes =
        MySqlShard.showRows(
                connection,
                "SELECT %s = %s, WEIGHT_STRING(%s), WEIGHT_STRING(%s), WEIGHT_STRING(%s)"
                    .formatted(
                        formatText.apply("a"),
                        formatText.apply("a "),
                        formatText.apply(" "),
                        formatText.apply("a"),
                        formatText.apply("a ")),
                row ->
                    List.of(
                        row.getBoolean(1) ? row.getBytes(2) : new byte[0],
                        row.getBytes(2),
                        row.getBytes(3),
                        row.getBytes(4)))
            .getFirst();
    MySqlCollation collation = new MySqlCollation(name, probes.getFirst());
    boolean hasOneLevel =
        Arrays.equals(
            ByteBuffer.allocate(probes.get(2).length + probes.get(1).length)
                .put(probes.get(2))
                .put(probes.get(1))
                .array(),
            probes.get(3));
    // With several levels, the weights of a trailing space are not all at the end, and those of
    // MariaDB also differ for some equal values.
    return hasOneLevel || !(isMariaDb || collation.ignoresTrailingSpaces()) ? collation : null;
  }

  boolean isBinary() {
    return BINARY.matcher(name).matches();
  }

  boolean ignoresTrailingSpaces() {
    return padding.length > 0;
  }

  /**
   * Returns the length of {@code weights} without the padding, which other characters can have too.
   */
  int measureKey(byte[] weights) {
    int length = weights.length;
    while (ignoresTrailingSpaces()
        && length >= padding.length
        && Arrays.equals(weights, length - padding.length, length, padding, 0, padding.length)) {
      length -= padding.length;
    }
    return length;
  }
}
