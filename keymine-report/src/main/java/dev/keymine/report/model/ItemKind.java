package dev.keymine.report.model;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Locale;

/** The two kinds of item in a result. */
public enum ItemKind {
  /** A minimal unique column combination. */
  KEY,
  /** A minimal functional dependency. */
  FD;

  /** Parses {@code key} or {@code fd}, or throws {@code INVALID_ARGUMENT}. */
  public static ItemKind parse(String name) {
    for (ItemKind kind : values()) {
      if (kind.name().equalsIgnoreCase(name)) {
        return kind;
      }
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT, "Unknown kind '" + name + "'; expected key or fd");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
