package dev.keymine.api.result;

import dev.keymine.api.JobType;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.parquet.StoredForm;
import dev.keymine.storage.spi.DataType;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.input.UnsynchronizedBufferedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a {@link JobType#VIOLATIONS} job: a magic number that includes the format
 * version, the {@link Header}, and the rows by group, each with the components of a {@link Row}.
 * Integers are big-endian. A value is its length in bytes, or -1 for NULL, and then its {@link
 * RawValues raw form}. Version 1 has only text, and its header only the first three counts and the
 * column names. Version 2 lacks the traits' {@code storedForms}, the {@code selectedRowCount} and
 * the {@code structFields}. A listing with a {@link RemovalTarget} has version 4, in which that
 * follows the header.
 */
public final class ViolationFile {
  private static final int VERSION_1_MAGIC = 0x4b4d5631;
  private static final int VERSION_2_MAGIC = 0x4b4d5632;
  private static final int MAGIC = 0x4b4d5633;
  private static final int REMOVAL_MAGIC = 0x4b4d5634;
  private static final int BUFFER_BYTES = 1 << 16;

  /** A reader needs little memory for shorter rows. */
  private static final int LONG_ROW_BYTES = 256 << 10;

  /** The first columns of the listing of a contract: the rules that a row breaks, and may break. */
  public static final List<String> RULE_COLUMNS = List.of("_rules", "_undecided_rules");

  private final DataInputStream input;
  private final IORunnable prepareLongRow;
  private final Header header;
  private final List<DataType> types;
  private final @Nullable RemovalTarget removalTarget;

  // The bytes that are read and not returned yet. Blocks share the array, so it is never reused.
  private byte[] buffer = {};
  private int bufferStart;
  private int bufferEnd;

  /**
   * The counts and the columns.
   *
   * @param rowCount the rows of the file
   * @param unlistedRowCount the further rows that the limit has cut off
   * @param selectedRowCount the rows that the rule's condition selects; null before version 3
   * @param types by column, the name of its {@link DataType}
   * @param omittedColumns the lists and maps, whose values cannot be read
   * @param structFields the columns of each struct whose name and a dot also start the name of a
   *     column outside it
   */
  public record Header(
      long violatingGroupCount,
      long removalRowCount,
      long rowCount,
      long unlistedRowCount,
      @Nullable Long selectedRowCount,
      List<String> columns,
      List<String> types,
      List<Traits> traits,
      List<String> omittedColumns,
      Map<String, List<String>> structFields) {
    public Header {
      // Absent from the reports that release 0.3.0 stored.
      structFields = Objects.requireNonNullElse(structFields, Map.of());
    }
  }

  /**
   * What the type of a column does not say of its values.
   *
   * @param integerWidth the bits of a signed integer that holds what the files can store, or 0
   * @param hasMalformedText whether a text value is not UTF-8
   * @param storedForms a set of {@link StoredForm}s
   */
  public record Traits(int integerWidth, boolean hasMalformedText, int storedForms) {
    public static final Traits NONE = new Traits(0, false, 0);

    public Traits merge(Traits other) {
      return new Traits(
          Math.max(integerWidth, other.integerWidth),
          hasMalformedText || other.hasMalformedText,
          storedForms | other.storedForms);
    }
  }

  /**
   * One row of a violating group.
   *
   * @param group from 1, in the order of the groups' first rows
   * @param row the number of the row in its shard, from 1
   * @param keep whether the row remains if the table is repaired
   */
  public record Row(
      long group, String shard, long row, boolean keep, List<byte @Nullable []> values) {}

  /** Reads the header. The caller closes {@code source}. */
  public ViolationFile(InputStream source) throws IOException {
    this(source, () -> {});
  }

  /** The same. {@code prepareLongRow} runs whenever the buffer is about to grow for a long row. */
  public ViolationFile(InputStream source, IORunnable prepareLongRow) throws IOException {
    this.prepareLongRow = prepareLongRow;
    input =
        new DataInputStream(
            new UnsynchronizedBufferedInputStream.Builder()
                .setInputStream(source)
                .setBufferSize(BUFFER_BYTES)
                .get());
    int storedMagic = input.readInt();
    int magic = storedMagic == REMOVAL_MAGIC ? MAGIC : storedMagic;
    if (magic != MAGIC && magic != VERSION_2_MAGIC && magic != VERSION_1_MAGIC) {
      throw new IOException("The content is not a file of violations in format version 1 to 4");
    }
    long groupCount = input.readLong();
    long removalRowCount = input.readLong();
    long rowCount = input.readLong();
    long unlistedRowCount = magic == VERSION_1_MAGIC ? 0 : input.readLong();
    Long selectedRowCount = magic == MAGIC ? input.readLong() : null;
    List<String> columns = readStrings();
    header =
        magic == VERSION_1_MAGIC
            ? new Header(
                groupCount,
                removalRowCount,
                rowCount,
                unlistedRowCount,
                selectedRowCount,
                columns,
                Collections.nCopies(columns.size(), "text"),
                Collections.nCopies(columns.size(), Traits.NONE),
                List.of(),
                Map.of())
            : new Header(
                groupCount,
                removalRowCount,
                rowCount,
                unlistedRowCount,
                selectedRowCount,
                columns,
                readStrings(),
                readTraits(columns.size(), magic == MAGIC),
                readStrings(),
                magic == MAGIC ? readStructFields() : Map.of());
    types = header.types.stream().map(DataType::parseName).toList();
    removalTarget = storedMagic == REMOVAL_MAGIC ? readRemovalTarget() : null;
  }

  public @Nullable RemovalTarget findRemovalTarget() {
    return removalTarget;
  }

  public Header getHeader() {
    return header;
  }

  public List<DataType> getTypes() {
    return types;
  }

  /** Reads the next of the header's {@code rowCount} rows. */
  public Row readRow() throws IOException {
    return readBlock(BUFFER_BYTES, 1).decodeRow(0);
  }

  /** Reads the next rows: at least one, and otherwise up to about {@code blockBytes}. */
  public ViolationBlock readBlock(int blockBytes, long maxRowCount) throws IOException {
    while (true) {
      ViolationBlock block =
          ViolationBlock.findRows(buffer, bufferStart, bufferEnd, types.size(), maxRowCount);
      if (block.getRowCount() > 0) {
        bufferStart += block.getSizeBytes();
        return block;
      }
      int partialBytes = bufferEnd - bufferStart;
      if (partialBytes >= LONG_ROW_BYTES) {
        prepareLongRow.run();
      }
      buffer =
          Arrays.copyOfRange(
              buffer, bufferStart, bufferStart + Math.max(blockBytes, 2 * partialBytes));
      bufferStart = 0;
      bufferEnd =
          partialBytes + input.readNBytes(buffer, partialBytes, buffer.length - partialBytes);
      if (bufferEnd == partialBytes) {
        throw new EOFException("The listing ends before its last row");
      }
    }
  }

  /** Skips all rows, of which none may have been read, and returns the bytes of the longest. */
  public long measureLongestRow() throws IOException {
    long maxBytes = 0;
    for (long rowIndex = 0; rowIndex < header.rowCount; rowIndex++) {
      input.skipNBytes(Long.BYTES);
      long rowBytes = skipValue();
      input.skipNBytes(Long.BYTES + 1);
      for (int i = 0; i < types.size(); i++) {
        rowBytes += skipValue();
      }
      maxBytes = Math.max(maxBytes, rowBytes);
    }
    return maxBytes;
  }

  private long skipValue() throws IOException {
    long length = Math.max(0, input.readInt());
    input.skipNBytes(length);
    return Integer.BYTES + length;
  }

  /** Returns raw values as users read them; NULL is null. */
  public static List<@Nullable String> formatValues(
      List<DataType> types, List<byte @Nullable []> values) {
    List<@Nullable String> texts = new ArrayList<>(values.size());
    for (byte[] value : values) {
      texts.add(value == null ? null : RawValues.formatValue(types.get(texts.size()), value));
    }
    return texts;
  }

  public static void writeHeader(Header header, DataOutputStream output) throws IOException {
    writeHeader(header, null, output);
  }

  public static void writeHeader(
      Header header, @Nullable RemovalTarget target, DataOutputStream output) throws IOException {
    output.writeInt(target == null ? MAGIC : REMOVAL_MAGIC);
    output.writeLong(header.violatingGroupCount);
    output.writeLong(header.removalRowCount);
    output.writeLong(header.rowCount);
    output.writeLong(header.unlistedRowCount);
    output.writeLong(Objects.requireNonNull(header.selectedRowCount));
    writeStrings(header.columns, output);
    writeStrings(header.types, output);
    for (Traits traits : header.traits) {
      output.writeByte(traits.integerWidth);
      output.writeBoolean(traits.hasMalformedText);
      output.writeInt(traits.storedForms);
    }
    writeStrings(header.omittedColumns, output);
    output.writeInt(header.structFields.size());
    for (Map.Entry<String, List<String>> struct : header.structFields.entrySet()) {
      writeString(struct.getKey(), output);
      writeStrings(struct.getValue(), output);
    }
    if (target != null) {
      List<List<String>> lists = target.encodeLists();
      output.writeInt(lists.size());
      for (List<String> list : lists) {
        writeStrings(list, output);
      }
    }
  }

  public static byte[] encodeValues(List<byte @Nullable []> values) {
    int sizeBytes = 0;
    for (byte[] value : values) {
      sizeBytes = Math.addExact(sizeBytes, Integer.BYTES + (value == null ? 0 : value.length));
    }
    ByteBuffer encoded = ByteBuffer.allocate(sizeBytes);
    for (byte[] value : values) {
      if (value == null) {
        encoded.putInt(-1);
      } else {
        encoded.putInt(value.length).put(value);
      }
    }
    return encoded.array();
  }

  /** Reverses {@link #encodeValues}. */
  public static List<byte @Nullable []> decodeValues(byte[] data, int start, int valueCount) {
    return readValues(ByteBuffer.wrap(data).position(start), valueCount);
  }

  static List<byte @Nullable []> readValues(ByteBuffer source, int valueCount) {
    List<byte @Nullable []> values = new ArrayList<>(valueCount);
    while (values.size() < valueCount) {
      int length = source.getInt();
      byte[] value = length < 0 ? null : new byte[length];
      if (value != null) {
        source.get(value);
      }
      values.add(value);
    }
    return values;
  }

  private List<Traits> readTraits(int columnCount, boolean hasStoredForms) throws IOException {
    List<Traits> traits = new ArrayList<>();
    while (traits.size() < columnCount) {
      traits.add(
          new Traits(input.readByte(), input.readBoolean(), hasStoredForms ? input.readInt() : 0));
    }
    return traits;
  }

  private RemovalTarget readRemovalTarget() throws IOException {
    List<List<String>> lists = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      lists.add(readStrings());
    }
    return RemovalTarget.decodeLists(lists);
  }

  private Map<String, List<String>> readStructFields() throws IOException {
    Map<String, List<String>> fieldsByStruct = new LinkedHashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      fieldsByStruct.put(readString(), readStrings());
    }
    return fieldsByStruct;
  }

  private static void writeStrings(List<String> texts, DataOutputStream output) throws IOException {
    output.writeInt(texts.size());
    for (String text : texts) {
      writeString(text, output);
    }
  }

  private static void writeString(String text, DataOutputStream output) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private String readString() throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private List<String> readStrings() throws IOException {
    List<String> texts = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      texts.add(readString());
    }
    return texts;
  }
}
