package dev.keymine.storage;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.stream.Compression;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TextEvidence;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.MemoryLimitException;
import org.tukaani.xz.XZInputStream;

/**
 * One reader's share of the heap for xz dictionaries and equality deletes, which no memory pool
 * counts. A reader waits for its share before it takes any other permit, and never on a compute
 * thread.
 */
final class ReaderMemory implements AutoCloseable {
  private static final int CAPACITY_KIB =
      (int) Math.min(Integer.MAX_VALUE, (Runtime.getRuntime().maxMemory() / 4) >> 10);
  private static final Semaphore FREE_KIB = new Semaphore(CAPACITY_KIB, true);

  /** Covers the stream header and the first block header of an xz file. */
  private static final int XZ_HEADER_BYTES = 12 + 1024;

  private int reservedKib;

  /** Waits for {@code sizeBytes}, or for the whole capacity if that is less. */
  ReaderMemory(long sizeBytes) {
    reservedKib = (int) Math.min(CAPACITY_KIB, Math.ceilDiv(sizeBytes, 1024));
    try {
      // A fair semaphore would queue even a request for nothing.
      if (reservedKib > 0) {
        FREE_KIB.acquire(reservedKib);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  /** Reserves what the decompression of {@code file} needs. */
  static ReaderMemory reserveForDecoder(DataFile file) {
    long sizeBytes = file.getSizeBytes();
    byte[] start =
        sizeBytes == 0
            ? new byte[0]
            : file.readRange(0, (int) Math.min(XZ_HEADER_BYTES, sizeBytes));
    boolean isXz =
        Compression.findFormat(new String(start, StandardCharsets.ISO_8859_1)) == Compression.XZ;
    return new ReaderMemory(isXz ? XzHeader.measureDecoder(start) : 0);
  }

  /** A separate class, so that other files do not load the library. */
  private static final class XzHeader {
    static long measureDecoder(byte[] start) {
      try (InputStream input =
          new XZInputStream(new ByteArrayInputStream(start), /* memoryLimit= */ 0)) {
        var _ = input.read();
        return 0;
      } catch (IOException e) {
        // Reading the file reports any other failure.
        return e instanceof MemoryLimitException limit ? limit.getMemoryNeeded() * 1024L : 0;
      }
    }
  }

  /** Releases all but {@code sizeBytes}. */
  synchronized void shrinkTo(long sizeBytes) {
    int keptKib = (int) Math.min(reservedKib, Math.ceilDiv(sizeBytes, 1024));
    FREE_KIB.release(reservedKib - keptKib);
    reservedKib = keptKib;
  }

  /** Opens a reader whose closing releases this reservation, as does a failure to open it. */
  ShardReader openReader(Supplier<ShardReader> opener) {
    try {
      return new ReservingReader(opener.get(), this);
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    shrinkTo(0);
  }

  private record ReservingReader(ShardReader reader, ReaderMemory memory) implements ShardReader {
    @Override
    public @Nullable Split readSplit() {
      return reader.readSplit();
    }

    @Override
    public boolean skipBytes() {
      return reader.skipBytes();
    }

    @Override
    public void expectChecksum(String checksum) {
      reader.expectChecksum(checksum);
    }

    @Override
    public long getSizeBytes() {
      return reader.getSizeBytes();
    }

    @Override
    public String getChecksum() {
      return reader.getChecksum();
    }

    @Override
    public TextEvidence getTextEvidence() {
      return reader.getTextEvidence();
    }

    @Override
    public void close() {
      try (memory) {
        reader.close();
      }
    }
  }
}
