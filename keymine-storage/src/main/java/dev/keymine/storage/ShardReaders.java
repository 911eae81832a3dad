package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSchemaInference;
import dev.keymine.storage.csv.CsvShardReader;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens shard files. */
public final class ShardReaders {
  private ShardReaders() {}

  public static ShardReader open(Path file, TableSchema schema) {
    return open(file, schema, SplitSizing.DEFAULT);
  }

  /** Opens {@code file}. A reader reuses the buffers of parsed splits. */
  public static ShardReader open(Path file, TableSchema schema, SplitSizing sizing) {
    return new CsvShardReader(file, schema, sizing);
  }

  /** Returns the schema of {@code file} alone, or null if the file has no content. */
  public static @Nullable TableSchema inferSchema(Path file, InputOptions options) {
    return CsvSchemaInference.inferSchema(file, options);
  }

  /** Returns the schema that covers both; {@code source} names {@code second} in an error. */
  public static TableSchema mergeSchemas(TableSchema first, TableSchema second, String source) {
    if (!first.equals(second)) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT, source + ": the columns differ from the first shard's");
    }
    return first;
  }
}
