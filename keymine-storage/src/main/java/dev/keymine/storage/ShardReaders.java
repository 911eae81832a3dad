package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSchemaInference;
import dev.keymine.storage.csv.CsvShardReader;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.parquet.ParquetShardReader;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens shard files. The content of a file decides its format, not its name. */
public final class ShardReaders {
  private static final int MAGIC_BYTES = 4;

  private ShardReaders() {}

  public static ShardReader open(Path file, TableSchema schema) {
    return open(file, schema, SplitSizing.DEFAULT);
  }

  /** Opens {@code file}. A reader reuses the buffers of parsed splits. */
  public static ShardReader open(Path file, TableSchema schema, SplitSizing sizing) {
    if (schema.csvDialect() == null) {
      return new ParquetShardReader(file, schema, sizing);
    }
    if (isParquet(file)) {
      throw InputErrors.createInvalidInput(file, "the file is Parquet, but the first shard is CSV");
    }
    return new CsvShardReader(file, schema, sizing);
  }

  /** Returns the schema of {@code file} alone, or null if the file has no content. */
  public static @Nullable TableSchema inferSchema(Path file, InputOptions options) {
    if (!isParquet(file)) {
      return CsvSchemaInference.inferSchema(file, options);
    }
    if (options.hasCsvOptions()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          file
              + " is Parquet; --delimiter, --no-header, --skip-lines, --skip-footer, --null-value, --quote, --escape, --encoding and --layout-rows apply only to CSV");
    }
    return ParquetSchemas.readSchema(file);
  }

  /** Returns the columns of a shard of {@code table}; none if it has no header or no content. */
  static List<String> readColumnNames(Path file, TableSchema table) {
    CsvDialect dialect = table.csvDialect();
    if (dialect == null) {
      return ParquetSchemas.readSchema(file).listNames();
    }
    // Opening a Parquet shard of a CSV table reports the mismatch.
    return isParquet(file) ? List.of() : CsvShardReader.readColumnNames(file, dialect);
  }

  /** A CSV header may start with "PAR1" too, so a binary byte or the closing magic is required. */
  private static boolean isParquet(Path file) {
    try (InputStream input = new FileInputStream(file.toFile())) {
      byte[] start = input.readNBytes(MAGIC_BYTES + 1);
      String text = new String(start, StandardCharsets.ISO_8859_1);
      if (start.length <= MAGIC_BYTES || !(text.startsWith("PAR1") || text.startsWith("PARE"))) {
        return false;
      }
      byte next = start[MAGIC_BYTES];
      if (next < ' ' && next != '\t' && next != '\n' && next != '\r') {
        return true;
      }
      input.skipNBytes(Math.max(0, Files.size(file) - start.length - MAGIC_BYTES));
      return Arrays.equals(input.readNBytes(MAGIC_BYTES), Arrays.copyOf(start, MAGIC_BYTES));
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }
}
