package dev.keymine.storage.file;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DiskUse.Tier;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The disk that a worker shares with other programs, and the budget of its cache and spill files. A
 * write that finds either full evicts by {@link Tier}, as far as its {@link DiskUse} allows.
 * Thread-safe.
 */
public final class SharedDisk {
  /** What an eviction frees beyond the request, for metadata and other writers. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private static final int MAX_WRITE_BYTES = 256 << 10;

  /** ENOSPC, EDQUOT and EFBIG, which Java reports only as messages. */
  private static final List<String> NO_SPACE_MESSAGES =
      List.of("No space left", "quota exceeded", "File too large");

  private final Path directory;
  private final DiskHealth health = new DiskHealth(System::nanoTime);
  private final List<Evictor> evictors = new CopyOnWriteArrayList<>();

  /** Held during an eviction, so that a thread sees the space that another is about to free. */
  private final Object evictionLock = new Object();

  private volatile long capacityBytes = Long.MAX_VALUE;

  /** The sum of {@link #bytesByUse}. */
  private final AtomicLong usedBytes = new AtomicLong();

  private final Map<DiskUse, Long> bytesByUse = new ConcurrentHashMap<>();

  private record Evictor(Tier tier, BooleanSupplier evictOne) {}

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

  public DiskHealth getHealth() {
    return health;
  }

  /** Sets the budget, which is unlimited until then. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Returns the used part of the budget. */
  public long getCachedBytes() {
    return usedBytes.get();
  }

  /** {@code evictOne} removes one entry per call, and returns false if it has none. */
  public void addEvictor(Tier tier, BooleanSupplier evictOne) {
    evictors.add(new Evictor(tier, evictOne));
  }

  /**
   * Takes {@code bytes} of the budget, if {@code use} is within it, or throws {@code DISK_FULL}.
   */
  public void reserveBytes(DiskUse use, long bytes) {
    reserveBytes(use, bytes, use.lastTier);
  }

  /** As the other overload, but evicts no further than {@code lastTier}. */
  public void reserveBytes(DiskUse use, long bytes, Tier lastTier) {
    if (!use.isInBudget()) {
      return;
    }
    while (usedBytes.getAndUpdate(used -> bytes <= capacityBytes - used ? used + bytes : used)
        > capacityBytes - bytes) {
      evictForBudget(lastTier, bytes, () -> usedBytes.get() <= capacityBytes - bytes);
    }
    bytesByUse.merge(use, bytes, Long::sum);
  }

  /** Accounts for a file that exists already, even if it exceeds the budget. */
  public void addExistingBytes(DiskUse use, long bytes) {
    if (use.isInBudget()) {
      usedBytes.addAndGet(bytes);
      bytesByUse.merge(use, bytes, Long::sum);
    }
  }

  public void releaseBytes(DiskUse use, long bytes) {
    addExistingBytes(use, -bytes);
  }

  /**
   * Evicts idle cache until the codes leave {@code bytes} of the budget, or throws {@code
   * DISK_FULL}. Spill files may be using those bytes.
   */
  public void freeBudget(long bytes) {
    BooleanSupplier fits = () -> countCodeBytes() <= capacityBytes - bytes;
    while (!fits.getAsBoolean()) {
      evictForBudget(Tier.IDLE_CACHE, bytes, fits);
    }
  }

  private void evictForBudget(Tier lastTier, long bytes, BooleanSupplier fits) {
    synchronized (evictionLock) {
      if (!fits.getAsBoolean() && !evictOne(listTiers(lastTier)) && !fits.getAsBoolean()) {
        throw new KeymineException(
            ErrorCode.DISK_FULL,
            "Cannot write %d bytes to %s: the cache uses %d of %d bytes"
                .formatted(bytes, directory, usedBytes.get(), capacityBytes));
      }
    }
  }

