package dev.keymine.server.state;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.keymine.raft.model.UnreadableCommandException;

/** Decides whether a log entry that cannot be decoded stops its coordinator. */
final class CommittedCommands {
  private CommittedCommands() {}

  static Command decodeCommand(byte[] entry) {
    try {
      return StateCodec.decodeValue(entry, Command.class);
    } catch (RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        // Every release has the same parser limits, so no coordinator has applied this entry.
        if (cause instanceof StreamConstraintsException) {
          throw e;
        }
      }
      throw new UnreadableCommandException(e);
    }
  }

  /** Returns {@code entry}, or fails if committing it would stop every coordinator. */
  static byte[] requireReadable(byte[] entry) {
    var _ = StateCodec.decodeValue(entry, Command.class);
    return entry;
  }
}
