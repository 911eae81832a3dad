package dev.keymine.storage.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.ShardFile;
import java.util.ArrayList;
import java.util.List;

/** Where the row groups of a Parquet file lie. */
public final class RowGroups {
  private RowGroups() {}

  /**
   * Divides a whole file at row groups, into ranges of at least {@code minBytes} and a remainder.
   * They depend on the file alone, so every version of a table has the same shards for it.
   */
  public static List<ShardFile> divideFile(DataFile data, ShardFile whole, long minBytes) {
    List<ShardFile> parts = new ArrayList<>();
    long startOffset = 0;
    try (VerifiedFile file = new VerifiedFile(data)) {
      for (RowGroup rowGroup :
          file.decodePart("footer", () -> ParquetFooter.readFooter(file)).rowGroups()) {
        long offset = getStartOffset(rowGroup);
        if (offset - startOffset >= minBytes && offset < file.length()) {
          parts.add(whole.withRange(startOffset, offset));
          startOffset = offset;
        }
      }
    }
    parts.add(whole.withRange(startOffset, Long.MAX_VALUE));
    return parts;
  }

  /** Reads only the footer. */
  public static long countRows(DataFile data) {
    try (VerifiedFile file = new VerifiedFile(data)) {
      return file.decodePart("footer", () -> ParquetFooter.readFooter(file)).rowGroups().stream()
          .mapToLong(RowGroup::numRows)
          .sum();
    }
  }

  /** Returns an offset from 0 to below {@code Long.MAX_VALUE}, so that exactly one range has it. */
  static long getStartOffset(RowGroup rowGroup) {
    long offset = Long.MAX_VALUE - 1;
    for (ColumnChunk chunk : rowGroup.columns()) {
      offset = Math.min(offset, chunk.chunkStartOffset());
    }
    return Math.max(0, offset);
  }

  static long getEndOffset(RowGroup rowGroup) {
    long offset = 0;
    for (ColumnChunk chunk : rowGroup.columns()) {
      offset = Math.max(offset, getEndOffset(chunk));
    }
    return offset;
  }

  static long getEndOffset(ColumnChunk chunk) {
    return chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize();
  }
}
