package dev.keymine.storage.iceberg;

import dev.keymine.storage.lake.SeekableStream;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Gives Iceberg read access to a table's metadata files. It is never serialized. */
@SuppressWarnings("serial")
final class IcebergFileIo implements FileIO {
  private final TablePaths paths;
  private final Map<String, byte[]> contentByPath = new ConcurrentHashMap<>();

  IcebergFileIo(TablePaths paths) {
    this.paths = paths;
  }

  /** Makes Iceberg read {@code content} instead of the file at {@code path}. */
  void overrideContent(String path, byte[] content) {
    contentByPath.put(path, content);
  }

  @Override
  public InputFile newInputFile(String location) {
    FileStore store = paths.store();
    FileReference file = store.getFile(paths.resolveLocation(location));
    byte[] content = contentByPath.get(file.path());
    return content == null
        ? new IcebergFile(store.openFile(file), location)
        : new InMemoryInputFile(location, content);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("Keymine never writes to a table");
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("Keymine never writes to a table");
  }

  /** An existing file, under the name that Iceberg knows it by. */
  record IcebergFile(DataFile file, String location) implements InputFile {
    @Override
    public long getLength() {
      return file.getSizeBytes();
    }

    @Override
    public boolean exists() {
      return true;
    }

    @Override
    public SeekableInputStream newStream() {
      SeekableStream input = new SeekableStream(file);
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return input.getPosition();
        }

        @Override
        public void seek(long offset) {
          input.setPosition(offset);
        }

        @Override
        public int read() {
          return input.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) {
          return input.read(target, offset, length);
        }

        @Override
        public void close() {
          input.close();
        }
      };
    }
  }
}
