package dev.keymine.rpc.codec;

import org.jspecify.annotations.Nullable;

/** Writes and reads the values of one declared type. */
interface ValueCodec {
  void writeValue(MessageWriter writer, Object value);

  Object readValue(MessageReader reader);

  default void writeNullable(MessageWriter writer, @Nullable Object value) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writeValue(writer, value);
    }
  }

  default @Nullable Object readNullable(MessageReader reader) {
    return reader.readBoolean() ? readValue(reader) : null;
  }
}
