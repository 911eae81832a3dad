package dev.keymine.storage.database;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the weights of a collation into text, by replacing each with a character that has it, or
 * with its digits in angle quotes. Different weights give different texts. The key of an ASCII
 * value follows from its characters, so the server need not send its weights.
 */
final class FoldedKeys {
  private static final int ASCII_COUNT = 128;

  /** Latin, Greek, Cyrillic, Armenian, Hebrew and Arabic precede this code point. */
  private static final int END_CODE_POINT = 0x700;

  private static final char SEPARATOR = '|';

  private final int weightBytes;
  private final byte[] @Nullable [] textsByWeight;
  private final byte[][] asciiKeys = new byte[ASCII_COUNT][];

  /** By ASCII character, its key if that is one byte, and otherwise negative. */
  private final byte[] singleAsciiKeys = new byte[ASCII_COUNT];

  /** Computes weights on the server. */
  interface Weigher {
    byte[] computeWeights(String text) throws SQLException;
  }

  private FoldedKeys(int weightBytes) {
    this.weightBytes = weightBytes;
    textsByWeight = new byte[1 << (Byte.SIZE * weightBytes)][];
  }

  /** Returns null unless the key of printable ASCII is its lower case, whatever its neighbours. */
  static @Nullable FoldedKeys probeWeights(Weigher weigher) throws SQLException {
    int weightBytes = weigher.computeWeights(String.valueOf(SEPARATOR)).length;
    if (weightBytes < 1 || weightBytes > 2) {
      return null;
    }
    List<String> characters =
        IntStream.range(0, END_CODE_POINT)
            .filter(point -> point != SEPARATOR)
            .boxed()
            .sorted(Comparator.comparingInt(FoldedKeys::rankCharacter))
            .map(Character::toString)
            .toList();
    FoldedKeys keys = new FoldedKeys(weightBytes);
    byte[] weights =
        weigher.computeWeights(SEPARATOR + String.join("" + SEPARATOR, characters) + SEPARATOR);
    return keys.loadCharacters(characters, weights) && keys.checkAsciiPairs(weigher) ? keys : null;
  }

  /** Of the characters with one weight, the first by this rank stands for it. */
  private static int rankCharacter(int point) {
    return Character.isISOControl(point) ? 2 : Character.isUpperCase(point) ? 1 : 0;
  }

  /** {@code weights} are those of {@code characters}, each between two separators. */
  private boolean loadCharacters(List<String> characters, byte[] weights) {
    int separator = readWeight(weights, 0);
    int[] separatorOffsets =
        IntStream.iterate(0, offset -> offset < weights.length, offset -> offset + weightBytes)
            .filter(offset -> readWeight(weights, offset) == separator)
            .toArray();
    if (separatorOffsets.length != characters.size() + 1) {
      return false;
    }
    textsByWeight[separator] = new byte[] {SEPARATOR};
    asciiKeys[SEPARATOR] = new byte[] {SEPARATOR};
    for (int i = 0; i < characters.size(); i++) {
      int start = separatorOffsets[i] + weightBytes;
      if (separatorOffsets[i + 1] - start == weightBytes
          && textsByWeight[readWeight(weights, start)] == null) {
        textsByWeight[readWeight(weights, start)] =
            characters.get(i).getBytes(StandardCharsets.UTF_8);
      }
    }
    for (int i = 0; i < characters.size(); i++) {
      char character = characters.get(i).charAt(0);
      if (character < ASCII_COUNT) {
        int start = separatorOffsets[i] + weightBytes;
        asciiKeys[character] = convertWeights(weights, start, separatorOffsets[i + 1] - start);
      }
    }
    for (int i = 0; i < ASCII_COUNT; i++) {
      singleAsciiKeys[i] = asciiKeys[i].length == 1 ? asciiKeys[i][0] : -1;
    }
    return IntStream.rangeClosed(' ', '~')
        .allMatch(point -> singleAsciiKeys[point] == Character.toLowerCase(point));
  }

  /** Returns false if two ASCII characters form a contraction. */
  private boolean checkAsciiPairs(Weigher weigher) throws SQLException {
    String pairs =
        IntStream.range(0, ASCII_COUNT * ASCII_COUNT)
                .mapToObj(i -> "" + (char) (i / ASCII_COUNT) + (char) (i % ASCII_COUNT))
                .collect(Collectors.joining())
            + SEPARATOR;
    byte[] weights = weigher.computeWeights(pairs);
    return Arrays.equals(
        convertWeights(weights, 0, weights.length),
        convertAscii(pairs.getBytes(StandardCharsets.US_ASCII), 0, pairs.length()));
  }

  byte[] convertWeights(byte[] weights, int start, int length) {
    ByteArrayOutputStream key = new ByteArrayOutputStream(length);
    for (int offset = start; offset < start + length; offset += weightBytes) {
      byte[] text = textsByWeight[readWeight(weights, offset)];
      key.writeBytes(
          text != null
              ? text
              : ("\u2039"
                      + HexFormat.of().formatHex(weights, offset, offset + weightBytes)
                      + "\u203a")
                  .getBytes(StandardCharsets.UTF_8));
    }
    return key.toByteArray();
  }

  /** Returns null if the value is not ASCII. */
  byte @Nullable [] convertAscii(byte[] value, int start, int length) {
    byte[] key = new byte[length];
    int valueSigns = 0;
    int keySigns = 0;
    for (int i = 0; i < length; i++) {
      key[i] = singleAsciiKeys[value[start + i] & (ASCII_COUNT - 1)];
      valueSigns |= value[start + i];
      keySigns |= key[i];
    }
    if (valueSigns < 0) {
      return null;
    } else if (keySigns >= 0) {
      return key;
    }
    ByteArrayOutputStream keys = new ByteArrayOutputStream(length);
    for (int i = 0; i < length; i++) {
      keys.writeBytes(asciiKeys[value[start + i]]);
    }
    return keys.toByteArray();
  }

  private int readWeight(byte[] weights, int offset) {
    int first = Byte.toUnsignedInt(weights[offset]);
    return weightBytes == 1
        ? first
        : (first << Byte.SIZE) | Byte.toUnsignedInt(weights[offset + 1]);
  }
}
