package dev.keymine.cli.cluster;

import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Makes a node's state accessible to its own account alone. */
final class StatePermissions {
  private static final int UMASK = 0077;
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  /** Other entries, such as {@code lost+found}, do not belong to the node. */
  private static final List<String> ENTRY_NAMES =
      List.of(
          "member",
          "commit",
          "raft",
          "files",
          "damaged",
          "cache",
          "cache-uploads",
          "cache.lock",
          "cache.probe",
          "disk.probe",
          "warm-up",
          NodeCommand.ADDRESS_FILE);

  private StatePermissions() {}

  /** Restricts the files that this process creates, including those of the Raft library. */
  @SuppressWarnings("restricted") // The JDK has no API for the umask.
  static void restrictNewFiles() {
    Linker linker = Linker.nativeLinker();
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("umask"),
                      FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                  .invokeExact(UMASK);
    } catch (Throwable failure) {
      throw KeymineException.from(failure);
    }
  }

  /** Restricts the node's files and directories in {@code stateDirectory}. */
  static void restrictExistingFiles(Path stateDirectory) throws IOException {
    for (String name : ENTRY_NAMES) {
      Path entry = stateDirectory.resolve(name);
      if (Files.exists(entry)) {
        try (Stream<Path> paths = Files.walk(entry.toRealPath())) {
          for (Path path : paths.filter(path -> !Files.isSymbolicLink(path)).toList()) {
            restrictFile(path);
          }
        }
      }
    }
  }

  private static void restrictFile(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(OWNER_PERMISSIONS)) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }
}
