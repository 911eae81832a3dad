package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stored listing that a reader asks for.
 *
 * @param keep the {@code keep} of the rows, or null for all
 */
public record RowSubset(long rowLimit, @Nullable Boolean keep) {
  public static final RowSubset ALL = new RowSubset(Long.MAX_VALUE, null);

  /** Receives the rows. */
  public interface RowWriter {
    void writeRow(ViolationFile.Row row) throws IOException;
  }

  public void copyRows(ViolationFile file, RowWriter writer) throws IOException {
    long copiedCount = 0;
    for (long i = 0; i < file.getHeader().rowCount() && copiedCount < rowLimit; i++) {
      ViolationFile.Row row = file.readRow();
      if (keep == null || keep == row.keep()) {
        writer.writeRow(row);
        copiedCount++;
      }
    }
  }
}
