package dev.keymine.api;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a {@link JobType#VIOLATIONS} job: a magic number that includes the format
 * version, the {@link Header}, and the rows by group. Integers are big-endian, and a string is its
 * length in bytes, or -1 for NULL, and then UTF-8.
 */
public final class ViolationFile {
  private static final int MAGIC = 0x4b4d5631;

  private final DataInputStream input;
  private final Header header;

  /**
   * The counts and the column names.
   *
   * @param rowCount the rows of the file, which are those of all violating groups
   */
  public record Header(
      long violatingGroupCount, long removalRowCount, long rowCount, List<String> columns) {}

  /**
   * One row of a violating group.
   *
   * @param group from 1, in the order of the groups' first rows
   * @param row the number of the row in its shard, from 1
   * @param keep whether the row remains if the fewest rows are removed
   */
  public record Row(
      long group, String shard, long row, boolean keep, List<@Nullable String> values) {}

  /** Reads the header. The caller closes {@code source}. */
  public ViolationFile(InputStream source) throws IOException {
    input = new DataInputStream(new BufferedInputStream(source));
    if (input.readInt() != MAGIC) {
      throw new IOException("The content is not a file of violations in format version 1");
    }
    long groupCount = input.readLong();
    long removalRowCount = input.readLong();
    long rowCount = input.readLong();
    List<String> columns = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      columns.add(Objects.requireNonNull(readString()));
    }
    header = new Header(groupCount, removalRowCount, rowCount, columns);
  }

  public Header getHeader() {
    return header;
  }

  /** Reads the next of the header's {@code rowCount} rows. */
  public Row readRow() throws IOException {
    Row row =
        new Row(
            input.readLong(),
            Objects.requireNonNull(readString()),
            input.readLong(),
            input.readBoolean(),
            new ArrayList<>());
    while (row.values.size() < header.columns.size()) {
      row.values.add(readString());
    }
    return row;
  }

  public static void writeHeader(Header header, DataOutputStream output) throws IOException {
    output.writeInt(MAGIC);
    output.writeLong(header.violatingGroupCount);
    output.writeLong(header.removalRowCount);
    output.writeLong(header.rowCount);
    output.writeInt(header.columns.size());
    for (String column : header.columns) {
      writeString(column, output);
    }
  }

  public static void writeRow(Row row, DataOutputStream output) throws IOException {
    output.writeLong(row.group);
    writeString(row.shard, output);
    output.writeLong(row.row);
    output.writeBoolean(row.keep);
    for (String value : row.values) {
      writeString(value, output);
    }
  }

  private static void writeString(@Nullable String text, DataOutputStream output)
      throws IOException {
    if (text == null) {
      output.writeInt(-1);
      return;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private @Nullable String readString() throws IOException {
    int length = input.readInt();
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
