package dev.keymine.storage.spi;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The declared type of a database's text, in which different bytes can be equal. Such a column has
 * an equality key beside each value.
 *
 * @param hasFoldedKeys whether a key is readable text, and for printable ASCII that in lower case
 * @param trimsKeys whether folded keys omit trailing spaces
 */
public record Collation(String name, boolean hasFoldedKeys, boolean trimsKeys) {
  private static final String PREFIX = "collation:";
  private static final String FOLDED_SUFFIX = ", folded";
  private static final String TRIMMED_SUFFIX = ", folded and trimmed";

  /** Returns null if {@code declaredType} is no collation. */
  public static @Nullable Collation parseType(@Nullable String declaredType) {
    if (declaredType == null || !declaredType.startsWith(PREFIX)) {
      return null;
    }
    boolean trimsKeys = declaredType.endsWith(TRIMMED_SUFFIX);
    String suffix =
        trimsKeys ? TRIMMED_SUFFIX : declaredType.endsWith(FOLDED_SUFFIX) ? FOLDED_SUFFIX : "";
    return new Collation(
        declaredType.substring(PREFIX.length(), declaredType.length() - suffix.length()),
        !suffix.isEmpty(),
        trimsKeys);
  }

  public String formatType() {
    return PREFIX + name + (!hasFoldedKeys ? "" : trimsKeys ? TRIMMED_SUFFIX : FOLDED_SUFFIX);
  }

  /** Returns the equality key of {@code text}, or null if only the server can compute it. */
  public @Nullable String findKey(String text) {
    if (!hasFoldedKeys || !text.matches("[ -~]*+")) {
      return null;
    }
    return (trimsKeys ? text.stripTrailing() : text).toLowerCase(Locale.ROOT);
  }
}
