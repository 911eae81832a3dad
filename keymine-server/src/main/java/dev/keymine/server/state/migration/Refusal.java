package dev.keymine.server.state.migration;

/** The reason why no job may run on a stored snapshot. */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isPermanent;

  /** {@code isPermanent} is false if a later load of the table may have left the evidence. */
  Refusal(String reason, boolean isPermanent) {
    super(reason);
    this.isPermanent = isPermanent;
  }

  Refusal(String reason) {
    this(reason, /* isPermanent= */ true);
  }

  String getReason() {
    return String.valueOf(getMessage());
  }

  boolean isPermanent() {
    return isPermanent;
  }
}
