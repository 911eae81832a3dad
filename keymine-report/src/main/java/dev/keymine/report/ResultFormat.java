package dev.keymine.report;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Locale;

/** The output formats of a result. All are UTF-8 and streamed. */
public enum ResultFormat {
  CANONICAL("text/plain", "txt"),
  JSONL("application/x-ndjson", "jsonl"),
  CSV("text/csv", "csv");

  private final String mediaType;
  private final String fileExtension;

  ResultFormat(String mediaType, String fileExtension) {
    this.mediaType = mediaType;
    this.fileExtension = fileExtension;
  }

  /** Returns the format called {@code name}, or throws {@code INVALID_ARGUMENT}. */
  public static ResultFormat parse(String name) {
    for (ResultFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "Unknown format '" + name + "'; the formats are " + Arrays.toString(values()));
  }

  /** Returns the value of a {@code Content-Type} header. */
  public String getMediaType() {
    return mediaType + "; charset=utf-8";
  }

  public String getFileExtension() {
    return fileExtension;
  }

  /**
   * Writes the result and flushes {@code output} without closing it. Invalid options are refused
   * before the first byte is written.
   */
  public void write(ResultReader reader, FormatOptions options, OutputStream output)
      throws IOException {
    ItemLister.writeItems(
        reader,
        options.filter(),
        switch (this) {
          case CANONICAL -> new LineSyntax.Canonical();
          case JSONL -> new LineSyntax.JsonLines(reader.getColumnNames());
          case CSV -> new LineSyntax.Csv(reader.getColumnNames());
        },
        Runtime.getRuntime().maxMemory() / 4,
        output);
    output.flush();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
