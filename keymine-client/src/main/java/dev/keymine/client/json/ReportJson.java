package dev.keymine.client.json;

import dev.keymine.common.KeymineException;
import dev.keymine.report.diff.ResultDiff;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON form of the records of the report module: their components, in snake case. */
public final class ReportJson {
  private ReportJson() {}

  public static JsonObject encodeRecord(Record value) {
    JsonObject object = new JsonObject();
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      String name = component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
      try {
        object.set(name, encodeValue(component.getAccessor().invoke(value)));
      } catch (ReflectiveOperationException failure) {
        throw KeymineException.from(failure);
      }
    }
    return object;
  }

  public static JsonObject encodeDiff(ResultDiff diff) {
    return encodeRecord(diff)
        .set("has_changes", diff.hasChanges())
        .set("has_lost_items", diff.hasLostItems())
        .set("text", diff.formatText());
  }

  private static @Nullable Object encodeValue(@Nullable Object value) {
    return switch (value) {
      case Record nested -> encodeRecord(nested);
      case List<?> list -> list.stream().map(ReportJson::encodeValue).toList();
      case null, default -> value;
    };
  }
}
