package dev.keymine.client.json;

import dev.keymine.api.result.Explanation;

/** The JSON form of an {@link Explanation}. */
public final class ExplanationJson {
  private ExplanationJson() {}

  public static JsonObject encodeExplanation(Explanation explanation) {
    return new JsonObject()
        .set("holds", explanation.holds())
        .set("witness", explanation.witness().stream().map(ExplanationJson::encodeRow).toList())
        .set("row_count", explanation.rowCount())
        .set("violating_group_count", explanation.violatingGroupCount())
        .set("removal_row_count", explanation.removalRowCount());
  }

  static JsonObject encodeRow(Explanation.Row row) {
    JsonObject encoded =
        new JsonObject()
            .set("shard", row.shard())
            .set("row", row.row())
            .set("values", row.values());
    return row.structFields().isEmpty()
        ? encoded
        : encoded.set("struct_fields", row.structFields());
  }
}
