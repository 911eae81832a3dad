package dev.keymine.engine.rule.driver;

import dev.keymine.common.BigEndian;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts byte strings in unsigned order, in a scratch file once they exceed the memory. A compute
 * thread sorts and writes one run while the caller fills the next. All records are added before the
 * first iteration. Not thread-safe.
 */
final class ExternalSorter implements Iterable<byte[]>, AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  /** The page faults of a larger buffer cost more than the scratch file does. */
  private static final long MAX_RUN_BYTES = 32 << 20;

  private final SharedDisk disk;
  private final Compute compute;
  private final long runBytes;
  private final List<Run> runs = new ArrayList<>();
  private SortBuffer records;

  /** Belongs to {@link #runWriter}, as {@link #runs} does, until that has been awaited. */
  private SortBuffer writtenRecords;

  private Compute.@Nullable TaskGroup runWriter;
  private long recordCount;
  private boolean isSorted;
  private @Nullable ScratchFile file;

  private record Run(long startOffset, long endOffset, int recordCount) {}

  ExternalSorter(SharedDisk disk, Compute compute, long memoryBytes) {
    this.disk = disk;
    this.compute = compute;
    runBytes = Math.min(memoryBytes / 2, MAX_RUN_BYTES);
    records = new SortBuffer(runBytes);
    writtenRecords = new SortBuffer(runBytes);
  }

  static ExternalSorter create(ClusterSession session, long memoryBytes) {
    return new ExternalSorter(session.context.disk(), session.compute, memoryBytes);
  }

  void addRecord(byte[] record) {
    addRecord(record, record, 0, 0);
  }

  /** Adds {@code prefix} and a range of {@code source} as one record. */
  void addRecord(byte[] prefix, byte[] source, int start, int length) {
    Futures.throwIfInterrupted();
    while (!records.tryAddRecord(prefix, source, start, length)) {
      startRun();
    }
    recordCount++;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the records in order. Several iterators can be used at once. */
  @Override
  public Iterator<byte[]> iterator() {
    if (!isSorted) {
      finishRuns();
      isSorted = true;
    }
    return file == null
        ? IntStream.range(0, records.getRecordCount()).mapToObj(records::copyRecord).iterator()
        : mergeRuns(file);
  }

  /** A run that is still being written fails, since its file is closed. */
  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }

  private void finishRuns() {
    if (file == null) {
      records.sortRecords();
      return;
    }
    startRun();
    awaitRun();
    // Frees the memory for the buffers of the merge.
    records = new SortBuffer(0);
    writtenRecords = records;
  }

  private void startRun() {
    awaitRun();
    SortBuffer full = records;
    records = writtenRecords;
    records.clearRecords();
    writtenRecords = full;
    ScratchFile target = file == null ? new ScratchFile(disk) : file;
    file = target;
    runWriter = compute.createGroup();
    runWriter.submit(() -> runs.add(writeRun(full, target)));
  }

  private void awaitRun() {
    if (runWriter != null) {
      runWriter.await();
      runWriter = null;
    }
  }

  private Run writeRun(SortBuffer run, ScratchFile target) {
    run.sortRecords();
    long startOffset = target.getSizeBytes();
    RecordWriter output =
        new RecordWriter(target, Math.clamp(runBytes / 8, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    try {
      run.writeRecords(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Run(startOffset, target.getSizeBytes(), run.getRecordCount());
  }

  private Iterator<byte[]> mergeRuns(ScratchFile source) {
    int bufferBytes = Math.clamp(runBytes / 2 / runs.size(), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    Queue<RunReader> readers = new PriorityQueue<>();
    runs.forEach(run -> readers.add(new RunReader(source, run, bufferBytes)));
    return new Iterator<>() {
      // Has the least record, and stays out of the queue, since it often has the next one too.
      private @Nullable RunReader first = readers.remove();

      @Override
      public boolean hasNext() {
        return first != null;
      }

      @Override
      public byte[] next() {
        RunReader reader = Objects.requireNonNull(first);
        byte[] record = reader.getRecord();
        if (--reader.remainingCount == 0) {
          first = readers.poll();
          return record;
        }
        reader.readRecord();
        if (!readers.isEmpty() && readers.element().compareTo(reader) < 0) {
          first = readers.remove();
          readers.add(reader);
        }
        return record;
      }
    };
  }

  private static final class RunReader implements Comparable<RunReader> {
    private final ScratchFile file;
    private final long endOffset;
    private final int bufferBytes;
    private byte[] buffer = {};
    private int position;
    private long bufferOffset;
    private int remainingCount;

    /** The current record, or only its start if it exceeds the buffer, since each run has one. */
    private byte[] head = {};

    /** The size of a record that exceeds the buffer, or 0. It ends at {@link #bufferOffset}. */
    private int longRecordBytes;

    RunReader(ScratchFile file, Run run, int bufferBytes) {
      this.file = file;
      this.bufferBytes = bufferBytes;
      bufferOffset = run.startOffset;
      endOffset = run.endOffset;
      remainingCount = run.recordCount;
      readRecord();
    }

    @Override
    public int compareTo(RunReader other) {
      if (longRecordBytes + other.longRecordBytes > 0) {
        int length = Math.min(head.length, other.head.length);
        if (Arrays.equals(head, 0, length, other.head, 0, length)) {
          return Arrays.compareUnsigned(getRecord(), other.getRecord());
        }
      }
      return Arrays.compareUnsigned(head, other.head);
    }

    byte[] getRecord() {
      return longRecordBytes == 0
          ? head
          : file.readBytes(bufferOffset - longRecordBytes, longRecordBytes);
    }

    void readRecord() {
      int lengthStart = consumeBytes(Integer.BYTES);
      int length = BigEndian.getInt(buffer, lengthStart);
      longRecordBytes = length > bufferBytes ? length : 0;
      int headBytes = Math.min(length, bufferBytes);
      int start = consumeBytes(headBytes);
      head = Arrays.copyOfRange(buffer, start, start + headBytes);
      if (longRecordBytes > 0) {
        bufferOffset += start + length;
        position = 0;
        buffer = new byte[0];
      }
    }

    /** Returns where the next {@code sizeBytes} start in {@link #buffer}, which it may replace. */
    private int consumeBytes(int sizeBytes) {
      if (buffer.length - position < sizeBytes) {
        bufferOffset += position;
        position = 0;
        buffer =
            file.readBytes(
                bufferOffset,
                (int) Math.min(Math.max(sizeBytes, bufferBytes), endOffset - bufferOffset));
      }
      position += sizeBytes;
      return position - sizeBytes;
    }
  }
}
