package dev.keymine.report.file;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.Blocks;
import java.io.ByteArrayOutputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The stored form of a block: for each byte of the LHS sets and then of the RHS sets, that byte of
 * every item, compressed with raw DEFLATE.
 */
final class BlockCodec {
  private final int wordCount;
  private final int bytesPerSet;

  BlockCodec(int classCount) {
    wordCount = Blocks.getWordCount(classCount);
    bytesPerSet = Math.max(1, Math.ceilDiv(classCount, Byte.SIZE));
  }

  byte[] encodeBlock(ItemBlock block) {
    int size = block.size();
    byte[] planes = new byte[2 * bytesPerSet * size];
    for (int i = 0; i < bytesPerSet; i++) {
      int shift = i % Long.BYTES * Byte.SIZE;
      extractPlane(block.lhs()[i / Long.BYTES], shift, planes, i * size);
      extractPlane(block.rhs()[i / Long.BYTES], shift, planes, (bytesPerSet + i) * size);
    }
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(planes);
      deflater.finish();
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      byte[] buffer = new byte[1 << 16];
      while (!deflater.finished()) {
        compressed.write(buffer, 0, deflater.deflate(buffer));
      }
      return compressed.toByteArray();
    }
  }

  ItemBlock decodeBlock(byte[] compressed, int size) throws DataFormatException {
    byte[] planes = new byte[2 * bytesPerSet * size];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(compressed);
      int length = inflater.inflate(planes);
      if (length != planes.length) {
        throw new DataFormatException("inflated " + length + " bytes, expected " + planes.length);
      }
    }
    ItemBlock block = Blocks.allocate(wordCount, size);
    for (int i = 0; i < bytesPerSet; i++) {
      int shift = i % Long.BYTES * Byte.SIZE;
      insertPlane(planes, i * size, block.lhs()[i / Long.BYTES], shift);
      insertPlane(planes, (bytesPerSet + i) * size, block.rhs()[i / Long.BYTES], shift);
    }
    return block;
  }

  private static void extractPlane(long[] words, int shift, byte[] planes, int offset) {
    for (int i = 0; i < words.length; i++) {
      planes[offset + i] = (byte) (words[i] >>> shift);
    }
  }

  private static void insertPlane(byte[] planes, int offset, long[] words, int shift) {
    for (int i = 0; i < words.length; i++) {
      words[i] |= (planes[offset + i] & 0xffL) << shift;
    }
  }
}