  /**
   * Returns the bytes that are free or belong to stage outputs, or nothing if the file system
   * reports an error.
   */
  public OptionalLong getFreeBytes() {
    return findUnusedBytes().stream().map(bytes -> bytes + countOutputBytes()).findAny();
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
   * no room for {@code byteCount}, and {@code use} can evict an entry.
   */
  public <E extends Exception> void writeWithEviction(DiskUse use, long byteCount, Write<E> write)
      throws E {
    for (int attempt = 0; ; attempt++) {
      try (var _ = use == DiskUse.OPTIONAL_DATA ? null : health.startOperation(byteCount)) {
        write.run();
        return;
      } catch (Exception e) {
        if (!mayBeFullDisk(e)) {
          throw e;
        }
        // Another thread may have evicted enough since the first failure.
        if (!evictForFullDisk(byteCount, this::findUnusedBytes, listTiers(use.lastTier))
            && attempt > 0) {
          if (use != DiskUse.OPTIONAL_DATA && !lacksSpace(e, byteCount)) {
            health.recordWriteError();
          }
          throw e;
        }
      }
    }
  }

  /**
   * Returns an unbuffered stream to {@code file}, which is created if needed, and whose writes
   * evict. {@code use} must be outside the budget.
   */
  public OutputStream openStream(DiskUse use, Path file, boolean appends) throws IOException {
    FileChannel[] opened = new FileChannel[1];
    writeWithEviction(
        use,
        0,
        () ->
            opened[0] =
                FileChannel.open(
                    file,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    appends ? StandardOpenOption.APPEND : StandardOpenOption.TRUNCATE_EXISTING));
    FileChannel channel = opened[0];
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] data, int offset, int length) throws IOException {
        for (int end = offset + length, position = offset; position < end; ) {
          // The channel copies a buffer to native memory, which its thread then keeps.
          ByteBuffer bytes =
              ByteBuffer.wrap(data, position, Math.min(end - position, MAX_WRITE_BYTES));
          writeWithEviction(use, bytes.remaining(), () -> channel.write(bytes));
          position = bytes.position();
        }
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  /** Creates an empty file, whose name starts with {@code prefix}, in the directory. */
  public Path createTemporaryFile(DiskUse use, String prefix) throws IOException {
    Path[] file = new Path[1];
    writeWithEviction(
        use,
        0,
        () -> file[0] = Files.createTempFile(Files.createDirectories(directory), prefix, ".tmp"));
    return file[0];
  }

  /**
   * Returns {@link #getFreeBytes}, after evicting until they are {@code requiredBytes}. Evicts
   * nothing if all codes would not suffice, and no output, since only the write needs its space.
   */
  public OptionalLong freeSpace(long requiredBytes) {
    OptionalLong freeBytes = getFreeBytes();
    if (freeBytes.orElse(Long.MAX_VALUE) >= requiredBytes) {
      return freeBytes;
    }
    // Another thread's eviction may have changed both the free bytes and the codes since.
    synchronized (evictionLock) {
      if (requiredBytes + MIN_FREE_BYTES <= getFreeBytes().orElse(0) + countCodeBytes()) {
        var _ =
            evictForFullDisk(
                requiredBytes, this::getFreeBytes, EnumSet.of(Tier.IDLE_CACHE, Tier.COPIES));
      }
      return getFreeBytes();
    }
  }

  /** Evicts until the disk has room for {@code bytes}, and returns whether it evicted anything. */
  private boolean evictForFullDisk(
      long bytes, Supplier<OptionalLong> findFreeBytes, Set<Tier> tiers) {
    boolean evicted = false;
    synchronized (evictionLock) {
      while (findFreeBytes.get().orElse(Long.MAX_VALUE) < bytes + MIN_FREE_BYTES
          && evictOne(tiers)) {
        evicted = true;
      }
    }
    return evicted;
  }

  private boolean evictOne(Set<Tier> tiers) {
    for (Tier tier : tiers) {
      for (Evictor evictor : evictors) {
        if (evictor.tier == tier && evictor.evictOne.getAsBoolean()) {
          return true;
        }
      }
    }
    return false;
  }

  private static Set<Tier> listTiers(Tier lastTier) {
    return EnumSet.range(Tier.IDLE_CACHE, lastTier);
  }

  private long countCodeBytes() {
    return bytesByUse.getOrDefault(DiskUse.CODES, 0L)
        + bytesByUse.getOrDefault(DiskUse.OPTIONAL_CODES, 0L);
  }

  private long countOutputBytes() {
    return bytesByUse.getOrDefault(DiskUse.OUTPUT, 0L)
        + bytesByUse.getOrDefault(DiskUse.SOLE_OUTPUT, 0L);
  }

  /** Either sign suffices, since a quota leaves free space, and a message can be translated. */
  private boolean lacksSpace(Exception failure, long byteCount) {
    return findUnusedBytes().orElse(Long.MAX_VALUE) < byteCount + MIN_FREE_BYTES
        || NO_SPACE_MESSAGES.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
  }

  /** The JDK has no exception type for {@code ENOSPC}, and its message follows the locale. */
  private static boolean mayBeFullDisk(Exception failure) {
    return failure instanceof KeymineException known
        ? known.getCode() == ErrorCode.DISK_FULL
        : failure instanceof IOException && !(failure instanceof ClosedChannelException);
  }
}
