package dev.keymine.storage.delta;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keymine.storage.lake.SeekableStream;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The evidence in {@code _delta_log} that a replay has missed commits or actions. */
record LogDirectory(TablePaths paths) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String LAST_CHECKPOINT = "/_last_checkpoint";
  private static final int VERSION_DIGIT_COUNT = 20;
  private static final Pattern COMPACTION_NAME =
      Pattern.compile("\\d{20}\\.(\\d{20})\\.compacted\\.json");

  /** A version that must exist, according to the file at {@code path}. */
  record RecordedVersion(String path, long version) {}

  /** Returns a file of the newest version: its commit, or else its checkpoint or checksum file. */
  @Nullable String findLastCommit() {
    RecordedVersion recorded = readRecordedVersion();
    List<FileStore.Entry> entries = paths.store().listDirectory(getPath(""), "");
    FileStore.Entry commit = findLastEntry(entries, "\\d{20}\\.json");
    if (commit == null) {
      return null;
    }
    checkRecordedVersion(recorded, parseVersion(commit));
    FileStore.Entry derived =
        findLastEntry(entries, "\\d{20}\\.(crc|checkpoint\\..*(parquet|json))");
    FileStore.Entry last =
        derived != null && parseVersion(derived) > parseVersion(commit) ? derived : commit;
    return paths.store().normalizePath(last.file().path());
  }

  private static FileStore.@Nullable Entry findLastEntry(
      List<FileStore.Entry> entries, String namePattern) {
    return entries.reversed().stream()
        .filter(entry -> entry.name().matches(namePattern))
        .findFirst()
        .orElse(null);
  }

  private static long parseVersion(FileStore.Entry entry) {
    return Long.parseLong(entry.name().substring(0, VERSION_DIGIT_COUNT));
  }

  /**
   * Returns the latest version that {@code _last_checkpoint} or a compaction file's name records,
   * or -1. Call it before the commits are listed, since a writer may advance both.
   */
  RecordedVersion readRecordedVersion() {
    FileReference file = paths.store().findFile(getPath(LAST_CHECKPOINT));
    RecordedVersion latest =
        new RecordedVersion(
            getPath(LAST_CHECKPOINT),
            file == null ? -1 : readOptionalJson(file).path("version").asLong(-1));
    for (FileStore.Entry entry : paths.store().listDirectory(getPath(""), "")) {
      Matcher name = COMPACTION_NAME.matcher(entry.name());
      if (name.matches() && Long.parseLong(name.group(1)) > latest.version()) {
        latest = new RecordedVersion(entry.file().path(), Long.parseLong(name.group(1)));
      }
    }
    return latest;
  }

  /** Refuses {@code version} as the current one if it precedes {@code recorded}. */
  void checkRecordedVersion(RecordedVersion recorded, long version) {
    if (version < recorded.version()) {
      throw InputErrors.createInvalidInput(
          paths.store().normalizePath(recorded.path()),
          "it records version=%d, but the log ends at version %d; restore the missing log files, or pass --table-version %d"
              .formatted(recorded.version(), version, version));
    }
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
  void checkTotals(long version, Map<String, Long> totals) {
    FileReference file = paths.store().findFile(getPath("/" + formatVersion(version) + ".crc"));
    if (file == null) {
      return;
    }
    JsonNode recorded = readOptionalJson(file);
    totals.forEach((name, total) -> {
      if (recorded.path(name).isIntegralNumber() && recorded.path(name).asLong() != total) {
        throw InputErrors.createInvalidInput(
            file.path(),
            "it records %s=%s, but the log gives %d; a commit or checkpoint is truncated"
                .formatted(name, recorded.path(name), total));
      }
    });
  }

  /** Returns a missing node for malformed JSON, since such a file defines no rows. */
  private JsonNode readOptionalJson(FileReference file) {
    try (SeekableStream input = new SeekableStream(paths.store().openFile(file))) {
      return MAPPER.readTree(input);
    } catch (JsonProcessingException e) {
      return MissingNode.getInstance();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file.path(), e);
    }
  }

  private String getPath(String suffix) {
    return paths.directory() + "/_delta_log" + suffix;
  }

  private static String formatVersion(long version) {
    return String.format(Locale.ROOT, "%020d", version);
  }
}
