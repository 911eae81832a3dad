package dev.keymine.storage.parquet;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;

/** Hardwood's decompressors, except for LZ4, whose Hadoop framing Hardwood decodes wrongly. */
final class Decompressors extends DecompressorFactory {
  static final Decompressors INSTANCE = new Decompressors();

  private Decompressors() {
    super(null);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return switch (codec) {
      case LZ4 -> new HadoopLz4Decompressor();
      default -> super.getDecompressor(codec);
    };
  }
}
