package dev.keymine.storage.file;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file of the local file system.
 *
 * @param displayPath for messages, which must not show where a worker has its data root
 * @param confined whether {@code path} is a real path that was checked, so that no link may replace
 *     it
 */
public record LocalFile(Path path, String displayPath, boolean confined) implements DataFile {
  public LocalFile(Path path) {
    this(path, path.toString(), /* confined= */ false);
  }

  private record Version(long sizeBytes, FileTime modifiedTime, @Nullable Object fileKey) {
    // A record's own equals is linked through invokedynamic, which delays every start.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Version version
          && sizeBytes == version.sizeBytes
          && modifiedTime.equals(version.modifiedTime)
          && Objects.equals(fileKey, version.fileKey);
    }

    @Override
    public int hashCode() {
      return modifiedTime.hashCode();
    }
  }

  BasicFileAttributes readAttributes() {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException e) {
      throw InputErrors.createUnavailable(this, e);
    }
  }

  @Override
  public long getSizeBytes() {
    return readAttributes().size();
  }

  @Override
  public Object getVersion() {
    BasicFileAttributes attributes = readAttributes();
    return new Version(attributes.size(), attributes.lastModifiedTime(), attributes.fileKey());
  }

  @Override
  public InputStream openStream(long startOffset, long endOffset) {
    try {
      FileInputStream input = openLocalPath(opened -> new FileInputStream(opened.toFile()));
      if (startOffset > 0) {
        input.getChannel().position(startOffset);
      }
      return endOffset == Long.MAX_VALUE
          ? input
          : BoundedInputStream.builder()
              .setInputStream(input)
              .setMaxCount(endOffset - startOffset)
              .get();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(this, e);
    }
  }

  @Override
  public Channel openChannel() {
    try {
      return new LocalChannel(this, openLocalPath(FileChannel::open));
    } catch (IOException e) {
      throw InputErrors.createUnavailable(this, e);
    }
  }

  @Override
  public Path findLocalPath() {
    return path;
  }

  @Override
  public <T> T openLocalPath(IOFunction<Path, T> opener) throws IOException {
    return confined ? PinnedFiles.openFile(path, opener) : opener.apply(path);
  }

  @Override
  public String toString() {
    return displayPath;
  }
}
