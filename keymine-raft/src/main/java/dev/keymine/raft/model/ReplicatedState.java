package dev.keymine.raft.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Set;

/** The application's deterministic state machine. The store calls one method at a time. */
public interface ReplicatedState {
  /**
   * Applies a committed command and returns the reply for its submitter. The effect may depend only
   * on the state and on {@code command}. An exception is thrown to the submitter, and must leave
   * the state unchanged.
   *
   * @throws UnreadableCommandException to stop this member, which must not skip the command
   */
  byte[] applyCommand(byte[] command);

  void writeSnapshot(OutputStream output) throws IOException;

  /**
   * Replaces the whole state with what {@link #writeSnapshot} wrote, possibly on another member.
   */
  void readSnapshot(InputStream input) throws IOException;

  /** Returns the files that the state refers to. Members copy these files and delete all others. */
  Set<FileReference> getReferencedFiles();
}
