package dev.keymine.engine.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DiskUse;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IORunnable;

/**
 * A temporary file that is only appended to. It is unlinked at once, so a crash leaves nothing
 * behind, and an interrupt does not close it. Thread-safe.
 *
 * <p>It consists of pages that each end with a checksum, which every read verifies. The last page
 * stays in memory until it is full.
 */
public final class ScratchFile extends OutputStream {
  private static final int PAGE_BYTES = 4096;
  private static final int PAYLOAD_BYTES = PAGE_BYTES - Integer.BYTES;

  /** The maximum of pages in one system call. */
  private static final int BATCH_PAGE_COUNT = 16;

  private static final long CLOSED = -1;

  /**
   * File access does not unmount a virtual thread. A slow disk must leave carriers to the handlers
   * that need no disk.
   */
  private static final Semaphore CARRIER_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  private final SharedDisk disk;
  private final DiskUse use;
  private final RandomAccessFile file;

  @GuardedBy("this")
  private long sizeBytes;

  /**
   * Held during a system call. A write evicts under the lock of this object alone, so two writers
   * can close each other's files.
   */
  private final Object fileLock = new Object();

  /** The bytes of the disk's budget that this file has, or {@link #CLOSED}. */
  private final AtomicLong reservedBytes = new AtomicLong();

  /** The last {@code sizeBytes % PAYLOAD_BYTES} bytes, which are not in the file. */
  @GuardedBy("this")
  private final ByteBuffer tail = ByteBuffer.allocate(PAYLOAD_BYTES);

  /** Throws {@code DISK_FULL} if the file cannot be created. */
  public ScratchFile(SharedDisk disk) {
    this(disk, DiskUse.DATA);
  }

