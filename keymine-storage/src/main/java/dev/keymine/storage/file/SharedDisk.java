package dev.keymine.storage.file;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The disk that a worker's cache shares with its scratch files, and with other programs. Whoever
 * finds it full evicts from the cache, whatever the cache's budget says. Thread-safe.
 */
public final class SharedDisk {
  /** What an eviction frees beyond the request, for metadata and other writers. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private final Path directory;
  private volatile Cache cache = new Cache(() -> false, () -> 0);

  /** The files of stage outputs, which their stages pack again. */
  private volatile Cache outputs = new Cache(() -> false, () -> 0);

  /**
   * The files that may be evicted.
   *
   * @param evictor removes one entry per call, and returns false if it has none
   * @param usedBytes the size of all entries, those in use included
   */
  public record Cache(BooleanSupplier evictor, LongSupplier usedBytes) {}

  /** A write that can be repeated after it has failed. */
  public interface Write<E extends Exception> {
    void run() throws E;
  }

  public SharedDisk(Path directory) {
    this.directory = directory;
  }

  public Path getDirectory() {
    return directory;
  }

  public long getCachedBytes() {
    return cache.usedBytes().getAsLong();
  }

  public void setCache(Cache cache) {
    this.cache = cache;
  }

  public void setOutputs(Cache outputs) {
    this.outputs = outputs;
  }

  /**
   * Returns the bytes that are free or belong to stage outputs, or nothing if the file system
   * reports an error.
   */
  public OptionalLong getFreeBytes() {
    return findUnusedBytes().stream()
        .map(bytes -> bytes + outputs.usedBytes().getAsLong())
        .findAny();
  }

  /** As {@link #getFreeBytes}, for a file that cannot displace stage outputs. */
  public OptionalLong findUnusedBytes() {
    try {
      return OptionalLong.of(measureFreeBytes(directory));
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** Returns the bytes that this process can still write to {@code directory}. */
  public static long measureFreeBytes(Path directory) throws IOException {
    // File returns 0 for any error. FileStore throws, but parses the mount table.
    long freeBytes = directory.toFile().getUsableSpace();
    return freeBytes > 0 ? freeBytes : Files.getFileStore(directory).getUsableSpace();
  }

  /**
   * Repeats {@code write} while it throws {@code DISK_FULL} or an {@link IOException}, the disk has
   * no room for {@code byteCount}, and an entry can be evicted.
   */
  public <E extends Exception> void writeWithEviction(long byteCount, Write<E> write) throws E {
    writeWithEviction(byteCount, /* evictsOutputs= */ false, write);
  }

  /**
   * As the other overload. With {@code evictsOutputs}, stage outputs follow the cache, for data
   * that a job can neither omit nor write later.
   */
  public <E extends Exception> void writeWithEviction(
      long byteCount, boolean evictsOutputs, Write<E> write) throws E {
    for (int attempt = 0; ; attempt++) {
      try {
        write.run();
        return;
      } catch (Exception e) {
        // Another thread may have evicted enough since the first failure.
        if (!mayBeFullDisk(e) || (!evictForFullDisk(byteCount, evictsOutputs) && attempt > 0)) {
          throw e;
        }
      }
    }
  }

  /** Creates an empty file, whose name starts with {@code prefix}, in the directory. */
  public Path createTemporaryFile(String prefix) throws IOException {
    Path[] file = new Path[1];
    writeWithEviction(
        0,
        () -> file[0] = Files.createTempFile(Files.createDirectories(directory), prefix, ".tmp"));
    return file[0];
  }

  /**
   * Returns {@link #getFreeBytes}, after evicting until they are {@code requiredBytes}. Evicts
   * nothing if the whole cache would not suffice.
   */
  public OptionalLong freeSpace(long requiredBytes) {
    OptionalLong freeBytes = getFreeBytes();
    return freeBytes.isPresent()
            && freeBytes.getAsLong() < requiredBytes
            && requiredBytes + MIN_FREE_BYTES
                <= freeBytes.getAsLong() + cache.usedBytes().getAsLong()
            && evictForFullDisk(
                requiredBytes - outputs.usedBytes().getAsLong(), /* evictsOutputs= */ false)
        ? getFreeBytes()
        : freeBytes;
  }

  /** As {@link #freeSpace}, for a file that cannot displace stage outputs. */
  public void freeUnusedSpace(long requiredBytes) {
    var _ = freeSpace(requiredBytes + outputs.usedBytes().getAsLong());
  }

  /** Evicts until the disk has room for {@code bytes}, and returns whether it evicted anything. */
  private boolean evictForFullDisk(long bytes, boolean evictsOutputs) {
    boolean evicted = false;
    while (findUnusedBytes().orElse(Long.MAX_VALUE) < bytes + MIN_FREE_BYTES
        && (cache.evictor().getAsBoolean()
            || (evictsOutputs && outputs.evictor().getAsBoolean()))) {
      evicted = true;
    }
    return evicted;
  }

  /** The JDK has no exception type for {@code ENOSPC}, and its message follows the locale. */
  private static boolean mayBeFullDisk(Exception failure) {
    return failure instanceof KeymineException known
        ? known.getCode() == ErrorCode.DISK_FULL
        : failure instanceof IOException && !(failure instanceof ClosedChannelException);
  }
}
