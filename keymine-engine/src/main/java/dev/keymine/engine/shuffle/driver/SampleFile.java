package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The columns of a {@link RowSample} that exceeds the driver's memory. Thread-safe. */
final class SampleFile {
  private final ScratchFile file;
  private final Map<Integer, Extent> extentsByColumn = new ConcurrentHashMap<>();

  private record Extent(long offset, int length) {}

  /** Throws {@code DISK_FULL} if no file can be created on {@code disk}. */
  SampleFile(SharedDisk disk) {
    try {
      file = new ScratchFile(disk);
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.DISK_FULL,
          "Cannot create the sample's scratch file in %s: %s"
              .formatted(disk.getDirectory(), e.getMessage()),
          e);
    }
  }

  /** Throws {@code DISK_FULL} if the write fails. */
  void writeColumn(int columnIndex, long[] codes) {
    ByteBuffer buffer = ByteBuffer.allocate(codes.length * Long.BYTES);
    buffer.asLongBuffer().put(codes);
    try {
      extentsByColumn.put(
          columnIndex, new Extent(file.appendBytes(buffer.array()), buffer.capacity()));
    } catch (IOException e) {
      throw createAccessFailure(columnIndex, e);
    }
  }

  long[] readColumn(int columnIndex) {
    Extent extent = Objects.requireNonNull(extentsByColumn.get(columnIndex));
    long[] codes = new long[extent.length / Long.BYTES];
    try {
      ByteBuffer.wrap(file.readBytes(extent.offset, extent.length)).asLongBuffer().get(codes);
    } catch (IOException e) {
      throw createAccessFailure(columnIndex, e);
    }
    return codes;
  }

  void deleteFile() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static KeymineException createAccessFailure(int columnIndex, IOException cause) {
    return new KeymineException(
        ErrorCode.STATE_LOST,
        "Cannot access columnIndex=%d in the sample's scratch file: %s"
            .formatted(columnIndex, cause.getMessage()),
        cause);
  }
}
