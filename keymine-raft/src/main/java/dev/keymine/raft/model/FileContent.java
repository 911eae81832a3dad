package dev.keymine.raft.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;

/** A verified copy of a replicated file, on this member's disk or on that of another. */
@FunctionalInterface
public interface FileContent {
  /** Returns a new read-only channel, which the caller must close. */
  SeekableByteChannel openChannel() throws IOException;

  default long readSize() throws IOException {
    try (SeekableByteChannel channel = openChannel()) {
      return channel.size();
    }
  }

  default void copyTo(OutputStream output) throws IOException {
    try (InputStream input = Channels.newInputStream(openChannel())) {
      input.transferTo(output);
    }
  }

  default byte[] readAllBytes() throws IOException {
    try (InputStream input = Channels.newInputStream(openChannel())) {
      return input.readAllBytes();
    }
  }
}
