package dev.keymine.storage;

import java.nio.file.Path;
import java.util.List;

/** The files that a worker may read. */
public interface DataRoot {
  /** Returns the file at {@code path}, or throws {@code PERMISSION_DENIED} if it is outside. */
  Path resolveFile(String path);

  /** Returns the sorted paths of the data files that a glob, file or directory name matches. */
  List<String> listFiles(String pattern);
}
