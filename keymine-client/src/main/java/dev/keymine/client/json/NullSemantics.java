package dev.keymine.client.json;

/** Whether a NULL equals a NULL. */
public enum NullSemantics {
  EQUAL,
  DISTINCT;

  public static NullSemantics of(boolean nullsDistinct) {
    return nullsDistinct ? DISTINCT : EQUAL;
  }

  /** Returns whether the field {@code nulls} of {@code request} is {@code distinct}. */
  public static boolean isDistinct(JsonObject request) {
    return request.getEnum("nulls", EQUAL) == DISTINCT;
  }
}
