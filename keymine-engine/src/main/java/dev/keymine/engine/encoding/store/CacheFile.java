package dev.keymine.engine.encoding.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DiskUse;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file in the cache directory, created by the first append. Write errors are {@code
 * DISK_FULL} and read errors {@code STATE_LOST}. A published file has one hard link for each of its
 * users. It uses {@link RandomAccessFile} because interrupting one job's thread would close a
 * shared {@code FileChannel} for all jobs.
 *
 * <p>A scratch or published file stays open between its uses only with a permit of the directory,
 * so that the count of descriptors does not grow with the count of files.
 */
public final class CacheFile {
  /** The concurrent reads of a scratch file, which cannot be opened again once it is unlinked. */
  private static final int SCRATCH_READER_COUNT = 4;

  private final CacheDirectory directory;
  private final boolean scratch;
  private final DiskUse use;

  /** Held during a read of a published file, and taken before the lock of this object. */
  private final Object publishedReadLock = new Object();

  @GuardedBy("this")
  private @Nullable Path path;

  @GuardedBy("this")
  private @Nullable RandomAccessFile handle;

  /** Whether {@link #handle} holds one of {@link CacheDirectory#getOpenFilePermits}. */
  @GuardedBy("this")
  private boolean hasPermit;

  @GuardedBy("this")
  private boolean unlinked;

  @GuardedBy("this")
  private final Deque<RandomAccessFile> idleReaders = new ArrayDeque<>(0);

  @GuardedBy("this")
  private long sizeBytes;

  @GuardedBy("this")
  private boolean closed;

  /** The part of the disk budget that later appends use. */
  @GuardedBy("this")
  private long reservedBytes;

  /** A file counts once: its retries delay no job, and may read some of its sectors. */
  private final AtomicBoolean hasReadError = new AtomicBoolean();

  /** The names of a published file. {@link #path} is one of them. */
  @GuardedBy("this")
  private final List<Path> links = new ArrayList<>(0);

  /** A readable file could not be opened, as at the process's limit of open files. */
  private static final class OpenException extends IOException {
    private static final long serialVersionUID = 1;

