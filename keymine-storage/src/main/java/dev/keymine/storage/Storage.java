package dev.keymine.storage;

import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.LocalStore;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.s3.S3Store;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.ShardFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that a worker can read: those under its data root, and objects in S3.
 *
 * @param scratchDisk see {@link S3Store}
 * @param s3Endpoint null for the worker's default
 * @param scope checked before any access, so that a refusal does not tell whether a file exists;
 *     null for all files
 */
public record Storage(
    DataRoot dataRoot,
    SharedDisk scratchDisk,
    @Nullable String s3Endpoint,
    @Nullable ReadScope scope)
    implements FileStore {
  public Storage(DataRoot dataRoot, Path scratchDirectory, @Nullable String s3Endpoint) {
    this(dataRoot, new SharedDisk(scratchDirectory), s3Endpoint, null);
  }

  public Storage withScope(@Nullable ReadScope newScope) {
    return new Storage(
        dataRoot.withGrants(newScope == null ? null : newScope.grants()),
        scratchDisk,
        s3Endpoint,
        newScope);
  }

  public Storage withS3Endpoint(@Nullable String endpoint) {
    return new Storage(dataRoot, scratchDisk, endpoint, scope);
  }

  /** Opens the file of {@code shard}, at the shard's own endpoint. */
  public DataFile openFile(ShardFile shard) {
    return withS3Endpoint(shard.s3Endpoint()).openFile(shard.file());
  }

  @Override
  public DataFile openFile(FileReference file) {
    return selectGrantedStore(file.path()).openFile(file);
  }

  @Override
  public @Nullable FileReference findFile(String path) {
    return selectGrantedStore(path).findFile(path);
  }

  @Override
  public List<Entry> listDirectory(String directory, String firstName) {
    return selectGrantedStore(directory).listDirectory(directory, firstName);
  }

  @Override
  public List<String> listSubdirectories(String directory) {
    return selectGrantedStore(directory).listSubdirectories(directory);
  }

  @Override
  public boolean isDirectory(String path) {
    return selectGrantedStore(path).isDirectory(path);
  }

  @Override
  public String normalizePath(String path) {
    return selectStore(path).normalizePath(path);
  }

  S3Store createS3Store() {
    return new S3Store(s3Endpoint, scratchDisk);
  }

  private FileStore selectGrantedStore(String path) {
    if (scope != null) {
      scope.checkPath(normalizePath(path));
    }
    return selectStore(path);
  }

  private FileStore selectStore(String path) {
    return FileReference.isS3Path(path) ? createS3Store() : new LocalStore(dataRoot);
  }
}
