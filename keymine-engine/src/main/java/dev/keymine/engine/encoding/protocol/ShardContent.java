package dev.keymine.engine.encoding.protocol;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TextEvidence;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What the encoded columns of a shard were computed from. They serve any shard with the same {@code
 * lookupKey} and checksum, under any name and in any snapshot.
 *
 * @param lookupKey see {@link #computeLookupKey}
 */
public record ShardContent(String lookupKey, ScanShard.Result scan) {
  /**
   * Returns a digest of the columns and of all options with which files are read. The record
   * patterns stop compiling if a component is added. Generated {@code toString} methods would cost
   * 0.2 s at startup.
   */
  public static String computeSchemaKey(TableSchema schema) {
    HashStream128 digest = Hashing.xxh3_128().hashStream();
    if (schema instanceof TableSchema(var columns, var format, var dialect)) {
      addValues(digest, format, columns.size());
      columns.forEach(column -> addColumn(digest, column));
      if (dialect
          instanceof
          CsvDialect(
              var delimiter,
              var header,
              var skipLineCount,
              var nullValue,
              var quote,
              var escape,
              var skipFooterLineCount,
              var encoding,
              var layoutRows,
              var refusesNullMarker)) {
        addValues(digest, delimiter, header, skipLineCount, nullValue, quote, escape);
        addValues(digest, skipFooterLineCount, encoding, layoutRows, refusesNullMarker);
      }
    }
    return digest.get().toString() + "/";
  }

  private static void addColumn(HashStream128 digest, TableColumn column) {
    if (column
        instanceof TableColumn(var name, var type, var unsupportedReason, var origin, var field)) {
      addValues(digest, name, type, unsupportedReason, origin, field == null);
      if (field instanceof StoredField(var id, var paths, var defaultText)) {
        addValues(digest, id, defaultText, paths.size());
        paths.forEach(path -> addValues(digest, path.toArray()));
      }
    }
  }

  private static void addValues(HashStream128 digest, @Nullable Object... values) {
    digest.putInt(values.length);
    for (Object value : values) {
      digest.putBoolean(value == null).putString(String.valueOf(value));
    }
  }

  /**
   * Returns what is known of a shard without reading it: the schema and, for a file on a worker's
   * own disk, its {@code sizeBytes}, or else the version, range and deletes that its table lists.
   */
  public static String computeLookupKey(String schemaKey, ShardFile file, long sizeBytes) {
    return schemaKey
        + (file.file().sizeBytes() < 0 ? Long.toString(sizeBytes) : file.computeContentId());
  }

  public static ShardContent readFrom(DataInputStream input) throws IOException {
    return new ShardContent(
        input.readUTF(),
        new ScanShard.Result(
            input.readLong(),
            readChecksum(input),
            input.readLong(),
            new TextEvidence(input.readBoolean(), input.readBoolean())));
  }

  /** A checksum with partition values can exceed the limit of {@code readUTF}. */
  private static String readChecksum(DataInputStream input) throws IOException {
    return new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8);
  }

  public void writeTo(DataOutputStream output) throws IOException {
    output.writeUTF(lookupKey);
    output.writeLong(scan.sizeBytes());
    byte[] checksum = scan.checksum().getBytes(StandardCharsets.UTF_8);
    output.writeInt(checksum.length);
    output.write(checksum);
    output.writeLong(scan.rowCount());
    output.writeBoolean(scan.textEvidence().hasUtf8());
    output.writeBoolean(scan.textEvidence().hasNonUtf8());
  }
}
