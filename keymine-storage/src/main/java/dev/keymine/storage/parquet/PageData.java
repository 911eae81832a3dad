package dev.keymine.storage.parquet;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.parquet.codec.PlainDecoder;
import dev.keymine.storage.spi.ColumnValues;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * A decompressed data page of a column that is not repeated.
 *
 * @param data definition levels of {@code levelBits} from {@code levelStart}, values from {@code
 *     valueStart} to {@code end}, and padding
 * @param encoding of the values; one for which {@link #isReadInPlace} holds
 */
record PageData(
    byte[] data, int levelBits, int levelStart, int valueStart, int end, Encoding encoding) {
  static boolean isReadInPlace(Encoding encoding) {
    return encoding == Encoding.PLAIN || encoding == Encoding.RLE || usesDictionary(encoding);
  }

  static boolean usesDictionary(Encoding encoding) {
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
  }

  static PageData locateSplits(
      byte[] data, PageHeader header, ColumnSchema column, Encoding encoding) {
    int levelStart = 0;
    int levelBytes = 0;
    if (header.type() == PageHeader.PageType.DATA_PAGE_V2) {
      levelStart = header.dataPageHeaderV2().repetitionLevelsByteLength();
      levelBytes = header.dataPageHeaderV2().definitionLevelsByteLength();
    } else if (column.maxDefinitionLevel() > 0) {
      levelStart = Integer.BYTES;
      levelBytes = Objects.checkIndex(PlainDecoder.getInt(data, 0) - 1, Integer.MAX_VALUE) + 1;
    }
    int end = header.uncompressedPageSize();
    Objects.checkFromIndexSize(levelStart, levelBytes, end);
    int levelBits = Integer.SIZE - Integer.numberOfLeadingZeros(column.maxDefinitionLevel());
    return new PageData(data, levelBits, levelStart, levelStart + levelBytes, end, encoding);
  }

  /** Writes a page that Hardwood has decoded in the plain encoding. */
  static PageData transcodePage(Page page, ColumnSchema column) {
    int groupCount = Math.ceilDiv(page.size(), Byte.SIZE);
    long maxBytes = (Long.BYTES + 1L) * (page.size() + Byte.SIZE) + ColumnValues.PADDING_BYTES;
    if (page instanceof Page.ByteArrayPage arrays) {
      for (byte[] value : arrays.values()) {
        maxBytes += value == null ? 0 : value.length;
      }
    }
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(maxBytes)).order(ByteOrder.LITTLE_ENDIAN);
    // The levels are one bit-packed run, of a byte each.
    for (int header = 2 * groupCount + 1; header != 0; header >>>= 7) {
      output.put((byte) (header < 0x80 ? header : header | 0x80));
    }
    for (int i = 0; i < groupCount * Byte.SIZE; i++) {
      output.put((byte) (i < page.size() && !page.isNull(i) ? column.maxDefinitionLevel() : 0));
    }
    int valueStart = output.position();
    int valueCount = 0;
    for (int i = 0; i < page.size(); i++) {
      if (!page.isNull(i)) {
        writeValue(page, i, valueCount++, column.type(), output);
      }
    }
    return new PageData(
        output.array(), Byte.SIZE, 0, valueStart, output.position(), Encoding.PLAIN);
  }

  private static void writeValue(
      Page page, int rowIndex, int valueIndex, PhysicalType type, ByteBuffer output) {
    switch (type) {
      case INT32 -> output.putInt(((Page.IntPage) page).get(rowIndex));
      case INT64 -> output.putLong(((Page.LongPage) page).get(rowIndex));
      case FLOAT -> output.putFloat(((Page.FloatPage) page).get(rowIndex));
      case DOUBLE -> output.putDouble(((Page.DoublePage) page).get(rowIndex));
      case BOOLEAN -> {
        if (valueIndex % Byte.SIZE == 0) {
          output.put((byte) 0);
        }
        int bit = ((Page.BooleanPage) page).get(rowIndex) ? 1 : 0;
        int offset = output.position() - 1;
        output.put(offset, (byte) (output.get(offset) | (bit << (valueIndex % Byte.SIZE))));
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> {
        byte[] value = ((Page.ByteArrayPage) page).get(rowIndex);
        (type == PhysicalType.BYTE_ARRAY ? output.putInt(value.length) : output).put(value);
      }
    }
  }
}
