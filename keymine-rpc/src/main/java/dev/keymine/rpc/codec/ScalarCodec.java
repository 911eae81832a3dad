package dev.keymine.rpc.codec;

import dev.keymine.common.SpillableBytes;
import dev.keymine.rpc.ByteSlice;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The codecs of types without type parameters or components. */
enum ScalarCodec implements ValueCodec {
  BOOLEAN,
  BYTE,
  SHORT,
  CHARACTER,
  INTEGER,
  LONG,
  FLOAT,
  DOUBLE,
  STRING,
  DURATION,
  INSTANT,
  BYTE_SLICE,
  SPILLABLE_BYTES;

  static @Nullable ScalarCodec findByType(Class<?> type) {
    return switch (type.getName()) {
      case "boolean", "java.lang.Boolean" -> BOOLEAN;
      case "byte", "java.lang.Byte" -> BYTE;
      case "short", "java.lang.Short" -> SHORT;
      case "char", "java.lang.Character" -> CHARACTER;
      case "int", "java.lang.Integer" -> INTEGER;
      case "long", "java.lang.Long" -> LONG;
      case "float", "java.lang.Float" -> FLOAT;
      case "double", "java.lang.Double" -> DOUBLE;
      case "java.lang.String" -> STRING;
      case "java.time.Duration" -> DURATION;
      case "java.time.Instant" -> INSTANT;
      default ->
          type == ByteSlice.class
              ? BYTE_SLICE
              : type == SpillableBytes.class ? SPILLABLE_BYTES : null;
    };
  }

  @Override
  public void writeValue(MessageWriter writer, Object value) {
    switch (this) {
      case BOOLEAN -> writer.writeBoolean((Boolean) value);
      case BYTE -> writer.reserveBytes(Byte.BYTES).put((Byte) value);
      case SHORT -> writer.reserveBytes(Short.BYTES).putShort((Short) value);
      case CHARACTER -> writer.reserveBytes(Character.BYTES).putChar((Character) value);
      case INTEGER -> writer.writeInt((Integer) value);
      case LONG -> writer.writeLong((Long) value);
      case FLOAT -> writer.reserveBytes(Float.BYTES).putFloat((Float) value);
      case DOUBLE -> writer.reserveBytes(Double.BYTES).putDouble((Double) value);
      case STRING -> writer.writeString((String) value);
      case DURATION -> writeDuration(writer, (Duration) value);
      case INSTANT -> writeDuration(writer, Instant.EPOCH.until((Instant) value));
      case BYTE_SLICE -> {
        ByteSlice slice = (ByteSlice) value;
        writer.writeSegment(
            ArrayType.PADDED_BYTES.createSegment(slice.data(), slice.offset(), slice.length()));
      }
      case SPILLABLE_BYTES -> {
        byte[] bytes = ((SpillableBytes) value).readBytes();
        writer.writeSegment(ArrayType.BYTES.createSegment(bytes, 0, bytes.length));
      }
    }
  }

  @Override
  public Object readValue(MessageReader reader) {
    ByteBuffer body = reader.getBody();
    return switch (this) {
      case BOOLEAN -> reader.readBoolean();
      case BYTE -> body.get();
      case SHORT -> body.getShort();
      case CHARACTER -> body.getChar();
      case INTEGER -> body.getInt();
      case LONG -> body.getLong();
      case FLOAT -> body.getFloat();
      case DOUBLE -> body.getDouble();
      case STRING -> reader.readString();
      case DURATION -> Duration.ofSeconds(body.getLong(), body.getInt());
      case INSTANT -> Instant.ofEpochSecond(body.getLong(), body.getInt());
      case BYTE_SLICE -> {
        Segment segment = reader.readSegment(ArrayType.PADDED_BYTES);
        yield new ByteSlice(
            (byte[]) segment.array(), (int) segment.memory().address(), segment.getByteCount());
      }
      case SPILLABLE_BYTES ->
          new SpillableBytes((byte[]) reader.readSegment(ArrayType.BYTES).array());
    };
  }

  private static void writeDuration(MessageWriter writer, Duration duration) {
    writer.writeLong(duration.toSeconds());
    writer.writeInt(duration.toNanosPart());
  }
}
