package dev.keymine.rpc.codec;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.codec.CompositeCodecs.ArrayCodec;
import dev.keymine.rpc.codec.CompositeCodecs.CollectionCodec;
import dev.keymine.rpc.codec.CompositeCodecs.EnumCodec;
import dev.keymine.rpc.codec.CompositeCodecs.MapCodec;
import dev.keymine.rpc.codec.CompositeCodecs.OptionalCodec;
import dev.keymine.rpc.codec.CompositeCodecs.PrimitiveArrayCodec;
import dev.keymine.rpc.codec.CompositeCodecs.SealedCodec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from declared types. No class is ever chosen by name from a message's content, so
 * only the types that a request declares can be instantiated.
 */
final class CodecBuilder {
  private final Map<Class<?>, RecordCodec> recordCodecs = new HashMap<>();
  private int fingerprint;

  /** Returns a hash of all types, components and constants that this builder has visited. */
  int getFingerprint() {
    return fingerprint;
  }

  ValueCodec buildCodec(Type type) {
    addToFingerprint(type.getTypeName());
    ValueCodec codec = null;
    if (type instanceof Class<?> rawType) {
      codec = buildClassCodec(rawType);
    } else if (type instanceof ParameterizedType parameterized) {
      codec =
          buildContainerCodec(parameterized.getRawType(), parameterized.getActualTypeArguments());
    }
    if (codec == null) {
      throw new KeymineException(
          ErrorCode.INTERNAL, "Type " + type.getTypeName() + " cannot be part of a message");
    }
    return codec;
  }

  private @Nullable ValueCodec buildContainerCodec(Type rawType, Type[] arguments) {
    if (rawType.equals(List.class) || rawType.equals(Set.class)) {
      return new CollectionCodec(rawType.equals(Set.class), buildCodec(arguments[0]));
    }
    if (rawType.equals(Map.class)) {
      return new MapCodec(buildCodec(arguments[0]), buildCodec(arguments[1]));
    }
    return rawType.equals(Optional.class) ? new OptionalCodec(buildCodec(arguments[0])) : null;
  }

  private @Nullable ValueCodec buildClassCodec(Class<?> type) {
    ScalarCodec scalar = ScalarCodec.findByType(type);
    if (scalar != null) {
      return scalar;
    }
    if (type == boolean[].class) {
      return new BitmapCodec();
    }
    if (type.isArray()) {
      ArrayType arrayType = ArrayType.findByElementType(type.getComponentType());
      return arrayType != null
          ? new PrimitiveArrayCodec(arrayType)
          : new ArrayCodec(type.getComponentType(), buildCodec(type.getComponentType()));
    }
    if (type.isEnum()) {
      List<?> constants = List.of(type.getEnumConstants());
      addToFingerprint(constants.toString());
      return new EnumCodec(constants);
    }
    if (type.isSealed()) {
      List<Class<?>> subtypes = List.of(type.getPermittedSubclasses());
      List<ValueCodec> codecs = new ArrayList<>();
      for (Class<?> subtype : subtypes) {
        codecs.add(buildCodec(subtype));
      }
      return new SealedCodec(subtypes, codecs);
    }
    return type.isRecord() ? buildRecordCodec(type) : null;
  }

  private RecordCodec buildRecordCodec(Class<?> type) {
    RecordCodec codec = recordCodecs.get(type);
    if (codec == null) {
      codec = new RecordCodec(type);
      recordCodecs.put(type, codec);
      for (RecordComponent component : type.getRecordComponents()) {
        addToFingerprint(component.getName());
        codec.addComponentCodec(buildCodec(component.getGenericType()));
      }
    }
    return codec;
  }

  private void addToFingerprint(String name) {
    fingerprint = fingerprint * 1_000_003 + name.hashCode();
  }
}
