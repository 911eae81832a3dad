package dev.keymine.storage.csv;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.stream.Compression;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.ShardFile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Divides a CSV file at line ends, without reading it.
 *
 * <p>A line end may lie inside a quoted field. The first range starts at a row, and a range that
 * starts at a row and is well-formed also ends at one. So if every range is well-formed, they have
 * exactly the file's rows; if one is not, the caller must read the file whole.
 */
public final class CsvRanges {
  /** Bounds the header, and the search for a line end. */
  private static final int WINDOW_BYTES = 64 << 10;

  private CsvRanges() {}

  /** Returns ranges of {@code minBytes} or more, or only {@code whole} if it cannot be divided. */
  public static List<ShardFile> divideFile(
      DataFile file, ShardFile whole, CsvDialect dialect, long minBytes) {
    List<ShardFile> parts = new ArrayList<>();
    long sizeBytes = file.getSizeBytes();
    long startOffset = 0;
    String header = readFirstLine(file);
    if (isDivisible(file, dialect, header)) {
      char delimiter = dialect.delimiter().charAt(0);
      long delimiterCount = countCharacter(header, delimiter);
      Predicate<String> isRow =
          line ->
              countCharacter(line, '"') % 2 == 0
                  && countCharacter(line, delimiter) >= delimiterCount
                  && line.chars()
                      .anyMatch(character ->
                          character != delimiter && Character.isLetterOrDigit(character))
                  && hasOneLineBreak(line);
      // Whether empty rows at the end are padding depends on all other rows.
      String tail = readText(file, Math.max(0, sizeBytes - WINDOW_BYTES));
      boolean endsWithRow =
          isRow.test(tail.substring(tail.lastIndexOf('\n', tail.length() - 2) + 1));
      for (long offset = minBytes;
          endsWithRow && offset + minBytes / 2 < sizeBytes;
          offset += minBytes) {
        int length = findRowEnd(readText(file, offset), isRow);
        if (length > 0 && offset + length < sizeBytes) {
          offset += length;
          parts.add(whole.withRange(startOffset, offset));
          startOffset = offset;
        }
      }
    }
    parts.add(whole.withRange(startOffset, Long.MAX_VALUE));
    return parts;
  }

  /** Returns a file of the header of {@code file} and the range of {@code shard}. */
  public static DataFile openRange(DataFile file, ShardFile shard) {
    int headerBytes = shard.startOffset() == 0 ? 0 : readFirstLine(file).length();
    return new CsvRange(
        file, headerBytes, shard.startOffset(), Math.min(shard.endOffset(), file.getSizeBytes()));
  }

  /** Requires plain text whose first line is the whole header, and no option that counts lines. */
  private static boolean isDivisible(DataFile file, CsvDialect dialect, String header) {
    boolean plain =
        dialect.header()
            && dialect.skipLineCount() == 0
            && dialect.skipFooterLineCount() == 0
            && dialect.encoding() == null
            && dialect.escape() == CsvDialect.Escape.NONE
            && header.endsWith("\n")
            && hasOneLineBreak(header)
            && header.indexOf('\0') < 0
            && !header.startsWith("\377\376")
            && !header.startsWith("\376\377")
            && Compression.findFormat(readText(file, 0)) == null;
    try {
      return plain
          && !CsvShardReader.readColumnNames(new CsvRange(file, header.length(), 0, 0), dialect)
              .isEmpty()
          && !hasTypeRow(file, dialect);
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // A quoted name continues on the second line.
      return false;
    }
  }

  /** A later range would not know that row, which a concatenated file repeats. */
  private static boolean hasTypeRow(DataFile file, CsvDialect dialect) {
    try (CsvBody body = new CsvBody(file, dialect, 0)) {
      return !body.getTypeRow().isEmpty();
    }
  }

  /** Returns the length up to the end of the first whole line that resembles a row, or 0. */
  private static int findRowEnd(String text, Predicate<String> isRow) {
    int start = text.indexOf('\n') + 1;
    for (int end; start > 0 && (end = text.indexOf('\n', start) + 1) > 0; start = end) {
      if (isRow.test(text.substring(start, end))) {
        return end;
      }
    }
    return 0;
  }

  /** A carriage return alone also ends a line. */
  private static boolean hasOneLineBreak(String line) {
    return !line.replace("\r\n", "").contains("\r");
  }

  private static long countCharacter(String line, char character) {
    return line.chars().filter(other -> other == character).count();
  }

  /** Returns the first line with its line feed, or nothing if it is too long. */
  private static String readFirstLine(DataFile file) {
    String text = readText(file, 0);
    return text.substring(0, text.indexOf('\n') + 1);
  }

  /** Returns one character for each byte. */
  private static String readText(DataFile file, long offset) {
    int length = (int) Math.min(WINDOW_BYTES, file.getSizeBytes() - offset);
    return new String(file.readRange(offset, length), StandardCharsets.ISO_8859_1);
  }
}
