package dev.keymine.raft.model;

import java.io.IOException;
import java.io.OutputStream;

/** Produces the content of a file. */
@FunctionalInterface
public interface ContentWriter {
  /** Writes the whole content to {@code output}, which it may close. */
  void writeContent(OutputStream output) throws IOException;
}
