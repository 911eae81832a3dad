package dev.keymine.storage;

import dev.keymine.storage.file.SegmentGlob;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The directory entries that the keys of S3 listings imply, so that {@link DirectoryInspector}
 * needs no request for each partition. Not thread-safe.
 */
final class ObjectEntries implements DirectoryInspector.Entries {
  private final Map<String, FileReference> matchesByPath;
  private final Map<String, Set<String>> namesByDirectory = new HashMap<>();
  private final Set<String> matchedDirectories = new TreeSet<>();
  private final Set<String> emptyPaths = new HashSet<>();
  private final Set<String> directoryPaths = new HashSet<>();

  /** {@code matchesByPath} may be filled later. */
  ObjectEntries(Map<String, FileReference> matchesByPath) {
    this.matchesByPath = matchesByPath;
  }

  /** Records an object of a listing, whose name is its path from where {@code glob} starts. */
  void addObject(FileStore.Entry entry, SegmentGlob glob) {
    String path = entry.file().path();
    if (entry.file().sizeBytes() == 0) {
      emptyPaths.add(path);
    }
    List<String> names = List.of(entry.name().split("/", -1));
    int start = path.length() - entry.name().length();
    for (int i = 0; i < names.size(); i++) {
      String directory = path.substring(0, start);
      if (namesByDirectory.putIfAbsent(directory, new TreeSet<>()) == null) {
        directoryPaths.add(path.substring(0, start - 1));
      }
      if (DirectoryInspector.isInspectedName(names.get(i))) {
        Objects.requireNonNull(namesByDirectory.get(directory)).add(names.get(i));
        if (glob.matchesDirectory(names.subList(0, i))) {
          matchedDirectories.add(directory);
        }
        return;
      }
      start += names.get(i).length() + 1;
    }
  }

  /** Returns whether the object at {@code path} is empty, and has the key of a directory. */
  boolean isDirectoryMarker(String path) {
    return emptyPaths.contains(path) && directoryPaths.contains(path);
  }

  /** Returns the directories that have an inspected name, and in which a glob could match. */
  Set<String> getMatchedDirectories() {
    return matchedDirectories;
  }

  @Override
  public Collection<String> listNames(String directory) {
    return namesByDirectory.getOrDefault(directory, Set.of());
  }

  @Override
  public long getSizeBytes(String path) {
    return Objects.requireNonNull(matchesByPath.get(path)).sizeBytes();
  }

  @Override
  public boolean isListed(String path) {
    return matchesByPath.containsKey(path);
  }
}
