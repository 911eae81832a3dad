package dev.keymine.client.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.jr.ob.JSON;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object with typed accessors, which throw {@code INVALID_ARGUMENT} with the field's name. A
 * null field equals an absent one. Built on jackson-jr, which starts faster than jackson-databind.
 */
public final class JsonObject extends AbstractMap<String, @Nullable Object> {
  private final Map<String, @Nullable Object> fields;

  /** Defers loading the parser until an object is parsed or formatted. */
  private static final class Codec {
    static final JSON INSTANCE =
        JSON.builder()
            .enable(JSON.Feature.WRITE_NULL_PROPERTIES, JSON.Feature.FAIL_ON_DUPLICATE_MAP_KEYS)
            .disable(JSON.Feature.USE_DEFERRED_MAPS)
            .build();
  }

  public JsonObject() {
    this(new LinkedHashMap<>());
  }

  private JsonObject(Map<String, @Nullable Object> fields) {
    this.fields = fields;
  }

  /** Parses exactly one JSON object. */
  public static JsonObject parse(byte[] text) {
    try (JsonParser parser = Codec.INSTANCE.getStreamingFactory().createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw createError("Expected a JSON object");
      }
      JsonObject object = toObject("", Codec.INSTANCE.mapFrom(parser));
      if (parser.nextToken() != null) {
        throw createError("Unexpected text after the JSON object");
      }
      return object;
    } catch (IOException failure) {
      throw createError(
          "Malformed JSON: "
              + (failure instanceof JsonProcessingException malformed
                  ? malformed.getOriginalMessage()
                  : failure.getMessage()));
    }
  }

  /** Returns the object as one line of JSON. */
  public String format() {
    try {
      return Codec.INSTANCE.asString(fields);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes {@link #format} as UTF-8 without holding all of it, and closes {@code output}. */
  public void writeTo(OutputStream output) throws IOException {
    try (Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8)) {
      Codec.INSTANCE.write(fields, writer);
    }
  }

  /** Sets a field and returns this object. An enum constant becomes its lower-case name. */
  public JsonObject set(String name, @Nullable Object value) {
    fields.put(name, value instanceof Enum<?> constant ? formatEnum(constant) : value);
    return this;
  }

  @Override
  public Set<Map.Entry<String, @Nullable Object>> entrySet() {
    return fields.entrySet();
  }

  /** Refuses any field but {@code names}, so that a misspelled option is never ignored. */
  public JsonObject allowOnly(String... names) {
    for (String name : fields.keySet()) {
      if (!List.of(names).contains(name)) {
        throw createError("Unknown field '" + name + "'; the fields are " + List.of(names));
      }
    }
    return this;
  }

  public boolean hasValue(String name) {
    return fields.get(name) != null;
  }

  public String getString(String name) {
    return cast(name, fields.get(name), String.class, "a string");
  }

  public @Nullable String findString(String name) {
    return hasValue(name) ? getString(name) : null;
  }

  /** Returns false for an absent field. */
  public boolean getBoolean(String name) {
    return hasValue(name) && cast(name, fields.get(name), Boolean.class, "true or false");
  }

  public long getLong(String name) {
    Number number = cast(name, fields.get(name), Number.class, "an integer");
    if (!(number instanceof Integer || number instanceof Long)) {
      throw createError(
          "'" + name + (number instanceof BigInteger ? "' is too large" : "' must be an integer"));
    }
    return number.longValue();
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, or the default if absent. */
  public long getLong(String name, long minimum, long maximum, long defaultValue) {
    return hasValue(name) ? checkRange(name, getLong(name), minimum, maximum) : defaultValue;
  }

  public int getInt(String name, int minimum, int defaultValue) {
    return (int) getLong(name, minimum, Integer.MAX_VALUE, defaultValue);
  }

  public double getDouble(String name) {
    return cast(name, fields.get(name), Number.class, "a number").doubleValue();
  }

  public <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    return hasValue(name)
        ? parseEnum(name, getString(name), defaultValue.getDeclaringClass())
        : defaultValue;
  }

  /** Returns an empty object for an absent field. */
  public JsonObject getObject(String name) {
    return hasValue(name) ? toObject(name, fields.get(name)) : new JsonObject();
  }

  /** Returns an empty list for an absent field, as do the other list accessors. */
  public List<?> getList(String name) {
    return hasValue(name) ? cast(name, fields.get(name), List.class, "an array") : List.of();
  }

  public List<String> getStrings(String name) {
    return getList(name).stream()
        .map(element -> cast(name, element, String.class, "an array of strings"))
        .toList();
  }

  public List<JsonObject> getObjects(String name) {
    return getList(name).stream().map(element -> toObject(name, element)).toList();
  }

  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the constant whose lower-case name is {@code text}, the value of {@code name}. */
  public static <E extends Enum<E>> E parseEnum(String name, String text, Class<E> type) {
    List<String> choices = Stream.of(type.getEnumConstants()).map(JsonObject::formatEnum).toList();
    if (!choices.contains(text)) {
      throw createError("'" + name + "' must be one of " + choices + ", not '" + text + "'");
    }
    return type.getEnumConstants()[choices.indexOf(text)];
  }

  public static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createError(
          "'%s' must be from %d to %d, not %d".formatted(name, minimum, maximum, value));
    }
    return value;
  }

  @SuppressWarnings("unchecked") // The keys of a JSON object are strings.
  private static JsonObject toObject(String name, @Nullable Object value) {
    return value instanceof JsonObject object
        ? object
        : new JsonObject(cast(name, value, Map.class, "an object of the form {name: value}"));
  }

  private static <T> T cast(String name, @Nullable Object value, Class<T> type, String expected) {
    if (value == null || !type.isInstance(value)) {
      throw createError("'" + name + "' must be " + expected);
    }
    return type.cast(value);
  }

  private static KeymineException createError(String message) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