  /** As the other overload, for a file that is accounted for, and evicts, as {@code use}. */
  public ScratchFile(SharedDisk disk, DiskUse use) {
    this.disk = disk;
    this.use = use;
    try {
      Path path = disk.createTemporaryFile(use, "scratch");
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Throws {@code DISK_FULL} if the write fails, and {@code STATE_LOST} once closed. */
  @Override
  public synchronized void write(byte[] data, int offset, int length) {
    checkOpen();
    ByteBuffer source = ByteBuffer.wrap(data, offset, length);
    while (source.remaining() >= tail.remaining()) {
      writePages(source);
    }
    sizeBytes += source.remaining();
    tail.put(source);
  }

  /** Writes {@link #tail} and a prefix of {@code source}. A failure changes no field. */
  @GuardedBy("this")
  private void writePages(ByteBuffer source) {
    long firstPageIndex = sizeBytes / PAYLOAD_BYTES;
    long endPageIndex = (sizeBytes + source.remaining()) / PAYLOAD_BYTES;
    int pageCount = (int) Math.min(BATCH_PAGE_COUNT, endPageIndex - firstPageIndex);
    ByteBuffer pages = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    pages.put(tail.array(), 0, tail.position());
    for (int i = 0; i < pageCount; i++) {
      int pageOffset = i * PAGE_BYTES;
      int tailBytes = i == 0 ? tail.position() : 0;
      source.get(pages.array(), pageOffset + tailBytes, PAYLOAD_BYTES - tailBytes);
      pages.putInt(
          pageOffset + PAYLOAD_BYTES, computeChecksum(pages, pageOffset, firstPageIndex + i));
    }
    reserveSpace((firstPageIndex + pageCount) * PAGE_BYTES);
    disk.writeWithEviction(
        use, pages.capacity(), () -> writeAt(firstPageIndex * PAGE_BYTES, pages.array()));
    sizeBytes = (firstPageIndex + pageCount) * PAYLOAD_BYTES;
    tail.clear();
  }

  @GuardedBy("this")
  private void reserveSpace(long fileBytes) {
    long earlierBytes = reservedBytes.get();
    if (earlierBytes != CLOSED && earlierBytes < fileBytes) {
      disk.reserveBytes(use, fileBytes - earlierBytes);
      if (!reservedBytes.compareAndSet(earlierBytes, fileBytes)) {
        disk.releaseBytes(use, fileBytes - earlierBytes);
      }
    }
  }

  private void writeAt(long position, byte[] data) {
    try {
      accessFile(position, () -> file.write(data));
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private void accessFile(long position, IORunnable access) throws IOException {
    int permitCount = Thread.currentThread().isVirtual() ? 1 : 0;
    CARRIER_PERMITS.acquireUninterruptibly(permitCount);
    try {
      synchronized (fileLock) {
        checkOpen();
        file.seek(position);
        access.run();
      }
    } finally {
      CARRIER_PERMITS.release(permitCount);
    }
  }

  private KeymineException createWriteFailure(IOException cause) {
    return new KeymineException(
        ErrorCode.DISK_FULL,
        "Cannot write a scratch file in %s: %s".formatted(disk.getDirectory(), cause.getMessage()),
        cause);
  }

  /** Appends {@code data}, and returns its offset. */
  public synchronized long appendBytes(byte[] data) {
    write(data, 0, data.length);
    return sizeBytes - data.length;
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Throws {@code STATE_LOST} if the file is corrupt, unreadable or closed. */
  public synchronized byte[] readBytes(long offset, int length) {
    checkOpen();
    Objects.checkFromIndexSize(offset, length, sizeBytes);
    ByteBuffer target = ByteBuffer.allocate(length);
    long tailOffset = sizeBytes - tail.position();
    try {
      while (target.hasRemaining()) {
        long position = offset + target.position();
        if (position < tailOffset) {
          readPages(position, Math.min(offset + length, tailOffset), target);
        } else {
          target.put(tail.array(), (int) (position - tailOffset), target.remaining());
        }
      }
    } catch (IOException e) {
      disk.getHealth().recordReadError();
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Cannot read offset=%d of a scratch file in %s: %s"
              .formatted(offset, disk.getDirectory(), e),
          e);
    }
    return target.array();
  }

  /**
   * Appends a prefix of the bytes from {@code startOffset} to {@code endOffset} to {@code target}.
   */
  private void readPages(long startOffset, long endOffset, ByteBuffer target) throws IOException {
    long firstPageIndex = startOffset / PAYLOAD_BYTES;
    long endPageIndex = Math.ceilDiv(endOffset, PAYLOAD_BYTES);
    int pageCount = (int) Math.min(BATCH_PAGE_COUNT, endPageIndex - firstPageIndex);
    ByteBuffer pages = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    try (var _ = disk.getHealth().startOperation(pages.capacity())) {
      accessFile(firstPageIndex * PAGE_BYTES, () -> file.readFully(pages.array()));
    }
    for (int i = 0; i < pageCount; i++) {
      int pageOffset = i * PAGE_BYTES;
      long pageIndex = firstPageIndex + i;
      if (pages.getInt(pageOffset + PAYLOAD_BYTES)
          != computeChecksum(pages, pageOffset, pageIndex)) {
        throw new IOException("Checksum mismatch at pageIndex=" + pageIndex);
      }
      int skippedBytes = i == 0 ? (int) (startOffset % PAYLOAD_BYTES) : 0;
      target.put(
          pages.array(),
          pageOffset + skippedBytes,
          Math.min(PAYLOAD_BYTES - skippedBytes, target.remaining()));
    }
  }

  /** Includes {@code pageIndex}, so that a misdirected write or read is detected. */
  private static int computeChecksum(ByteBuffer pages, int pageOffset, long pageIndex) {
    CRC32C checksum = new CRC32C();
    checksum.update(pages.slice(pageOffset, PAYLOAD_BYTES));
    return (int) (checksum.getValue() ^ pageIndex);
  }

  private void checkOpen() {
    if (reservedBytes.get() == CLOSED) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The scratch file is closed");
    }
  }

  /** Returns the bytes in the file system, or 0 once closed. Never blocks. */
  public long getFileBytes() {
    return Math.max(0, reservedBytes.get());
  }

  /** Releases the budget at once, and the disk space soon. Never blocks. */
  public void closeInBackground() {
    releaseBudget();
    Thread.startVirtualThread(this::close);
  }

  private void releaseBudget() {
    disk.releaseBytes(use, Math.max(0, reservedBytes.getAndSet(CLOSED)));
  }

  @Override
  public void close() {
    releaseBudget();
    try {
      synchronized (fileLock) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
