package dev.keymine.storage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The commit markers of one directory. A Databricks job creates {@code _started_ID}, writes files
 * named {@code ...-tid-ID-...}, and lists those that it added and removed in {@code _committed_ID}.
 * Removed files, and those of failed tasks, stay in the directory until a vacuum.
 */
final class DatabricksCommits {
  static final Pattern MARKER_NAME = Pattern.compile("_(started|committed)_((?:vacuum)?-?\\d+)");
  private static final Pattern DATA_NAME = Pattern.compile(".*?-tid-(-?\\d+)-.*");

  private final Map<String, String> startMarkersById = new HashMap<>();
  private final Set<String> committedIds = new HashSet<>();
  private final Map<String, String> commitMarkersByAddedName = new TreeMap<>();
  private final Set<String> removedNames = new HashSet<>();

  /** Reads the markers among {@code names}. {@code directory} is empty or ends with a slash. */
  DatabricksCommits(FileStore store, String directory, Collection<String> names) {
    for (String name : names) {
      Matcher marker = MARKER_NAME.matcher(name);
      if (!marker.matches()) {
        continue;
      }
      if (marker.group(1).equals("started")) {
        startMarkersById.put(marker.group(2), directory + name);
      } else {
        JsonNode commit = readCommit(store, directory + name);
        committedIds.add(marker.group(2));
        commit
            .path("added")
            .forEach(file -> commitMarkersByAddedName.put(file.asText(), directory + name));
        commit.path("removed").forEach(file -> removedNames.add(file.asText()));
      }
    }
    commitMarkersByAddedName.keySet().removeAll(removedNames);
  }

  private static JsonNode readCommit(FileStore store, String path) {
    try (InputStream input = store.openFile(store.getFile(path)).openStream()) {
      JsonNode commit = new ObjectMapper().readTree(input);
      if (!commit.path("added").isArray() || !commit.path("removed").isArray()) {
        throw new IOException("no 'added' and 'removed' arrays");
      }
      return commit;
    } catch (IOException _) {
      throw InputErrors.createInvalidInput(
          path,
          "this Databricks commit marker is not JSON with the arrays 'added' and 'removed'; wait until its job ends, or restore it");
    }
  }

  boolean hasCommit() {
    return !committedIds.isEmpty();
  }

  /** Returns whether a commit has removed the file {@code name}, or its own job has omitted it. */
  boolean isObsolete(String name) {
    return removedNames.contains(name)
        || (committedIds.contains(parseJobId(name)) && !commitMarkersByAddedName.containsKey(name));
  }

  /** Returns the start marker of the job that wrote {@code name}, if that job has no commit. */
  @Nullable String findUncommittedJob(String name) {
    String jobId = parseJobId(name);
    return committedIds.contains(jobId) ? null : startMarkersById.get(jobId);
  }

  /** Returns the commit marker of each file that was added and not removed, by the file's name. */
  Map<String, String> getCommitMarkersByName() {
    return commitMarkersByAddedName;
  }

  private static String parseJobId(String name) {
    Matcher data = DATA_NAME.matcher(name);
    return data.matches() ? data.group(1) : "";
  }
}
