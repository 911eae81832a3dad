package dev.keymine.storage;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The output directory of a Spark streaming query. A failed batch leaves files whose rows the retry
 * writes again, so only the files in the directory's log belong to the table.
 */
record StreamingSink(FileStore store, String directory) {
  static final String LOG = "/_spark_metadata";

  /**
   * Throws {@code INVALID_INPUT} if one of {@code paths} lies in the directory, but is not in its
   * log.
   */
  void checkCommitted(Collection<String> paths) {
    Set<String> committedNames = readNames();
    for (String path : paths) {
      if (path.startsWith(directory + "/") && !committedNames.contains(getName(path))) {
        throw InputErrors.createInvalidInput(
            path,
            "the streaming query's _spark_metadata does not list this file, so its batch is running or has failed; delete the file if it failed, or name the shards in a manifest");
      }
    }
  }

  /**
   * Returns names, which are unique, since the paths are those of the directory before any copy.
   */
  private Set<String> readNames() {
    ObjectMapper mapper = new ObjectMapper();
    Set<String> names = new HashSet<>();
    for (FileStore.Entry entry : store.listDirectory(directory + LOG, "")) {
      if (!entry.name().matches("\\d+(\\.compact)?")) {
        continue;
      }
      try (BufferedReader lines =
          new BufferedReader(
              new InputStreamReader(
                  store.openFile(entry.file()).openStream(), StandardCharsets.UTF_8))) {
        for (String line; (line = lines.readLine()) != null; ) {
          // The first line is the format's version.
          if (line.startsWith("{")) {
            names.add(getName(URI.create(mapper.readTree(line).path("path").asText()).getPath()));
          }
        }
      } catch (IOException | IllegalArgumentException e) {
        throw InputErrors.createInvalidInput(
            entry.file().path(),
            "cannot read the streaming query's log: " + e.getClass().getSimpleName());
      }
    }
    return names;
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