    OpenException(FileNotFoundException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /**
   * A {@code scratch} file that stays open is unlinked at once, so that it does not outlive a
   * crash. {@link CacheDirectory#recoverFiles} deletes the others.
   */
  CacheFile(CacheDirectory directory, boolean scratch) {
    this(directory, scratch, DiskUse.CODES);
  }

  CacheFile(CacheDirectory directory, boolean scratch, DiskUse use) {
    this.use = use;
    this.directory = directory;
    this.scratch = scratch;
  }

  /** Opens the published file with the names {@code links}. */
  public static CacheFile openExisting(CacheDirectory directory, List<Path> links) {
    Path path = links.getFirst();
    CacheFile file = new CacheFile(directory, false);
    long existingBytes = path.toFile().length();
    synchronized (file) {
      file.path = path;
      file.links.addAll(links);
      file.sizeBytes = existingBytes;
    }
    directory.disk.addExistingBytes(file.use, existingBytes);
    return file;
  }

  /** Takes {@code bytes} of the disk budget for later appends, or throws {@code DISK_FULL}. */
  void reserveSpace(long bytes) {
    // Outside the lock, because it may delete other files.
    directory.disk.reserveBytes(use, bytes);
    addReservation(bytes);
  }

  /** As {@link #reserveSpace}, for blocks that can stay in memory, so it evicts no scan. */
  void reserveSpillSpace(long bytes) {
    directory.disk.reserveBytes(use, bytes, DiskUse.Tier.SOLE_OUTPUTS);
    addReservation(bytes);
  }

  private void addReservation(long bytes) {
    synchronized (this) {
      if (closed) {
        directory.disk.releaseBytes(use, bytes);
      }
      checkOpen();
      reservedBytes += bytes;
    }
  }

  /** Appends {@code data} and returns its position. */
  public long append(byte[] data) {
    long position = allocateRange(data.length, 1);
    directory.disk.writeWithEviction(use, data.length, () -> writeBuffered(position, data));
    return position;
  }

  /** Appends {@code parts} past the page cache, and returns the position of the first. */
  long appendDirectly(List<byte[]> parts) {
    long byteCount = DirectWriter.alignUp(parts.stream().mapToLong(part -> part.length).sum());
    long position = allocateRange(byteCount, DirectWriter.ALIGNMENT_BYTES);
    directory.disk.writeWithEviction(use, byteCount, () -> writeDirectly(position, parts));
    return position;
  }

  private void writeDirectly(long position, List<byte[]> parts) {
    try {
      directory.directWriter.writeParts(getOpenPath(), position, parts);
    } catch (ClosedByInterruptException e) {
      throw new KeymineException(ErrorCode.CANCELLED, "A write to the cache was interrupted", e);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private synchronized Path getOpenPath() {
    checkOpen();
    return Objects.requireNonNull(path);
  }

  /** Extends the file, and returns the position of the new range. */
  private long allocateRange(long byteCount, int alignmentBytes) {
    directory.disk.writeWithEviction(use, byteCount, this::createFileOnce);
    while (true) {
      long missingBytes;
      synchronized (this) {
        checkOpen();
        long position = Math.ceilDiv(sizeBytes, alignmentBytes) * alignmentBytes;
        missingBytes = position + byteCount - sizeBytes - reservedBytes;
        if (missingBytes <= 0) {
          reservedBytes = -missingBytes;
          sizeBytes = position + byteCount;
          return position;
        }
      }
      reserveSpace(missingBytes);
    }
  }

  private synchronized void createFileOnce() {
    checkOpen();
    if (path != null) {
      return;
    }
    try {
      path = directory.createTemporaryFile();
      if (!scratch || tryAcquirePermit()) {
        handle = new RandomAccessFile(path.toFile(), "rw");
      }
      if (hasPermit) {
        for (int i = 0; i < SCRATCH_READER_COUNT; i++) {
          idleReaders.add(new RandomAccessFile(path.toFile(), "r"));
        }
        Files.delete(path);
        unlinked = true;
      }
    } catch (IOException e) {
      closeAllHandles();
      if (path != null) {
        deleteName(path);
        path = null;
      }
      throw createWriteFailure(e);
    }
  }

  @GuardedBy("this")
  private boolean tryAcquirePermit() {
    hasPermit = directory.getOpenFilePermits(scratch).tryAcquire();
    return hasPermit;
  }

  private synchronized void writeBuffered(long position, byte[] data) {
    checkOpen();
    try {
      if (handle == null) {
        handle = new RandomAccessFile(getOpenPath().toFile(), "rw");
      }
      handle.seek(position);
      handle.write(data);
    } catch (IOException e) {
      throw createWriteFailure(e);
    } finally {
      closeHandleWithoutPermit();
    }
  }

  public byte[] read(long position, int length) {
    byte[] data = new byte[length];
    RandomAccessFile reader = takeIdleReader();
    try (var _ = directory.disk.getHealth().startOperation(length)) {
      if (reader == null) {
        readWithSharedHandle(position, data);
      } else {
        reader.seek(position);
        reader.readFully(data);
      }
    } catch (IOException e) {
      if (isDeviceError(e) && !hasReadError.getAndSet(true)) {
        directory.disk.getHealth().recordReadError();
      }
      throw createReadFailure(e);
    } finally {
      if (reader != null) {
        returnReader(reader);
      }
    }
    return data;
  }

  private synchronized @Nullable RandomAccessFile takeIdleReader() {
    checkOpen();
    return idleReaders.poll();
  }

  private synchronized void returnReader(RandomAccessFile reader) {
    if (closed) {
      closeHandle(reader);
    } else {
      idleReaders.push(reader);
    }
  }

  private void readWithSharedHandle(long position, byte[] data) throws IOException {
    synchronized (this) {
      checkOpen();
      if (!isPublished()) {
        handle = handle == null ? openReader() : handle;
        try {
          handle.seek(position);
          handle.readFully(data);
          return;
        } finally {
          closeHandleWithoutPermit();
        }
      }
    }
    readPublishedFile(position, data);
  }

  /** Borrows {@link #handle}, so that a read that hangs does not block the file's deletion. */
  private void readPublishedFile(long position, byte[] data) throws IOException {
    synchronized (publishedReadLock) {
      RandomAccessFile reader;
      synchronized (this) {
        checkOpen();
        reader = handle;
        handle = null;
      }
      reader = reader == null ? openReader() : reader;
      try {
        reader.seek(position);
        reader.readFully(data);
      } finally {
        returnSharedHandle(reader);
      }
    }
  }

  private synchronized void returnSharedHandle(RandomAccessFile reader) {
    handle = reader;
    if (closed || (!hasPermit && !tryAcquirePermit())) {
      closeSharedHandle();
    }
  }

  private RandomAccessFile openReader() throws IOException {
    while (true) {
      Path name = getOpenPath();
      try {
        return new RandomAccessFile(name.toFile(), "r");
      } catch (FileNotFoundException e) {
        // Otherwise that link has just been removed.
        if (name.equals(getOpenPath())) {
          // RandomAccessFile throws this for every errno. The access check needs no descriptor.
          throw Files.isReadable(name) ? new OpenException(e) : e;
        }
      }
    }
  }

  /** A file that is to be published needs no permit: it stays open only while it is written. */
  @GuardedBy("this")
  private void closeHandleWithoutPermit() {
    if (!hasPermit && (scratch || isPublished())) {
      closeSharedHandle();
    }
  }

  /** Returns whether a read threw {@code failure} without evidence that its file is damaged. */
  static boolean isIoError(KeymineException failure) {
    return failure.getCause() instanceof IOException
        && !(failure.getCause() instanceof EOFException);
  }

  /** A truncated or deleted file, or a lack of descriptors, says nothing of the disk. */
  private static boolean isDeviceError(IOException failure) {
    return !(failure instanceof EOFException
        || failure instanceof FileNotFoundException
        || failure instanceof OpenException);
  }

  /** Returns whether a read threw {@code failure} because it could not open a readable file. */
  public static boolean isOpenFailure(KeymineException failure) {
    return failure.getCause() instanceof OpenException;
  }

  private synchronized KeymineException createReadFailure(IOException cause) {
    return new KeymineException(
        ErrorCode.STATE_LOST,
        "Cannot read cache file " + path + ": " + KeymineException.describeCause(cause),
        cause);
  }

  synchronized boolean isPublished() {
    return !links.isEmpty();
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** As {@link #getSizeBytes}, but confirms a 0, which {@link #openExisting} gets for any error. */
  synchronized long loadSizeBytes() {
    if (sizeBytes == 0 && isPublished()) {
      try {
        sizeBytes = Files.size(getOpenPath());
      } catch (IOException e) {
        throw createReadFailure(e);
      }
      directory.disk.addExistingBytes(use, sizeBytes);
    }
    return sizeBytes;
  }

  /** Flushes an unpublished file to the disk. */
  synchronized void syncFile() {
    checkOpen();
    try {
      Objects.requireNonNull(handle).getFD().sync();
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  /** Marks the file as complete by giving it its first link, and closes the descriptor. */
  public synchronized void publishFile(String label) {
    try {
      path = Files.move(getOpenPath(), getLink(label), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
    links.add(path);
    releaseHandle();
  }

  /** Gives a published file a further name, and returns whether that was possible. */
  public synchronized boolean tryAddLink(String label) {
    if (closed || !isPublished()) {
      return false;
    }
    try {
      links.add(Files.createLink(getLink(label), getOpenPath()));
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      logWarning("Cannot link cache file " + path, e);
      return false;
    }
  }

  /** Removes one of several names. */
  public synchronized void removeLink(String label) {
    if (!closed) {
      Path link = getLink(label);
      links.remove(link);
      path = links.iterator().next();
      deleteName(link);
    }
  }

  /** Returns the labels of a published file's names. */
  public synchronized List<String> listLabels() {
    return links.stream().map(CacheDirectory::getLabel).toList();
  }

  private Path getLink(String label) {
    return CacheDirectory.withLabel(getOpenPath(), label);
  }

  /** Closes the descriptor of a published file. The next read reopens it. */
  public synchronized void releaseHandle() {
    if (isPublished()) {
      closeSharedHandle();
    }
  }

  @GuardedBy("this")
  private void closeSharedHandle() {
    if (handle != null) {
      closeHandle(handle);
    }
    handle = null;
    if (hasPermit) {
      hasPermit = false;
      directory.getOpenFilePermits(scratch).release();
    }
  }

  @GuardedBy("this")
  private void closeHandle(RandomAccessFile file) {
    try {
      file.close();
    } catch (IOException e) {
      logWarning("Cannot close cache file " + path, e);
    }
  }

  /** Ends all access, and leaves a published file on disk. */
  synchronized void close() {
    closed = true;
    closeAllHandles();
  }

  @GuardedBy("this")
  private void closeAllHandles() {
    closeSharedHandle();
    idleReaders.forEach(this::closeHandle);
    idleReaders.clear();
  }

  public synchronized void delete() {
    if (closed) {
      return;
    }
    close();
    directory.disk.releaseBytes(use, sizeBytes + reservedBytes);
    links.forEach(CacheFile::deleteName);
    if (path != null && !unlinked && links.isEmpty()) {
      deleteName(path);
    }
  }

  private static void deleteName(Path name) {
    try {
      Files.deleteIfExists(name);
    } catch (IOException e) {
      logWarning("Cannot delete cache file " + name, e);
    }
  }

  private static void logWarning(String message, Exception cause) {
    System.getLogger(CacheFile.class.getName()).log(System.Logger.Level.WARNING, message, cause);
  }

  @GuardedBy("this")
  private void checkOpen() {
    if (closed) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The cached columns have been released");
    }
  }

  private static KeymineException createWriteFailure(IOException cause) {
    return new KeymineException(
        cause instanceof NoSuchFileException ? ErrorCode.STATE_LOST : ErrorCode.DISK_FULL,
        "Cannot write to the cache directory: " + KeymineException.describeCause(cause),
        cause);
  }
}
