package dev.keymine.storage.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Parquet has no duration type. Arrow, and so pandas and Polars, store a duration as a plain INT64,
 * and its unit in a serialized Arrow schema in the footer.
 */
final class ArrowDurations {
  static final String METADATA_KEY = "ARROW:schema";

  /** Arrow's units are seconds, milliseconds, microseconds and nanoseconds, numbered from 0. */
  private static final int DIGITS_PER_UNIT = 3;

  private ArrowDurations() {}

  /** Returns the decimal digits after the second of each duration field, by the field's path. */
  static Map<List<String>, Integer> parseScales(String base64Schema) {
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(base64Schema)).order(ByteOrder.LITTLE_ENDIAN);
    // The message follows its length, which follows a marker of -1 since Arrow 0.15.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    Map<List<String>, Integer> scales = new HashMap<>();
    for (int i = 0; i < schema.fieldsLength(); i++) {
      collectScales(schema.fields(i), List.of(), scales);
    }
    return scales;
  }

  private static void collectScales(
      Field field, List<String> parentPath, Map<List<String>, Integer> scales) {
    List<String> path = new ArrayList<>(parentPath);
    path.add(field.name());
    if (field.typeType() == Type.Duration) {
      scales.put(path, ((Duration) field.type(new Duration())).unit() * DIGITS_PER_UNIT);
    }
    for (int i = 0; field.typeType() == Type.Struct_ && i < field.childrenLength(); i++) {
      collectScales(field.children(i), path, scales);
    }
  }
}
