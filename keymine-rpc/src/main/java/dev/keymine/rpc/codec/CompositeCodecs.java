package dev.keymine.rpc.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The codecs of arrays, collections, enums and sealed types. */
final class CompositeCodecs {
  private CompositeCodecs() {}

  record PrimitiveArrayCodec(ArrayType type) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      writer.writeSegment(type.wrapArray(value));
    }

    @Override
    public Object readValue(MessageReader reader) {
      return reader.readSegment(type).array();
    }
  }

  record ArrayCodec(Class<?> elementType, ValueCodec elementCodec) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      int length = Array.getLength(value);
      writer.writeInt(length);
      for (int i = 0; i < length; i++) {
        elementCodec.writeNullable(writer, Array.get(value, i));
      }
    }

    @Override
    public Object readValue(MessageReader reader) {
      int length = reader.readCount();
      Object array = Array.newInstance(elementType, length);
      for (int i = 0; i < length; i++) {
        Array.set(array, i, elementCodec.readNullable(reader));
      }
      return array;
    }
  }

  record CollectionCodec(boolean isSet, ValueCodec elementCodec) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      Collection<?> elements = (Collection<?>) value;
      writer.writeInt(elements.size());
      for (Object element : elements) {
        elementCodec.writeNullable(writer, element);
      }
    }

    @Override
    public Object readValue(MessageReader reader) {
      int count = reader.readCount();
      Collection<@Nullable Object> elements =
          isSet ? new LinkedHashSet<>() : new ArrayList<>(count);
      for (int i = 0; i < count; i++) {
        elements.add(elementCodec.readNullable(reader));
      }
      return elements;
    }
  }

  record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      Map<?, ?> map = (Map<?, ?>) value;
      writer.writeInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyCodec.writeNullable(writer, entry.getKey());
        valueCodec.writeNullable(writer, entry.getValue());
      }
    }

    @Override
    public Object readValue(MessageReader reader) {
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      for (int count = reader.readCount(); count > 0; count--) {
        map.put(keyCodec.readNullable(reader), valueCodec.readNullable(reader));
      }
      return map;
    }
  }

  record OptionalCodec(ValueCodec contentCodec) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      contentCodec.writeNullable(writer, ((Optional<?>) value).orElse(null));
    }

    @Override
    public Object readValue(MessageReader reader) {
      return Optional.ofNullable(contentCodec.readNullable(reader));
    }
  }

  record EnumCodec(List<?> constants) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      writer.writeInt(constants.indexOf(value));
    }

    @Override
    public Object readValue(MessageReader reader) {
      return constants.get(reader.getBody().getInt());
    }
  }

  record SealedCodec(List<Class<?>> subtypes, List<ValueCodec> codecs) implements ValueCodec {
    @Override
    public void writeValue(MessageWriter writer, Object value) {
      int index = 0;
      while (!subtypes.get(index).isInstance(value)) {
        index++;
      }
      writer.writeInt(index);
      codecs.get(index).writeValue(writer, value);
    }

    @Override
    public Object readValue(MessageReader reader) {
      return codecs.get(reader.getBody().getInt()).readValue(reader);
    }
  }
}
