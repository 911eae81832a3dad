package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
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

  /**
   * As {@link #copyRows}, but returns the number of stored rows that {@code keep} selects, whatever
   * {@code rowLimit}. Only a listing that its own limit has cut is read to its end for that.
   */
  public long copyAndCountRows(ViolationFile file, RowWriter writer) throws IOException {
    ViolationFile.Header header = file.getHeader();
    if (keep == null || header.unlistedRowCount() == 0) {
      copyRows(file, writer);
      return keep == null
          ? header.rowCount()
          : keep ? header.rowCount() - header.removalRowCount() : header.removalRowCount();
    }
    AtomicLong count = new AtomicLong();
    new RowSubset(Long.MAX_VALUE, keep)
        .copyRows(
            file,
            row -> {
              if (count.incrementAndGet() <= rowLimit) {
                writer.writeRow(row);
              }
            });
    return count.get();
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
