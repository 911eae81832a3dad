package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A release keeps the operations, parameters and fields of the API, as docs/upgrades.md states. */
class ApiStabilityTest {
  private static final YAMLMapper MAPPER = new YAMLMapper();

  @Test
  void keepsTheNamesOfAnEarlierRelease() throws IOException {
    JsonNode earlier =
        MAPPER.readTree(new ReleaseFixture("format-4-sources").readText("openapi.yaml"));
    try (InputStream current = getClass().getResourceAsStream("http/openapi.yaml")) {
      assertThat(listNames(earlier))
          .anyMatch(name -> name.endsWith("/keys/items/properties/columns"))
          .filteredOn(Predicate.not(listNames(MAPPER.readTree(current))::contains))
          .isEmpty();
    }
  }

  private static Set<String> listNames(JsonNode description) {
    Set<String> names = new HashSet<>();
    addNames(description, description.get("paths"), "", names);
    return names;
  }

  /** Adds the path of each operation, parameter and field in {@code node}, through references. */
  private static void addNames(
      JsonNode description, JsonNode node, String path, Set<String> names) {
    if (node.has("$ref")) {
      addNames(description, description.at(node.get("$ref").asText().substring(1)), path, names);
    } else if (node.isArray()) {
      node.forEach(element -> addNames(description, element, path, names));
    } else if (node.has("in")) {
      names.add(path + "/" + node.get("name").asText());
    } else {
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        String fieldPath = path + "/" + field.getKey();
        if (path.endsWith("/properties") || field.getValue().has("operationId")) {
          names.add(fieldPath);
        }
        addNames(description, field.getValue(), fieldPath, names);
      }
    }
  }
}
