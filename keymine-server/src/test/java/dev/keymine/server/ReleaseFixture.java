package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The files that a release wrote. The README of each directory lists its content. */
record ReleaseFixture(Path directory) {
  ReleaseFixture(String name) {
    this(Path.of("src/test/fixtures", name));
  }

  /** Starts a coordinator, and no worker, on a copy of the state in {@code workDirectory}. */
  TestApi startCoordinator(Path workDirectory) throws IOException {
    Path state = Files.createDirectory(workDirectory.resolve("state"));
    copyTree(directory.resolve("state/coordinator-0"), state.resolve("coordinator-0"));
    for (String workerId : List.of("worker-0", "worker-1")) {
      Path workerState = directory.resolve("state").resolve(workerId);
      if (Files.exists(workerState)) {
        try (Stream<Path> entries = Files.list(workerState)) {
          // The cache directory of a TestCluster's worker is named by its id, as are its siblings.
          for (Path entry : entries.toList()) {
            String name = entry.getFileName().toString();
            if (name.startsWith("cache")) {
              copyTree(entry, state.resolve(name.replaceFirst("cache", workerId)));
            }
          }
        }
      }
    }
    copyTree(directory.resolve("data"), workDirectory.resolve("data"));
    return new TestApi(new TestCluster(workDirectory, 1, 0));
  }

  JsonNode readResponse(String name) throws IOException {
    return TestApi.MAPPER.readTree(readText(name));
  }

  String readText(String name) throws IOException {
    return Files.readString(directory.resolve("responses").resolve(name));
  }

  /**
   * Asserts that the job at {@code path} has the result that the release returned for {@code
   * storedJob}.
   */
  void assertStoredResult(TestApi api, String path, JsonNode storedJob) throws Exception {
    String name = "results/" + storedJob.get("id").asText();
    String token = api.getCluster().getAdminToken();
    switch (storedJob.get("kind").asText()) {
      case "profile" ->
          assertThat(api.getText(path + "/result?format=canonical&interim=true", token))
              .as(name)
              .isEqualTo(readText(name + ".txt"));
      case "violations" ->
          assertThat(api.getText(path + "/violations", token))
              .as(name)
              .isEqualTo(readText(name + ".csv"));
      default -> assertContains(api.getJson(path + "/report"), readResponse(name + ".json"), name);
    }
  }

  /** Objects in {@code actual} may have additional fields. */
  static void assertContains(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        assertContains(actual.path(field.getKey()), field.getValue(), path + "." + field.getKey());
      }
    } else if (expected.isArray()) {
      assertThat(actual).as(path).hasSameSizeAs(expected);
      for (int i = 0; i < expected.size(); i++) {
        assertContains(actual.get(i), expected.get(i), path + "[" + i + "]");
      }
    } else if (expected.isNumber() && actual.isNumber()) {
      assertThat(actual.decimalValue()).as(path).isEqualByComparingTo(expected.decimalValue());
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
