package dev.keymine.storage.parquet;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.spi.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * What Parquet's types cannot express of a field. Arrow, and so pandas and Polars, record it in a
 * serialized Arrow schema in the footer.
 *
 * @param durationScale for a duration, which is a plain INT64, its decimal digits after the second
 * @param wideInteger for a 128-bit integer of Polars, which is 16 little-endian bytes, its kind
 * @param hasOrderedCategories whether it is an ordered dictionary, whose order is not recorded
 * @param isLocalTimestamp whether it is a timestamp without a zone, which INT96 cannot state
 */
record ArrowField(
    @Nullable Integer durationScale,
    @Nullable WideInteger wideInteger,
    boolean hasOrderedCategories,
    boolean isLocalTimestamp) {
  static final String METADATA_KEY = "ARROW:schema";
  static final ArrowField PLAIN = new ArrowField(null, null, false, false);

  /** Arrow's units are seconds, milliseconds, microseconds and nanoseconds, numbered from 0. */
  private static final int DIGITS_PER_UNIT = 3;

  private static final int WIDE_INTEGER_BITS = 128;

  /** The kinds of 128-bit integers. */
  enum WideInteger {
    SIGNED,
    UNSIGNED
  }

  /** Returns the type of a {@code column} that Parquet declares as {@code storedType}. */
  DataType refineType(ColumnSchema column, DataType storedType) {
    if (durationScale != null && storedType.kind() == DataType.Kind.INT64) {
      return new DataType(DataType.Kind.DURATION, 0, durationScale);
    }
    if (isLocalTimestamp && column.type() == PhysicalType.INT96) {
      return DataType.of(DataType.Kind.WIDE_TIMESTAMP);
    }
    return wideInteger != null
            && storedType.kind() == DataType.Kind.BINARY
            && column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
        ? DataType.WIDE_INTEGER
        : storedType;
  }

  /** Returns the fields by their paths. */
  static Map<List<String>, ArrowField> parseSchema(String base64Schema) {
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(base64Schema)).order(ByteOrder.LITTLE_ENDIAN);
    // The message follows its length, which follows a marker of -1 since Arrow 0.15.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    Map<List<String>, ArrowField> fields = new HashMap<>();
    for (int i = 0; i < schema.fieldsLength(); i++) {
      collectFields(schema.fields(i), List.of(), fields);
    }
    return fields;
  }

  private static void collectFields(
      Field field, List<String> parentPath, Map<List<String>, ArrowField> fields) {
    List<String> path = new ArrayList<>(parentPath);
    path.add(field.name());
    WideInteger wideInteger = null;
    if (field.typeType() == Type.Int
        && field.type(new Int()) instanceof Int type
        && type.bitWidth() == WIDE_INTEGER_BITS) {
      wideInteger = type.isSigned() ? WideInteger.SIGNED : WideInteger.UNSIGNED;
    }
    fields.put(
        path,
        new ArrowField(
            field.typeType() == Type.Duration
                ? ((Duration) field.type(new Duration())).unit() * DIGITS_PER_UNIT
                : null,
            wideInteger,
            field.dictionary() != null && field.dictionary().isOrdered(),
            field.typeType() == Type.Timestamp
                && Objects.toString(((Timestamp) field.type(new Timestamp())).timezone(), "")
                    .isEmpty()));
    for (int i = 0; field.typeType() == Type.Struct_ && i < field.childrenLength(); i++) {
      collectFields(field.children(i), path, fields);
    }
  }
}
