package dev.keymine.storage.parquet;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.parquet.codec.PlainDecoder;
import dev.keymine.storage.parquet.codec.RunDecoder;
import org.jspecify.annotations.Nullable;

/** Reads consecutive rows of one page, first their definition levels and then their values. */
final class PageReader {
  private final int definedLevel;
  private final boolean hasLevels;
  private final RunDecoder levels;
  private final PlainDecoder plainValues;

  /** Of dictionary indexes or booleans; null if {@link #plainValues} has the values. */
  private final @Nullable RunDecoder runValues;

  PageReader(ColumnSchema column, PageData page, int firstRowIndex) {
    definedLevel = column.maxDefinitionLevel();
    byte[] data = page.data();
    int start = page.valueStart();
    levels = new RunDecoder(data, page.levelStart(), start, page.levelBits());
    plainValues = new PlainDecoder(column, data, start, page.end());
    if (PageData.usesDictionary(page.encoding())) {
      // A page of NULLs may omit the bit width.
      runValues = new RunDecoder(data, start + 1, page.end(), start < page.end() ? data[start] : 0);
    } else if (column.type() == PhysicalType.BOOLEAN) {
      runValues =
          page.encoding() == Encoding.RLE
              ? new RunDecoder(data, start + Integer.BYTES, page.end(), 1)
              : RunDecoder.ofBits(data, start, page.end());
    } else if (page.encoding() == Encoding.PLAIN) {
      runValues = null;
    } else {
      throw new IllegalArgumentException("only booleans can have the encoding " + page.encoding());
    }
    hasLevels = definedLevel > 0 && page.levelStart() < start;
    int skippedCount = hasLevels ? levels.skipAndCount(definedLevel, firstRowIndex) : firstRowIndex;
    if (runValues == null) {
      plainValues.skipValues(skippedCount);
    } else {
      runValues.skipValues(skippedCount);
    }
  }

  /**
   * Returns how many of the next {@code to - from} rows are not NULL. If any is NULL, {@code
   * presence[from..to)} receives 0 for those and 1 for the others.
   */
  int readPresence(int[] presence, int from, int to) {
    if (!hasLevels || levels.trySkipRepeats(definedLevel, to - from)) {
      return to - from;
    }
    levels.readInts(presence, from, to, -definedLevel);
    int presentCount = 0;
    for (int i = from; i < to; i++) {
      int present = ~presence[i] >>> 31;
      presence[i] = present;
      presentCount += present;
    }
    return presentCount;
  }

  PlainDecoder getPlainValues() {
    return plainValues;
  }

  @Nullable RunDecoder getRunValues() {
    return runValues;
  }
}
