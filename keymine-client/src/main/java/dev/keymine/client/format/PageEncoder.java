package dev.keymine.client.format;

import dev.keymine.common.BigEndian;
import dev.keymine.storage.file.Zstandard;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** Encodes {@link ParquetPage}s on one thread, in buffers that it reuses. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated whole.
final class PageEncoder implements AutoCloseable {
  /** The length of the definition levels, and the varint that starts their run. */
  private static final int MAX_LEVEL_HEADER_BYTES = Integer.BYTES + 5;

  private final Zstandard.Compressor compressor = new Zstandard.Compressor();
  private ByteBuffer page = ByteBuffer.allocate(0);

  /** {@code values} are {@linkplain RawValues raw}, and numbers have 8 bytes. */
  ParquetPage encodeValues(PrimitiveType type, ColumnValues.Bytes values) {
    int[] lengths = values.lengths();
    long capacityBytes = MAX_LEVEL_HEADER_BYTES;
    for (int length : lengths) {
      capacityBytes += 1 + Integer.BYTES + length;
    }
    if (page.capacity() < capacityBytes) {
      page = ByteBuffer.allocate(Math.toIntExact(capacityBytes)).order(ByteOrder.LITTLE_ENDIAN);
    }
    page.clear();
    if (type.isRepetition(Type.Repetition.OPTIONAL)) {
      writeDefinitionLevels(lengths);
    }
    switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> writeBooleans(values);
      case INT32, FLOAT -> writeNumbers(values, Integer.BYTES);
      case INT64, DOUBLE -> writeNumbers(values, Long.BYTES);
      case BINARY -> writeBytes(values, /* hasLengths= */ true);
      case FIXED_LEN_BYTE_ARRAY, INT96 -> writeBytes(values, /* hasLengths= */ false);
    }
    return new ParquetPage(
        lengths.length, page.position(), compressor.compressBytes(page.array(), page.position()));
  }

  /** Writes one bit-packed run of the hybrid encoding, after its length. */
  private void writeDefinitionLevels(int[] lengths) {
    byte[] levels = new byte[Math.ceilDiv(lengths.length, Byte.SIZE)];
    for (int i = 0; i < lengths.length; i++) {
      levels[i >>> 3] |= (byte) ((~lengths[i] >>> 31) << (i & 7));
    }
    page.position(Integer.BYTES);
    int header = (levels.length << 1) | 1;
    for (; header >= 0x80; header >>>= 7) {
      page.put((byte) (header | 0x80));
    }
    page.put((byte) header).put(levels);
    page.putInt(0, page.position() - Integer.BYTES);
  }

  /** The last byte of a value is 0 or 1. */
  private void writeBooleans(ColumnValues.Bytes values) {
    int[] lengths = values.lengths();
    byte[] bits = new byte[Math.ceilDiv(lengths.length, Byte.SIZE)];
    int valueCount = 0;
    for (int i = 0; i < lengths.length; i++) {
      if (lengths[i] >= 0) {
        int bit = values.data()[values.starts()[i] + lengths[i] - 1] == 0 ? 0 : 1;
        bits[valueCount >>> 3] |= (byte) (bit << (valueCount & 7));
        valueCount++;
      }
    }
    page.put(bits, 0, Math.ceilDiv(valueCount, Byte.SIZE));
  }

  /** The next value overwrites the high half of one of 4 bytes. */
  private void writeNumbers(ColumnValues.Bytes values, int valueBytes) {
    int[] lengths = values.lengths();
    int position = page.position();
    for (int i = 0; i < lengths.length; i++) {
      if (lengths[i] >= 0) {
        page.putLong(position, BigEndian.getLong(values.data(), values.starts()[i]));
        position += valueBytes;
      }
    }
    page.position(position);
  }

  private void writeBytes(ColumnValues.Bytes values, boolean hasLengths) {
    int[] lengths = values.lengths();
    byte[] target = page.array();
    int position = page.position();
    for (int i = 0; i < lengths.length; i++) {
      if (lengths[i] >= 0) {
        if (hasLengths) {
          page.putInt(position, lengths[i]);
          position += Integer.BYTES;
        }
        System.arraycopy(values.data(), values.starts()[i], target, position, lengths[i]);
        position += lengths[i];
      }
    }
    page.position(position);
  }

  @Override
  public void close() {
    compressor.close();
  }
}
