package dev.keymine.engine.rule.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.storage.file.SharedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts byte strings in unsigned order, in a scratch file once they exceed the memory. All records
 * are added before the first iteration. Not thread-safe.
 */
final class ExternalSorter implements Iterable<byte[]>, AutoCloseable {
  private static final int RECORD_OVERHEAD_BYTES = 32;
  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  /** Larger runs survive garbage collections, which costs more than the scratch file does. */
  private static final long MAX_RUN_BYTES = 32 << 20;

  private final SharedDisk disk;
  private final long memoryBytes;
  private final List<Run> runs = new ArrayList<>();
  private List<byte[]> records = new ArrayList<>();
  private @Nullable List<byte[]> sorted;
  private long usedBytes;
  private long recordCount;
  private @Nullable ScratchFile file;

  private record Run(long startOffset, long endOffset, int recordCount) {}

  ExternalSorter(SharedDisk disk, long memoryBytes) {
    this.disk = disk;
    this.memoryBytes = Math.min(memoryBytes, MAX_RUN_BYTES);
  }

  void addRecord(byte[] record) {
    Futures.throwIfInterrupted();
    records.add(record);
    recordCount++;
    usedBytes += record.length + RECORD_OVERHEAD_BYTES;
    if (usedBytes > memoryBytes) {
      writeRun();
    }
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the records in order. Several iterators can be used at once. */
  @Override
  public Iterator<byte[]> iterator() {
    if (runs.isEmpty()) {
      if (sorted == null) {
        sorted = takeSortedRecords();
      }
      return sorted.iterator();
    }
    if (!records.isEmpty()) {
      writeRun();
    }
    int bufferBytes = Math.clamp(memoryBytes / 4 / runs.size(), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    Queue<RunReader> readers =
        new PriorityQueue<>((left, right) -> Arrays.compareUnsigned(left.record, right.record));
    runs.forEach(run -> readers.add(new RunReader(Objects.requireNonNull(file), run, bufferBytes)));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !readers.isEmpty();
      }

      @Override
      public byte[] next() {
        RunReader reader = readers.remove();
        byte[] record = reader.record;
        if (--reader.remainingCount > 0) {
          reader.record = reader.readRecord();
          readers.add(reader);
        }
        return record;
      }
    };
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }

  private List<byte[]> takeSortedRecords() {
    byte[][] array = records.toArray(byte[][]::new);
    records = new ArrayList<>();
    WordSorter.sortRecords(array);
    return Arrays.asList(array);
  }

  private void writeRun() {
    List<byte[]> run = takeSortedRecords();
    file = file == null ? new ScratchFile(disk) : file;
    long startOffset = file.getSizeBytes();
    ByteBuffer buffer =
        ByteBuffer.allocate(Math.clamp(usedBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    for (byte[] record : run) {
      int sizeBytes = Integer.BYTES + record.length;
      if (buffer.remaining() < sizeBytes) {
        file.write(buffer.array(), 0, buffer.position());
        buffer = buffer.capacity() < sizeBytes ? ByteBuffer.allocate(sizeBytes) : buffer.clear();
      }
      buffer.putInt(record.length).put(record);
    }
    file.write(buffer.array(), 0, buffer.position());
    runs.add(new Run(startOffset, file.getSizeBytes(), run.size()));
    usedBytes = 0;
  }

  private static final class RunReader {
    private final ScratchFile file;
    private final long endOffset;
    private final int bufferBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long bufferOffset;
    private int remainingCount;
    private byte[] record;

    RunReader(ScratchFile file, Run run, int bufferBytes) {
      this.file = file;
      this.bufferBytes = bufferBytes;
      bufferOffset = run.startOffset;
      endOffset = run.endOffset;
      remainingCount = run.recordCount;
      record = readRecord();
    }

    private byte[] readRecord() {
      byte[] next = new byte[fillBuffer(Integer.BYTES).getInt()];
      fillBuffer(next.length).get(next);
      return next;
    }

    private ByteBuffer fillBuffer(int minBytes) {
      if (buffer.remaining() < minBytes) {
        bufferOffset += buffer.position();
        buffer =
            ByteBuffer.wrap(
                file.readBytes(
                    bufferOffset,
                    (int) Math.min(Math.max(minBytes, bufferBytes), endOffset - bufferOffset)));
      }
      return buffer;
    }
  }
}
