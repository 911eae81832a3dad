package dev.keymine.engine.encoding.store;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The files of the encoder on one worker, and their disk budget. It is created on first use. */
public final class CacheDirectory {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** The published files that keep a descriptor between reads. Others are opened for each read. */
  private static final int MAX_OPEN_PUBLISHED_FILE_COUNT = 256;

  /** The scratch files that keep their descriptors. Others are opened for each read and write. */
  private static final int MAX_OPEN_SCRATCH_FILE_COUNT = 64;

  private final Semaphore publishedFilePermits = new Semaphore(MAX_OPEN_PUBLISHED_FILE_COUNT);
  private final Semaphore scratchFilePermits = new Semaphore(MAX_OPEN_SCRATCH_FILE_COUNT);
  final SharedDisk disk;
  private final Path path;
  private final long capacityBytes;
  final DirectWriter directWriter = new DirectWriter();
  private final AtomicLong usedBytes = new AtomicLong();
  private final List<BooleanSupplier> evictors = new CopyOnWriteArrayList<>();
  private volatile BooleanSupplier lastEvictor = () -> false;

  /** Becomes the cache of {@code disk}. */
  public CacheDirectory(SharedDisk disk, long capacityBytes) {
    this.disk = disk;
    this.capacityBytes = capacityBytes;
    path = disk.getDirectory().resolve("encoding");
    disk.setCache(
        new SharedDisk.Cache(
            () -> evictors.stream().anyMatch(BooleanSupplier::getAsBoolean), usedBytes::get));
  }

  /** Registers a cache that removes one entry per call, and returns false if it has none. */
  public void addEvictor(BooleanSupplier evictor) {
    evictors.add(evictor);
  }

  /** Registers a cache whose entries only {@link #reserve} evicts, after all others. */
  public void setLastEvictor(BooleanSupplier evictor) {
    lastEvictor = evictor;
  }

  /**
   * Frees {@code bytes} for an optional file without the last evictor, or throws {@code DISK_FULL}.
   */
  public void freeSpace(long bytes) {
    while (usedBytes.get() + bytes > capacityBytes) {
      evictOne(bytes, /* usesLastEvictor= */ false);
    }
  }

  /** Reserves disk space, evicting cached files if needed, or throws {@code DISK_FULL}. */
  void reserve(long bytes) {
    while (!tryReserve(bytes)) {
      evictOne(bytes, /* usesLastEvictor= */ true);
    }
  }

  private void evictOne(long bytes, boolean usesLastEvictor) {
    // Under the lock, so that a thread sees the space that another is about to free.
    synchronized (evictors) {
      if (usedBytes.get() + bytes > capacityBytes
          && evictors.stream().noneMatch(BooleanSupplier::getAsBoolean)
          && !(usesLastEvictor && lastEvictor.getAsBoolean())) {
        throw new KeymineException(
            ErrorCode.DISK_FULL,
            "Cannot write %d bytes to %s: the cache uses %d of %d bytes"
                .formatted(bytes, path, usedBytes.get(), capacityBytes));
      }
    }
  }

  private boolean tryReserve(long bytes) {
    return usedBytes.getAndUpdate(used -> used + bytes <= capacityBytes ? used + bytes : used)
            + bytes
        <= capacityBytes;
  }

  /** Accounts for a file that exists already, even if it exceeds the budget. */
  void addExisting(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  void release(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  /** Returns the permits to keep a file open between its uses. Nobody waits for one. */
  Semaphore getOpenFilePermits(boolean scratch) {
    return scratch ? scratchFilePermits : publishedFilePermits;
  }

  Path createTemporaryFile() throws IOException {
    return Files.createTempFile(Files.createDirectories(path), null, TEMPORARY_SUFFIX);
  }

  /** A file's name is its random id, a dot, and a label that names one of its users. */
  static String getLabel(Path link) {
    String name = link.getFileName().toString();
    return name.substring(name.indexOf('.') + 1);
  }

  static Path withLabel(Path link, String label) {
    return link.resolveSibling(getFileId(link) + "." + label);
  }

  private static String getFileId(Path link) {
    return link.getFileName().toString().split("\\.", 2)[0];
  }

  /**
   * Deletes the temporary files of an earlier process, and returns the links of each other file.
   */
  public List<List<Path>> recoverFiles() {
    Map<String, List<Path>> files = new HashMap<>();
    if (Files.isDirectory(path)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          if (entry.toString().endsWith(TEMPORARY_SUFFIX)) {
            Files.deleteIfExists(entry);
          } else {
            files.computeIfAbsent(getFileId(entry), _ -> new ArrayList<>()).add(entry);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot read the cache directory " + path, e);
      }
    }
    return List.copyOf(files.values());
  }
}
