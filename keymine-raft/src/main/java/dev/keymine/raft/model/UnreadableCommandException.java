package dev.keymine.raft.model;

/** A committed command that this member cannot decode, although other members may have. */
public final class UnreadableCommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnreadableCommandException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
