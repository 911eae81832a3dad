package dev.keymine.storage.delta;

import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.FileReference;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.util.Optional;

/** Gives Delta Kernel read access to a table's log. */
record KernelFileIo(TablePaths paths) implements FileIO {
  DataFile openFile(String location) throws FileNotFoundException {
    return paths.store().openFile(getReference(location));
  }

  /** Kernel looks for optional files, and expects this exception. */
  private FileReference getReference(String location) throws FileNotFoundException {
    FileReference file = paths.store().findFile(paths.resolveLocation(location));
    if (file == null) {
      throw new FileNotFoundException(location);
    }
    return file;
  }

  @Override
  public CloseableIterator<FileStatus> listFrom(String location) {
    String parent = location.substring(0, location.lastIndexOf('/') + 1);
    return Utils.toCloseableIterator(
        paths
            .store()
            .listDirectory(paths.resolveLocation(parent), location.substring(parent.length()))
            .stream()
            // Nothing shows that such a file is truncated, and it only repeats the commits beside
            // it.
            .filter(entry -> !entry.name().endsWith(".compacted.json"))
            .map(entry ->
                FileStatus.of(
                    parent + entry.name(), entry.file().sizeBytes(), entry.modifiedMillis()))
            .iterator());
  }

  @Override
  public FileStatus getFileStatus(String location) throws FileNotFoundException {
    return FileStatus.of(location, getReference(location).sizeBytes(), 0);
  }

  @Override
  public String resolvePath(String location) {
    return location;
  }

  @Override
  public InputFile newInputFile(String location, long sizeBytes) {
    throw new UnsupportedOperationException("KernelEngine reads the log files");
  }

  @Override
  public Optional<String> getConf(String key) {
    return Optional.empty();
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw createReadOnlyError();
  }

  @Override
  public boolean mkdirs(String location) {
    throw createReadOnlyError();
  }

  @Override
  public boolean delete(String location) {
    throw createReadOnlyError();
  }

  @Override
  public void copyFileAtomically(String source, String target, boolean overwrite) {
    throw createReadOnlyError();
  }

  static UnsupportedOperationException createReadOnlyError() {
    return new UnsupportedOperationException("Keymine never writes to a table");
  }
}
