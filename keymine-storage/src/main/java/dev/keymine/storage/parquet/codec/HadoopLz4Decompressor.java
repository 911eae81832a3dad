package dev.keymine.storage.parquet.codec;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The codec {@code LZ4}. Hadoop writes frames: a big-endian uncompressed size, then one or more LZ4
 * blocks, each after its compressed size. Old versions of Arrow and fastparquet write one raw
 * block.
 *
 * <p>The framing is decoded here because aircompressor's Hadoop stream allocates whatever size the
 * first bytes of a raw block happen to spell.
 */
final class HadoopLz4Decompressor {
  private final Lz4JavaDecompressor blocks = new Lz4JavaDecompressor();

  byte[] decompress(ByteBuffer compressed, int uncompressedSize) throws IOException {
    byte[] input = new byte[compressed.remaining()];
    compressed.duplicate().get(input);
    byte[] output = new byte[uncompressedSize];
    // A framed page can also be a valid raw block with other content, so frames are tried first.
    if (!decodeFrames(input, output)
        && blocks.decompress(input, 0, input.length, output, 0, output.length) != output.length) {
      throw new IOException("an LZ4 page does not have uncompressedSize=" + uncompressedSize);
    }
    return output;
  }

  /** Returns whether all of {@code page} is frames, and they fill {@code output}. */
  private boolean decodeFrames(byte[] page, byte[] output) {
    ByteBuffer input = ByteBuffer.wrap(page);
    int outputOffset = 0;
    int frameEnd = 0;
    while (input.remaining() >= Integer.BYTES) {
      int size = input.getInt();
      boolean startsFrame = outputOffset == frameEnd;
      if (size < 0 || size > (startsFrame ? output.length - frameEnd : input.remaining())) {
        return false;
      }
      if (startsFrame) {
        frameEnd += size;
        continue;
      }
      try {
        outputOffset +=
            blocks.decompress(
                page, input.position(), size, output, outputOffset, frameEnd - outputOffset);
      } catch (MalformedInputException e) {
        return false;
      }
      input.position(input.position() + size);
    }
    return !input.hasRemaining() && outputOffset == output.length;
  }
}
