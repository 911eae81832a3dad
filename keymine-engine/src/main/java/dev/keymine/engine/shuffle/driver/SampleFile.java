package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.storage.file.SharedDisk;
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
    file = new ScratchFile(disk);
  }

  /** Throws {@code DISK_FULL} if the write fails. */
  void writeColumn(int columnIndex, long[] codes) {
    ByteBuffer buffer = ByteBuffer.allocate(codes.length * Long.BYTES);
    buffer.asLongBuffer().put(codes);
    extentsByColumn.put(
        columnIndex, new Extent(file.appendBytes(buffer.array()), buffer.capacity()));
  }

  long[] readColumn(int columnIndex) {
    Extent extent = Objects.requireNonNull(extentsByColumn.get(columnIndex));
    long[] codes = new long[extent.length / Long.BYTES];
    ByteBuffer.wrap(file.readBytes(extent.offset, extent.length)).asLongBuffer().get(codes);
    return codes;
  }

  void deleteFile() {
    file.close();
  }
}
