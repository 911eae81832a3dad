package dev.keymine.server.http;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** The query string of a request. Accessors throw {@code INVALID_ARGUMENT}. */
record QueryParameters(Fields fields) {
  /** Parses the query of {@code request}, and refuses any parameter but {@code allowedNames}. */
  static QueryParameters parse(Request request, List<String> allowedNames) {
    Fields fields;
    try {
      fields = Request.extractQueryParameters(request);
    } catch (RuntimeException failure) {
      throw createError("The query string is not percent-encoded UTF-8");
    }
    for (String name : fields.getNames()) {
      if (!allowedNames.contains(name)) {
        throw createError("Unknown parameter '" + name + "'; the parameters are " + allowedNames);
      }
    }
    return new QueryParameters(fields);
  }

  List<String> getStrings(String name) {
    return fields.getValuesOrEmpty(name);
  }

  @Nullable String findString(String name) {
    List<String> values = getStrings(name);
    if (values.size() > 1) {
      throw createError("Parameter '" + name + "' is given more than once");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  String getString(String name) {
    String text = findString(name);
    if (text == null) {
      throw createError("Parameter '" + name + "' is required");
    }
    return text;
  }

  /** Returns false for an absent parameter. */
  boolean getBoolean(String name) {
    return switch (Objects.requireNonNullElse(findString(name), "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError("'" + name + "' must be true or false");
    };
  }

  /** Returns an RFC 3339 time as milliseconds since the epoch. */
  long getTimeMillis(String name, long defaultValue) {
    String text = findString(name);
    try {
      return text == null ? defaultValue : Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException failure) {
      throw createError(
          "'" + name + "' must be a time such as 2027-01-31T00:00:00Z, not '" + text + "'");
    }
  }

  <E extends Enum<E>> @Nullable E findEnum(String name, Class<E> type) {
    String text = findString(name);
    return text == null ? null : JsonObject.parseEnum(name, text, type);
  }

  long getLong(String name, long minimum, long maximum, long defaultValue) {
    String text = findString(name);
    try {
      return text == null
          ? defaultValue
          : JsonObject.checkRange(name, Long.parseLong(text), minimum, maximum);
    } catch (NumberFormatException failure) {
      throw createError("'" + name + "' must be an integer, not '" + text + "'");
    }
  }

  private static KeymineException createError(String message) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
