package dev.keymine.cli.generate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Words of up to 23 bytes, packed so that appending one takes no branch on its length. */
final class WordList {
  private static final int LONGS_PER_WORD = 3;
  private static final int SLOT_BYTES = LONGS_PER_WORD * Long.BYTES;

  /** The last byte of each word's slot holds its length. */
  private final long[] slots;

  private final int size;
  private final boolean singleLong;

  /** Splits {@code words} at spaces. An underscore stands for a space within a word. */
  WordList(String words) {
    List<byte[]> encoded =
        Stream.of(words.split(" ", -1))
            .map(word -> word.replace('_', ' ').getBytes(StandardCharsets.US_ASCII))
            .toList();
    size = encoded.size();
    singleLong = encoded.stream().allMatch(word -> word.length <= Long.BYTES);
    ByteBuffer buffer = ByteBuffer.allocate(size * SLOT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (byte[] word : encoded) {
      buffer.put(word).put(new byte[SLOT_BYTES - 1 - word.length]).put((byte) word.length);
    }
    slots = new long[size * LONGS_PER_WORD];
    buffer.flip().asLongBuffer().get(slots);
  }

  int getSize() {
    return size;
  }

  void appendWord(int index, AsciiBuffer output) {
    int offset = index * LONGS_PER_WORD;
    int length = (int) (slots[offset + 2] >>> 56);
    if (singleLong) {
      output.appendPacked(slots[offset], length);
    } else {
      output.appendPacked(slots[offset], Long.BYTES);
      output.appendPacked(slots[offset + 1], Long.BYTES);
      output.appendPacked(slots[offset + 2], Long.BYTES);
      output.truncate(output.getLength() - SLOT_BYTES + length);
    }
  }
}
