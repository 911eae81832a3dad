package dev.keymine.storage.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What only Spark's own schema in the footer says of a file's fields, by their paths. Spark 4.0
 * stores a variant as a plain group, and text with a collation as plain text.
 *
 * @param collations omits the collation that compares bytes
 */
record SparkSchema(Set<List<String>> variantPaths, Map<List<String>, String> collations) {
  private static final String METADATA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String COLLATIONS_KEY = "__COLLATIONS";

  /** A provider and a name, and in a Delta table's files possibly a version. */
  private static final String BINARY_COLLATION = "(?i)spark\\.UTF8_BINARY(\\..*)?";

  static SparkSchema parseMetadata(Map<String, String> keyValues) throws IOException {
    SparkSchema schema = new SparkSchema(new HashSet<>(), new HashMap<>());
    String json = keyValues.get(METADATA_KEY);
    if (json != null && (json.contains("\"variant\"") || json.contains(COLLATIONS_KEY))) {
      Parser.parseJson(json, schema);
    }
    return schema;
  }

  /** A separate class, so that other files do not load the library. */
  private static final class Parser {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static void parseJson(String json, SparkSchema schema) throws IOException {
      try {
        collectFields(MAPPER.readTree(json), List.of(), schema);
      } catch (JsonProcessingException e) {
        throw new IOException(METADATA_KEY + " is not JSON: " + e.getOriginalMessage(), e);
      }
    }

    private static void collectFields(JsonNode type, List<String> parentPath, SparkSchema schema) {
      // A user-defined type is stored as its sqlType.
      for (JsonNode field : (type.has("sqlType") ? type.get("sqlType") : type).path("fields")) {
        List<String> path = new ArrayList<>(parentPath);
        path.add(field.path("name").asText());
        if (field.path("type").asText().equals("variant")) {
          schema.variantPaths.add(path);
        }
        // The keys are names from before any column mapping. Text has only one.
        for (JsonNode collation : field.path("metadata").path(COLLATIONS_KEY)) {
          if (!collation.asText().matches(BINARY_COLLATION)) {
            schema.collations.put(path, collation.asText());
          }
        }
        collectFields(field.path("type"), path, schema);
      }
    }
  }
}
