package dev.keymine.storage.csv;

import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.nio.charset.StandardCharsets;

/**
 * Refuses a file with lines in UTF-8 and lines in another character set, in which one text would be
 * two values. Whole lines are compared, because single bytes of other text are UTF-8 by chance.
 */
final class MixedCharacterSets {
  private static final int BUFFER_BYTES = 256 << 10;

  private MixedCharacterSets() {}

  static void checkFile(DataFile file, CsvDialect dialect) {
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
          } else {
            otherLineNumber = lineNumber;
          }
          if (utf8LineNumber > 0 && otherLineNumber > 0) {
            throw InputErrors.createInvalidInput(
                file,
                "line %d has UTF-8 text, but line %d has text that is not UTF-8; convert the file to one character set, or pass --encoding if it has only one (--encoding ISO-8859-1 compares any bytes, also of a value that was cut inside a character)"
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
