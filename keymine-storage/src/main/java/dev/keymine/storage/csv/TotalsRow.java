package dev.keymine.storage.csv;

import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses a file whose last row is a label such as "Total" with numbers alone. Not thread-safe. */
final class TotalsRow {
  private static final int MAX_LINE_BYTES = 64 << 10;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final Set<String> LABELS =
      Set.of("total", "totals", "grand total", "sum", "summe", "gesamt", "gesamtergebnis");

  private final byte delimiter;
  private final Pattern delimiterPattern;
  private String lastLine = "";

  TotalsRow(byte delimiter) {
    this.delimiter = delimiter;
    delimiterPattern = Pattern.compile(String.valueOf((char) delimiter), Pattern.LITERAL);
  }

  /** Takes the file's chunks in order, before they are decoded in place. */
  void addChunk(Chunk chunk) {
    byte[] data = chunk.data();
    int end = chunk.end();
    while (end > 0 && (data[end - 1] == delimiter || CsvBytes.isLineBreak(data[end - 1]))) {
      end--;
    }
    int start = end;
    while (start > 0 && end - start < MAX_LINE_BYTES && !CsvBytes.isLineBreak(data[start - 1])) {
      start--;
    }
    if (end > 0) {
      lastLine = new String(data, start, end - start, StandardCharsets.UTF_8);
    }
  }

  void checkLastRow(DataFile file, CsvDialect dialect) {
    List<String> values = listValues(lastLine).toList();
    if (values.size() > 1
        && LABELS.contains(values.getFirst().replace(":", "").strip().toLowerCase(Locale.ROOT))
        && values.stream().skip(1).allMatch(value -> FieldKind.of(value) == FieldKind.NUMBER)
        && !isCategory(file, dialect, values.getFirst())) {
      throw InputErrors.createInvalidInput(
          file,
          "the last row resembles a row of totals; pass --skip-footer with the number of lines from it to the end of the file, or --layout-rows keep if it is data");
    }
  }

  /** Returns whether several rows start with {@code label}, as beside "male" and "female". */
  private boolean isCategory(DataFile file, CsvDialect dialect, String label) {
    long rowCount = 0;
    try (CsvBody body = new CsvBody(file, dialect, 0)) {
      byte[] buffer = CsvChunker.allocateBuffer(BUFFER_BYTES);
      for (Chunk chunk; rowCount < 2 && (chunk = body.readChunk(buffer)) != null; ) {
        rowCount +=
            new String(chunk.data(), 0, chunk.end(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> listValues(line).limit(1).anyMatch(label::equals))
                .count();
      }
    }
    return rowCount > 1;
  }

  /** A quoted number may be split at its separators, into pieces that are numbers too. */
  private Stream<String> listValues(String line) {
    return delimiterPattern
        .splitAsStream(line.replace("\"", ""))
        .filter(field -> FieldKind.of(field) != FieldKind.MISSING);
  }
}
