package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Radix-partitions received records by key, in parallel, with one copy. */
final class RecordPartitioner {
  private static final int MAX_RUN_BYTES = 8 << 20;
  private static final int MIN_RUN_BYTES = 128 << 10;

  /** Records are hashed in pieces that fit the first-level cache. */
  private static final int PIECE_RECORD_COUNT = 1024;

  private final StreamInput input;
  private final int recordBytes;
  private final int wordCount;
  private final long[][] partitions;

  /** By partition and record, its index in the concatenated blocks. Null if it is not needed. */
  private final int @Nullable [][] origins;

  private RecordPartitioner(StreamInput input, int partitionCount, int @Nullable [][] origins) {
    this.origins = origins;
    this.input = input;
    recordBytes = input.layout().getByteCount();
    wordCount = input.layout().getWordCount();
    partitions = new long[partitionCount][];
  }

  /** Partitions {@code blocks} into at most {@link Short#MAX_VALUE} partitions. */
  static long[][] partitionRecords(
      List<ByteSlice> blocks, StreamInput input, int partitionCount, Compute compute) {
    return partitionRecords(blocks, input, partitionCount, compute, null);
  }

  /** Also fills {@code origins}: by partition and record, its index in the concatenated blocks. */
  static long[][] partitionRecords(
      List<ByteSlice> blocks,
      StreamInput input,
      int partitionCount,
      Compute compute,
      int @Nullable [][] origins) {
    RecordPartitioner partitioner = new RecordPartitioner(input, partitionCount, origins);
    List<Run> runs = partitioner.createRuns(blocks, compute.getThreadCount());
    compute.runAll(runs.size(), i -> runs.get(i).countRecords());
    int taskCount = Math.max(1, runs.size());
    compute.runAll(
        taskCount,
        task ->
            partitioner.allocatePartitions(
                runs, task * partitionCount / taskCount, (task + 1) * partitionCount / taskCount));
    compute.runAll(runs.size(), i -> runs.get(i).copyRecords());
    return partitioner.partitions;
  }

  private List<Run> createRuns(List<ByteSlice> blocks, int threadCount) {
    long totalBytes = 0;
    for (ByteSlice block : blocks) {
      totalBytes += block.length();
    }
    long runBytes = Math.clamp(totalBytes / (2L * threadCount), MIN_RUN_BYTES, MAX_RUN_BYTES);
    List<Run> runs = new ArrayList<>();
    for (ByteSlice block : blocks) {
      for (int offset = 0; offset < block.length(); offset += PIECE_RECORD_COUNT * recordBytes) {
        if (runs.isEmpty() || (long) runs.getLast().recordCount * recordBytes >= runBytes) {
          runs.add(new Run(runs.isEmpty() ? 0 : runs.getLast().getEndIndex()));
        }
        int length = Math.min(PIECE_RECORD_COUNT * recordBytes, block.length() - offset);
        runs.getLast().pieces.add(new ByteSlice(block.data(), block.offset() + offset, length));
        runs.getLast().recordCount += length / recordBytes;
      }
    }
    return runs;
  }

  /** Allocates a range of partitions, and turns each run's counts into its write positions. */
  private void allocatePartitions(List<Run> runs, int start, int end) {
    for (int partition = start; partition < end; partition++) {
      long length = 0;
      for (Run run : runs) {
        int count = run.positions[partition];
        run.positions[partition] = (int) length;
        length += (long) count * wordCount;
      }
      if (length >= Integer.MAX_VALUE / 2) {
        throw new KeymineException(
            ErrorCode.MEMORY_EXHAUSTED, "A partition has " + length + " words");
      }
      partitions[partition] = new long[(int) length + 1];
      if (origins != null) {
        origins[partition] = new int[(int) length / wordCount];
      }
    }
  }

  /** The records that one task processes. */
  private final class Run implements CodeSource {
    final List<ByteSlice> pieces = new ArrayList<>();
    final int[] positions = new int[partitions.length];
    int recordCount;
    private final long[] codes = new long[PIECE_RECORD_COUNT];
    private short[] partitionIndexes = {};
    private int pieceIndex;

    private final long firstIndex;

    Run(long firstIndex) {
      this.firstIndex = firstIndex;
    }

    long getEndIndex() {
      return firstIndex + recordCount;
    }

    void countRecords() {
      partitionIndexes = new short[recordCount];
      long[] keys = new long[PIECE_RECORD_COUNT];
      int recordIndex = 0;
      for (pieceIndex = 0; pieceIndex < pieces.size(); pieceIndex++) {
        input.key().computeKeys(this, keys, null);
        countKeys(keys, getRowCount(), recordIndex);
        recordIndex += getRowCount();
      }
    }

    void copyRecords() {
      if (origins != null) {
        listOrigins(origins);
      }

      int recordIndex = 0;
      for (ByteSlice piece : pieces) {
        copyPiece(piece, recordIndex);
        recordIndex += piece.length() / recordBytes;
      }
    }

    private void listOrigins(int[][] target) {
      int[] ends = Arrays.stream(positions).map(position -> position / wordCount).toArray();
      int origin = Math.toIntExact(getEndIndex()) - recordCount;
      for (short partition : partitionIndexes) {
        target[partition][ends[partition]++] = origin++;
      }
    }

    private void countKeys(long[] keys, int count, int firstRecordIndex) {
      ShuffleKey key = input.key();
      for (int i = 0; i < count; i++) {
        int partition = key.getPartition(keys[i], positions.length);
        partitionIndexes[firstRecordIndex + i] = (short) partition;
        positions[partition]++;
      }
    }

    private void copyPiece(ByteSlice piece, int firstRecordIndex) {
      int lastWord = wordCount - 1;
      long lastWordMask =
          RecordLayout.createMask((recordBytes - lastWord * Long.BYTES) * Byte.SIZE);
      byte[] data = piece.data();
      int recordIndex = firstRecordIndex;
      for (int offset = piece.offset();
          offset < piece.offset() + piece.length();
          offset += recordBytes) {
        int partition = partitionIndexes[recordIndex++];
        long[] target = partitions[partition];
        int position = positions[partition];
        positions[partition] = position + wordCount;
        for (int w = 0; w < lastWord; w++) {
          target[position + w] = Words.get(data, offset + w * Long.BYTES);
        }
        target[position + lastWord] =
            Words.get(data, offset + lastWord * Long.BYTES) & lastWordMask;
      }
    }

    @Override
    public int getRowCount() {
      return pieces.get(pieceIndex).length() / recordBytes;
    }

    @Override
    public long[] readColumn(int columnIndex) {
      RecordLayout layout = input.layout();
      int field = layout.findField(columnIndex);
      readField(layout.offsets()[field], layout.getCodeBits(field));
      return codes;
    }

    private void readField(int bitOffset, int bits) {
      ByteSlice piece = pieces.get(pieceIndex);
      int start = piece.offset() + bitOffset / Byte.SIZE;
      int shift = bitOffset % Byte.SIZE;
      long mask = RecordLayout.createMask(bits);
      int count = getRowCount();
      for (int i = 0; i < count; i++) {
        codes[i] = Words.get(piece.data(), start + i * recordBytes) >>> shift & mask;
      }
    }
  }
}
