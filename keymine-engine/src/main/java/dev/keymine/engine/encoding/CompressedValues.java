package dev.keymine.engine.encoding;

import com.github.luben.zstd.Zstd;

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

  static CompressedValues compress(PackedValues values, int workerCount) {
    byte[] data = values.data();
    if (workerCount < MIN_WORKER_COUNT || data.length < MIN_DATA_BYTES) {
      return new CompressedValues(values, 0);
    }
    return new CompressedValues(
        new PackedValues(values.count(), values.lengths(), Zstd.compress(data, LEVEL)),
        data.length);
  }

  PackedValues decompress() {
    return originalBytes == 0
        ? values
        : new PackedValues(
            values.count(), values.lengths(), Zstd.decompress(values.data(), originalBytes));
  }
}
