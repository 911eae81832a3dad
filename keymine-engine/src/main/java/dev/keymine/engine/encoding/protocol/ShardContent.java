package dev.keymine.engine.encoding.protocol;

import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.Digest;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;

/**
 * What the encoded columns of a shard were computed from. They serve any shard with the same {@code
 * lookupKey} and checksum, under any name and in any snapshot.
 *
 * @param lookupKey see {@link #computeLookupKey}
 */
public record ShardContent(String lookupKey, ScanShard.Result scan) {
  /** Returns a digest of the columns and of all options with which files are read. */
  public static String computeSchemaKey(TableSchema schema) {
    return new Digest().addSchema(schema).formatValue() + "/";
  }

  /** Returns a value that two shards with equal schema keys share only if they have equal rows. */
  public static String computeRowsId(Shard shard) {
    ShardFile file = shard.file();
    // An earlier release stored checksums that omit the fields of deletes and partition values.
    boolean ambiguous =
        file != null
            && !(file.deletes().isEmpty() && file.constants().isEmpty())
            && !Checksum.hasQualifier(shard.checksum());
    // The checksum of a range of Parquet covers whole blocks, which may hold a further row group.
    return shard.rowCount()
        + " "
        + shard.checksum()
        + (file != null && ambiguous ? file.computeContentId() : "");
  }

  /**
   * Returns what is known of a shard without reading it: the schema and, for a file on a worker's
   * own disk, its {@code sizeBytes}, or else the version, range and deletes that its table lists.
   */
  public static String computeLookupKey(String schemaKey, ShardFile file, long sizeBytes) {
    return schemaKey
        + (file.file().sizeBytes() < 0 ? Long.toString(sizeBytes) : file.computeContentId());
  }
}
