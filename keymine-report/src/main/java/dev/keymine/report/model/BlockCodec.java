package dev.keymine.report.model;

import dev.keymine.common.Hashes;
import dev.keymine.lattice.ItemBlock;
import java.io.ByteArrayOutputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The stored form of a block: the length of its content, and the content compressed with raw
 * DEFLATE. For each 64-bit word of the sets, the content has:
 *
 * <pre>
 * for each item, its LHS xor the previous item's
 * for each item, the index of its RHS among the distinct ones   2 bytes, big-endian
 * for each distinct RHS, by first occurrence, it xor the previous one
 * </pre>
 *
 * <p>The other numbers are unsigned LEB128.
 */
public final class BlockCodec {
  static final int MAX_ITEM_COUNT = 1 << Short.SIZE;

  private static final int MAX_NUMBER_BYTES = 10;

  /** A smaller block does not repay a code for each section, nor a small job its compilation. */
  private static final int MIN_SECTIONED_ITEM_COUNT = 1 << 12;

  private final byte[] bytes;
  private int position;

  private BlockCodec(byte[] bytes) {
    this.bytes = bytes;
  }

  static byte[] encodeBlock(ItemBlock block) {
    int maxBytes = (2 * MAX_NUMBER_BYTES + Short.BYTES) * block.size() * block.wordCount();
    BlockCodec content = new BlockCodec(new byte[maxBytes + DeflateWriter.PADDING_BYTES]);
    int[] sectionEnds = new int[3 * block.wordCount()];
    for (int w = 0; w < block.wordCount(); w++) {
      content.writeDifferences(block.lhs()[w], block.size());
      sectionEnds[3 * w] = content.position;
      sectionEnds[3 * w + 1] = content.position + Short.BYTES * block.size();
      content.writeWithDictionary(block.rhs()[w]);
      sectionEnds[3 * w + 2] = content.position;
    }
    BlockCodec length = new BlockCodec(new byte[MAX_NUMBER_BYTES]);
    length.writeDifferences(new long[] {content.position}, 1);
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    stored.write(length.bytes, 0, length.position);
    if (block.size() >= MIN_SECTIONED_ITEM_COUNT) {
      stored.writeBytes(DeflateWriter.compressSections(content.bytes, sectionEnds));
    } else {
      content.compressWithZlib(stored);
    }
    return stored.toByteArray();
  }

  private void compressWithZlib(ByteArrayOutputStream output) {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(bytes, 0, position);
      deflater.finish();
      byte[] buffer = new byte[position + MAX_NUMBER_BYTES];
      while (!deflater.finished()) {
        output.write(buffer, 0, deflater.deflate(buffer));
      }
    }
  }

  public static ItemBlock decodeBlock(byte[] stored, BlockHeader header)
      throws DataFormatException {
    BlockCodec prefix = new BlockCodec(stored);
    long[] length = new long[1];
    prefix.readDifferences(length);
    BlockCodec content = new BlockCodec(inflateBytes(stored, prefix.position, (int) length[0]));
    ItemBlock block = ItemBlock.allocate(header.lhsUnion().words().length, header.itemCount());
    for (int w = 0; w < block.wordCount(); w++) {
      content.readDifferences(block.lhs()[w]);
      content.readWithDictionary(block.rhs()[w]);
    }
    return block;
  }

  /** Returns the {@code length} bytes of the raw DEFLATE stream that starts at {@code offset}. */
  public static byte[] inflateBytes(byte[] compressed, int offset, int length)
      throws DataFormatException {
    byte[] content = new byte[length];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(compressed, offset, compressed.length - offset);
      int actualLength = inflater.inflate(content);
      if (actualLength != length) {
        throw new DataFormatException("inflated " + actualLength + " bytes, expected " + length);
      }
    }
    return content;
  }

  private void writeDifferences(long[] words, int count) {
    int end = position;
    long previous = 0;
    for (int i = 0; i < count; i++) {
      long rest = words[i] ^ previous;
      previous = words[i];
      for (; rest >>> 7 != 0; rest >>>= 7) {
        bytes[end++] = (byte) (rest | 0x80);
      }
      bytes[end++] = (byte) rest;
    }
    position = end;
  }

  private void readDifferences(long[] words) {
    int next = position;
    long word = 0;
    int shift = 0;
    // One step for each byte, because a branch on the length of a number is unpredictable.
    for (int i = 0; i < words.length; ) {
      int value = bytes[next++];
      int continues = value >> 7;
      word ^= (value & 0x7FL) << shift;
      words[i] = word;
      shift = (shift + 7) & continues;
      i += 1 + continues;
    }
    position = next;
  }

  private void writeWithDictionary(long[] words) {
    long[] distinct = new long[words.length];
    int distinctCount = 0;
    // A slot holds one more than an index into distinct.
    int[] slots = new int[Integer.highestOneBit(words.length + 1) * 4];
    int slotShift = Long.numberOfLeadingZeros(slots.length) + 1;
    for (long word : words) {
      int slot = (int) (Hashes.addWord(0, word) >>> slotShift);
      while (slots[slot] != 0 && distinct[slots[slot] - 1] != word) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        distinct[distinctCount++] = word;
        slots[slot] = distinctCount;
      }
      int index = slots[slot] - 1;
      bytes[position++] = (byte) (index >>> Byte.SIZE);
      bytes[position++] = (byte) index;
    }
    writeDifferences(distinct, distinctCount);
  }

  private void readWithDictionary(long[] words) {
    int start = position;
    int maxIndex = 0;
    for (int i = 0; i < words.length; i++) {
      int index = (bytes[start + 2 * i] & 0xFF) << Byte.SIZE | (bytes[start + 2 * i + 1] & 0xFF);
      words[i] = index;
      maxIndex = Math.max(maxIndex, index);
    }
    position += Short.BYTES * words.length;
    long[] distinct = new long[maxIndex + 1];
    readDifferences(distinct);
    for (int i = 0; i < words.length; i++) {
      words[i] = distinct[(int) words[i]];
    }
  }
}
