package dev.keymine.storage.csv;

import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Recognizes the formats that are not CSV, but could be parsed as it. */
final class OtherFormats {
  private static final int START_BYTES = 256;

  /** The last field of an ORC postscript, which the postscript's length follows. */
  private static final String ORC_TRAILER = "\202\364\003\003ORC";

  private OtherFormats() {}

  /** Throws {@code INVALID_INPUT} with the name of the format, if {@code file} has one of them. */
  static void checkFormat(DataFile file, InputOptions options) {
    byte[] bytes = new byte[START_BYTES];
    String start;
    try (TextInput input =
        new TextInput(file, options.encoding(), /* carriageReturnIsText= */ false, 0, 0)) {
      start = new String(bytes, 0, input.read(bytes, 0, bytes.length), StandardCharsets.ISO_8859_1);
    }
    String format = findBinaryFormat(file, start);
    if (!format.isEmpty()) {
      throw InputErrors.createInvalidInput(
          file, "the file is " + format + "; convert it to CSV or Parquet");
    }
    format =
        options.delimiter() == null && options.skipLineCount() <= 0 ? findTextFormat(start) : "";
    if (!format.isEmpty()) {
      throw InputErrors.createInvalidInput(
          file,
          "the file is %s; convert it to CSV or Parquet, or pass --delimiter if it is CSV"
              .formatted(format));
    }
  }

  private static String findBinaryFormat(DataFile file, String start) {
    if (start.startsWith("ORC") && hasOrcTrailer(file)) {
      return "ORC";
    }
    if (start.startsWith("Obj\001") && start.contains("avro.")) {
      return "Avro";
    }
    if (start.startsWith("ARROW1\0")) {
      return "Arrow IPC";
    }
    return start.startsWith("\320\317\021\340") ? "an Excel workbook" : "";
  }

  private static String findTextFormat(String start) {
    String text = start.stripLeading().toLowerCase(Locale.ROOT);
    String content = text.isEmpty() ? "" : text.substring(1).stripLeading();
    if ((text.startsWith("{") && (content.startsWith("\"") || content.startsWith("}")))
        || (text.startsWith("[") && content.matches("(?s)([\\[{\"]|-?[0-9.]+\\s*,).*"))) {
      return "JSON or JSON Lines";
    }
    return text.startsWith("<?xml") || text.startsWith("<!doctype") || text.startsWith("<html")
        ? "XML or HTML"
        : "";
  }

  private static boolean hasOrcTrailer(DataFile file) {
    int length = ORC_TRAILER.length() + 1;
    long offset = file.getSizeBytes() - length;
    return offset >= 0
        && new String(file.readRange(offset, length), StandardCharsets.ISO_8859_1)
            .startsWith(ORC_TRAILER);
  }
}
