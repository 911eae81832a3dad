package dev.keymine.rpc.codec;

import dev.keymine.common.KeymineException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a record's components in order, and reads it through its canonical constructor. */
final class RecordCodec implements ValueCodec {
  private final Constructor<?> constructor;
  private final Method[] accessors;
  private final List<ValueCodec> componentCodecs = new ArrayList<>();

  RecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    accessors = new Method[components.length];
    Class<?>[] parameterTypes = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      parameterTypes[i] = components[i].getType();
    }
    try {
      constructor = type.getDeclaredConstructor(parameterTypes);
    } catch (NoSuchMethodException e) {
      throw KeymineException.from(e);
    }
    constructor.setAccessible(true);
  }

  /** Components are added after construction, because a record may contain its own type. */
  void addComponentCodec(ValueCodec codec) {
    componentCodecs.add(codec);
  }

  @Override
  public void writeValue(MessageWriter writer, Object value) {
    try {
      for (int i = 0; i < accessors.length; i++) {
        componentCodecs.get(i).writeNullable(writer, accessors[i].invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw KeymineException.from(Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  @Override
  public Object readValue(MessageReader reader) {
    reader.enterRecord();
    @Nullable Object[] arguments = new Object[accessors.length];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = componentCodecs.get(i).readNullable(reader);
    }
    reader.exitRecord();
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(constructor.getName() + " threw " + e.getCause(), e);
    }
  }
}
