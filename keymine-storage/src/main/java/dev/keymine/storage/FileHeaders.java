package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.stream.Compression;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table may mix the names of formats, so only its header tells {@code _north.txt} from notes. */
final class FileHeaders {
  private static final String PARQUET_MAGIC = "PAR1";

  /** A longer first line is compared up to here, and is assumed to precede rows. */
  private static final int MAX_START_BYTES = 16 << 10;

  private FileHeaders() {}

  /**
   * Returns a hash of Parquet's magic number or of the first line, or "" if the file is absent,
   * unreadable or empty.
   *
   * @param needsRows whether a file without rows counts as empty
   */
  static String hashHeader(Supplier<@Nullable DataFile> openFile, boolean needsRows) {
    try {
      DataFile file = openFile.get();
      if (file == null || file.getSizeBytes() == 0) {
        return "";
      }
      byte[] start = readStart(file);
      String text = new String(start, StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
      if (text.startsWith(PARQUET_MAGIC)) {
        return !needsRows || ParquetSchemas.readRowCount(file) > 0 ? PARQUET_MAGIC : "";
      }
      List<String> lines = text.lines().filter(line -> !line.isBlank()).limit(2).toList();
      boolean mayHaveRows = lines.size() > 1 || start.length == MAX_START_BYTES;
      return lines.isEmpty() || (needsRows && !mayHaveRows)
          ? ""
          : Integer.toHexString(lines.getFirst().hashCode());
    } catch (KeymineException e) {
      if (!InputErrors.isLastingFailure(e) && e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return "";
    }
  }

  private static byte[] readStart(DataFile file) {
    byte[] start = file.readRange(0, (int) Math.min(file.getSizeBytes(), MAX_START_BYTES));
    Compression format = Compression.findFormat(new String(start, StandardCharsets.ISO_8859_1));
    if (format == null) {
      return start;
    }
    try (InputStream stored = file.openStream()) {
      return format.decompressStart(stored, file, MAX_START_BYTES);
    } catch (IOException _) {
      // A damaged file has no header, and the scan of a shard reports the damage.
      return new byte[0];
    }
  }
}
