package dev.keymine.storage.delta;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.storage.lake.SeekableStream;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The evidence in {@code _delta_log} that a replay has missed commits or actions. */
record LogDirectory(TablePaths paths) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Nullable String findLastCommit() {
    List<FileStore.Entry> commits =
        paths.store().listDirectory(getPath(""), "").stream()
            .filter(entry -> entry.name().matches("\\d{20}\\.json"))
            .toList();
    return commits.isEmpty() ? null : paths.store().normalizePath(commits.getLast().file().path());
  }

  /** Refuses {@code version} as the current one if a later commit is staged. */
  void checkBackfilled(long version) throws IOException {
    String nextName = formatVersion(version + 1);
    // Only a table's commit coordinator knows which of the staged commit files it has accepted.
    for (String name : List.of("_commits", "_staged_commits")) {
      for (FileStore.Entry entry : paths.store().listDirectory(getPath("/" + name), nextName)) {
        if (entry.name().matches("\\d{20}\\..*json")) {
          throw new IOException(
              "the table feature 'coordinatedCommits-preview' has not backfilled %s/%s; wait for the backfill, or pass --table-version %d"
                  .formatted(name, entry.name(), version));
        }
      }
    }
  }

  /** Compares {@code totals}, by field name, with the checksum file of {@code version}, if any. */
  void checkTotals(long version, Map<String, Long> totals) throws IOException {
    FileReference file = paths.store().findFile(getPath("/" + formatVersion(version) + ".crc"));
    if (file == null) {
      return;
    }
    JsonNode recorded;
    try (SeekableStream input = new SeekableStream(paths.store().openFile(file))) {
      recorded = MAPPER.readTree(input);
    } catch (JsonProcessingException e) {
      // The file is optional, and defines no rows.
      return;
    }
    totals.forEach((name, total) -> {
      if (recorded.path(name).isIntegralNumber() && recorded.path(name).asLong() != total) {
        throw InputErrors.createInvalidInput(
            file.path(),
            "it records %s=%s, but the log gives %d; a commit or checkpoint is truncated"
                .formatted(name, recorded.path(name), total));
      }
    });
  }

  private String getPath(String suffix) {
    return paths.directory() + "/_delta_log" + suffix;
  }

  private static String formatVersion(long version) {
    return String.format(Locale.ROOT, "%020d", version);
  }
}
