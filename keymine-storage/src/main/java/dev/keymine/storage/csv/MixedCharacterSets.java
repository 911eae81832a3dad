package dev.keymine.storage.csv;

import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Refuses a file with lines in UTF-8 and lines in another character set, in which one text would be
 * two values. Whole lines are compared, because single bytes of other text are UTF-8 by chance.
 */
final class MixedCharacterSets {
  private static final int BUFFER_BYTES = 256 << 10;

  /**
   * The start of a UTF-8 character, as a database leaves it when it cuts a value at a byte limit.
   */
  private static final String CUT_CHARACTER =
      "[\\xC2-\\xDF]|[\\xE0-\\xF4][\\x80-\\xBF]{1,2}|(?<=[\\x80-\\xBF])[\\xE0-\\xF4]";

  private MixedCharacterSets() {}

  static void checkFile(DataFile file, CsvDialect dialect) {
    Pattern cutCharacter =
        Pattern.compile(
            "(" + CUT_CHARACTER + ")(?=\"|" + Pattern.quote(dialect.delimiter()) + "|\\z)");
    long utf8LineNumber = 0;
    long otherLineNumber = 0;
    try (CsvBody body = new CsvBody(file, dialect, 0)) {
      long lineNumber = body.getPrecedingLineCount();
      byte[] buffer = CsvChunker.allocateBuffer(BUFFER_BYTES);
      for (Chunk chunk; (chunk = body.readChunk(buffer)) != null; ) {
        // ISO 8859-1 has one character for each byte.
        String text = new String(chunk.data(), 0, chunk.end(), StandardCharsets.ISO_8859_1);
        for (String line : text.lines().toList()) {
          lineNumber++;
          if (line.chars().allMatch(character -> character < 0x80)) {
            continue;
          }
          if (isUtf8(line)) {
            utf8LineNumber = lineNumber;
          } else if (!isUtf8(cutCharacter.matcher(line).replaceAll(""))) {
            otherLineNumber = lineNumber;
          }
          if (utf8LineNumber > 0 && otherLineNumber > 0) {
            throw InputErrors.createInvalidInput(
                file,
                "line %d has UTF-8 text, but line %d has text that is not UTF-8; convert the file to one character set, or pass --encoding if it has only one (ISO-8859-1 compares any bytes)"
                    .formatted(utf8LineNumber, otherLineNumber));
          }
        }
      }
    }
  }

  private static boolean isUtf8(String bytes) {
    return RawValues.isUtf8(bytes.getBytes(StandardCharsets.ISO_8859_1));
  }
}
