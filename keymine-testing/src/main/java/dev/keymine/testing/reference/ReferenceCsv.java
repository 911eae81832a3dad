package dev.keymine.testing.reference;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads comma-separated RFC 4180 files with a header and LF line ends, optionally gzipped. An
 * unquoted empty field is null. Each byte becomes one character, so text is equal as bytes are.
 */
public final class ReferenceCsv implements AutoCloseable {
  private static final int END_OF_FILE = -1;

  private final Path file;
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private final List<@Nullable String> header;
  private int position;
  private int limit;

  public ReferenceCsv(Path file) throws IOException {
    this.file = file;
    InputStream stream = Files.newInputStream(file);
    input = file.toString().endsWith(".gz") ? new GZIPInputStream(stream) : stream;
    header = readFields();
  }

  public static List<List<@Nullable String>> readAllRows(List<Path> files) throws IOException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (Path file : files) {
      try (ReferenceCsv csv = new ReferenceCsv(file)) {
        for (var row = csv.readRow(); row != null; row = csv.readRow()) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  public List<@Nullable String> getHeader() {
    return header;
  }

  /** Returns the next row, or null at the end of the file. */
  public @Nullable List<@Nullable String> readRow() throws IOException {
    List<@Nullable String> row = readFields();
    if (!row.isEmpty() && row.size() != header.size()) {
      throw new IOException(
          "%s has a row of %d fields, expected %d".formatted(file, row.size(), header.size()));
    }
    return row.isEmpty() ? null : row;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private List<@Nullable String> readFields() throws IOException {
    List<@Nullable String> fields = new ArrayList<>();
    int next = readByte();
    if (next == END_OF_FILE) {
      return fields;
    }
    StringBuilder text = new StringBuilder();
    while (true) {
      boolean quoted = next == '"';
      if (quoted) {
        next = readQuotedText(text);
      }
      for (; next != ',' && next != '\n' && next != END_OF_FILE; next = readByte()) {
        text.append((char) next);
      }
      fields.add(text.isEmpty() && !quoted ? null : text.toString());
      if (next != ',') {
        return fields;
      }
      text.setLength(0);
      next = readByte();
    }
  }

  /** Reads through the closing quote, and returns the byte after it. */
  private int readQuotedText(StringBuilder text) throws IOException {
    for (int next = readByte(); next != END_OF_FILE; next = readByte()) {
      if (next == '"') {
        int following = readByte();
        if (following != '"') {
          return following;
        }
      }
      text.append((char) next);
    }
    throw new IOException(file + " has an unclosed quote");
  }

  private int readByte() throws IOException {
    if (position == limit) {
      position = 0;
      limit = input.readNBytes(buffer, 0, buffer.length);
    }
    return position == limit ? END_OF_FILE : buffer[position++] & 0xff;
  }
}
