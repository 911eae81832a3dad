package dev.keymine.storage.database;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import org.mariadb.jdbc.client.ColumnDecoder;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.result.Result;
import org.mariadb.jdbc.client.result.rowdecoder.BinaryRowDecoder;
import org.mariadb.jdbc.client.result.rowdecoder.RowDecoder;

/**
 * The fields of a result in MySQL's binary protocol, one after the other. It reads the driver's
 * packets, since the getters of JDBC cost more than the server does, and change invalid dates.
 */
final class MySqlRow {
  private static final VarHandle ROW_BUFFER = findField("rowBuf", ReadableByteBuf.class);
  private static final VarHandle COLUMNS = findField("metadataList", ColumnDecoder[].class);
  private static final VarHandle DECODER = findField("rowDecoder", RowDecoder.class);

  /** A packet has one byte and two unused bits before the bit that marks a NULL in field 0. */
  private static final int FIRST_NULL_BIT = Byte.SIZE + 2;

  /** As the first byte of a length, this and the next two announce one of 2, 3 and 8 bytes. */
  private static final int TWO_BYTE_LENGTH = 0xfc;

  // The current field.
  byte[] data = {};
  int start;
  int length;

  private final ResultSet result;
  private final ReadableByteBuf packet;
  private final ColumnDecoder[] columns;

  /** By field, the size of a number, or 0 if the field starts with its length. */
  private final int[] fixedLengths;

  private int nextFieldIndex;

  /** {@code result} must be that of a statement which the server has prepared. */
  MySqlRow(ResultSet result) throws SQLException {
    this.result = result;
    packet = (ReadableByteBuf) ROW_BUFFER.get(result.unwrap(Result.class));
    columns = (ColumnDecoder[]) COLUMNS.get(result.unwrap(Result.class));
    if (!(DECODER.get(result.unwrap(Result.class)) instanceof BinaryRowDecoder)) {
      throw new SQLException("the server has not prepared the statement that reads the rows");
    }
    fixedLengths = Arrays.stream(columns).mapToInt(MySqlRow::getFixedLength).toArray();
  }

  private static VarHandle findField(String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(Result.class, MethodHandles.lookup())
          .findVarHandle(Result.class, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of MariaDB Connector/J lacks Result." + name, e);
    }
  }

  private static int getFixedLength(ColumnDecoder column) {
    return switch (column.getType()) {
      case TINYINT -> 1;
      case SMALLINT, YEAR -> Short.BYTES;
      case MEDIUMINT, INTEGER, FLOAT -> Integer.BYTES;
      case BIGINT, DOUBLE -> Long.BYTES;
      default -> 0;
    };
  }

  /** Moves before the first field of the next row, and returns false at the end. */
  boolean readRow() throws SQLException {
    if (start + length != data.length) {
      throw new SQLException(
          "the fields of a row have %d bytes, but its packet has %d"
              .formatted(start + length, data.length));
    } else if (!result.next()) {
      return false;
    }
    data = packet.buf();
    start = Math.ceilDiv(FIRST_NULL_BIT + columns.length, Byte.SIZE);
    length = 0;
    nextFieldIndex = 0;
    return true;
  }

  /** Moves to the next field, and returns false if it is NULL. */
  boolean readField() {
    int nullBit = FIRST_NULL_BIT + nextFieldIndex;
    int fixedLength = fixedLengths[nextFieldIndex++];
    start += length;
    length = 0;
    if ((data[nullBit >>> 3] & (1 << (nullBit & 7))) != 0) {
      return false;
    }
    length = fixedLength > 0 ? fixedLength : readLength();
    return true;
  }

  private int readLength() {
    int first = Byte.toUnsignedInt(data[start++]);
    if (first < TWO_BYTE_LENGTH) {
      return first;
    }
    int lengthBytes = first == TWO_BYTE_LENGTH + 2 ? Long.BYTES : first - TWO_BYTE_LENGTH + 2;
    start += lengthBytes;
    return Math.toIntExact(decodeUnsigned(start - lengthBytes, lengthBytes));
  }

  /** Returns the field as an integer of its column's width and sign. */
  long getInteger() {
    int unusedBits = columns[nextFieldIndex - 1].isSigned() ? Long.SIZE - Byte.SIZE * length : 0;
    return (decodeUnsigned(start, length) << unusedBits) >> unusedBits;
  }

  /** Returns the integer at {@code offset} of the field, or 0 if the field ends before it. */
  long getUnsigned(int offset, int sizeBytes) {
    return offset < length ? decodeUnsigned(start + offset, sizeBytes) : 0;
  }

  private long decodeUnsigned(int position, int sizeBytes) {
    long value = 0;
    for (int i = sizeBytes - 1; i >= 0; i--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(data[position + i]);
    }
    return value;
  }
}
