package dev.keymine.storage.spi;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * A local file or an object in a store. {@code toString} is its name in messages. All failures are
 * unchecked: {@code SHARD_UNAVAILABLE}, or {@code CANCELLED} after an interrupt.
 */
public interface DataFile {
  /** Random access to the bytes. Reads are thread-safe. */
  interface Channel extends AutoCloseable {
    /** Fills {@code target} with the bytes from {@code offset}. */
    void readFully(ByteBuffer target, long offset);

    /** Announces, at most once, that all of this range will be read, and in small pieces. */
    default void prefetch(long startOffset, long endOffset) {}

    @Override
    void close();
  }

  long getSizeBytes();

  /** Returns a value that differs from an earlier one if the file was written or replaced. */
  Object getVersion();

  /**
   * Opens a sequential stream, whose reads may also throw {@code IOException}. {@code endOffset}
   * may lie beyond the end of the file.
   */
  InputStream openStream(long startOffset, long endOffset);

  default InputStream openStream() {
    return openStream(0, Long.MAX_VALUE);
  }

  Channel openChannel();

  /**
   * Returns the path in the local file system, or null for an object. Open it with {@link
   * #openLocalPath}.
   */
  @Nullable Path findLocalPath();

  /** Calls {@code opener} with a path of this local file that is valid only during the call. */
  default <T> T openLocalPath(IOFunction<Path, T> opener) throws IOException {
    return opener.apply(Objects.requireNonNull(findLocalPath()));
  }

  default byte[] readRange(long offset, int length) {
    try (Channel channel = openChannel()) {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      channel.readFully(buffer, offset);
      return buffer.array();
    }
  }
}
