package dev.keymine.storage.csv;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The first {@code headerBytes} of {@code file}, followed by a range of it. */
record CsvRange(DataFile file, int headerBytes, long startOffset, long endOffset)
    implements DataFile {
  @Override
  public long getSizeBytes() {
    return headerBytes + endOffset - startOffset;
  }

  @Override
  public Object getVersion() {
    return file.getVersion();
  }

  @Override
  public InputStream openStream(long fromOffset, long toOffset) {
    long shift = startOffset - headerBytes;
    long lastOffset = Math.min(toOffset, getSizeBytes());
    return new SequenceInputStream(
        file.openStream(Math.min(fromOffset, headerBytes), Math.min(lastOffset, headerBytes)),
        file.openStream(
            Math.max(fromOffset, headerBytes) + shift, Math.max(lastOffset, headerBytes) + shift));
  }

  @Override
  public Channel openChannel() {
    return new Channel() {
      @Override
      public void readFully(ByteBuffer target, long offset) {
        try (InputStream input = openStream(offset, offset + target.remaining())) {
          target.put(IOUtils.toByteArray(input, target.remaining()));
        } catch (IOException e) {
          throw InputErrors.createUnavailable(file, e);
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public @Nullable Path findLocalPath() {
    return null;
  }

  @Override
  public String toString() {
    return file + "@" + startOffset;
  }
}
