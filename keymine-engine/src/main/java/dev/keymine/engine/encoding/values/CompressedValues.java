package dev.keymine.engine.encoding.values;

import com.github.luben.zstd.Zstd;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Arrays;

/**
 * Values on their way to a dictionary partition.
 *
 * @param originalBytes the length of the data before Zstandard, or 0 if it is not compressed
 */
public record CompressedValues(PackedValues values, int originalBytes) {
  /**
   * Compression sends 2.3 times fewer bytes for 7 ns of CPU a byte. That pays only in large
   * clusters, where each node's share of the network is lowest (journal/encoding-dictionaries.md).
   */
  private static final int MIN_WORKER_COUNT =
      Integer.getInteger("keymine.encoding.compressionWorkerCount", 32);

  private static final int MIN_DATA_BYTES = 4096;
  private static final int LEVEL = 1;

  /** Packs the values of {@code buffers}. */
  public static CompressedValues compress(LookupBuffers buffers, int workerCount) {
    ValueBuffer values = buffers.values;
    int count = values.getCount();
    int dataBytes = values.getDataBytes();
    byte[] lengths = BitPacking.pack(values.getValues().lengths(), count, buffers.getLongs(count));
    if (workerCount < MIN_WORKER_COUNT || dataBytes < MIN_DATA_BYTES) {
      byte[] data = Arrays.copyOf(values.getData(), dataBytes + Words.PADDING_BYTES);
      return new CompressedValues(new PackedValues(count, lengths, data), 0);
    }
    byte[] output = buffers.getBytes(Math.toIntExact(Zstd.compressBound(dataBytes)));
    long outputBytes =
        Zstd.compressByteArray(output, 0, output.length, values.getData(), 0, dataBytes, LEVEL);
    return new CompressedValues(
        new PackedValues(count, lengths, Arrays.copyOf(output, (int) outputBytes)), dataBytes);
  }

  /** Appends the values to {@code target}. */
  public void decompress(ValueBuffer target) {
    if (originalBytes == 0) {
      target.appendAll(values);
      return;
    }
    target.ensureCapacity(values.count(), originalBytes);
    byte[] input = values.data();
    long outputBytes =
        Zstd.decompressByteArray(
            target.getData(), target.getDataBytes(), originalBytes, input, 0, input.length);
    if (outputBytes != originalBytes) {
      throw new KeymineException(
          ErrorCode.INTERNAL,
          "Decompressed %d bytes, expected %d".formatted(outputBytes, originalBytes));
    }
    target.appendLengths(values.lengths(), values.count());
  }
}
