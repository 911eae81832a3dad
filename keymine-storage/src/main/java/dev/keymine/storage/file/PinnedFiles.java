package dev.keymine.storage.file;

import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IOFunction;

/**
 * Opens the file at a real path, and no other one if a part of that path becomes a symbolic link.
 * The JDK cannot tell which file a channel has open, so a descriptor pins the file first.
 */
final class PinnedFiles {
  /**
   * Linux's {@code O_PATH | O_CLOEXEC}, which neither reads the file nor waits for a pipe's writer.
   */
  private static final int OPEN_FLAGS = 0x200000 | 0x80000;

  private static final Charset PATH_CHARSET =
      Charset.forName(System.getProperty("native.encoding"));
  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  private PinnedFiles() {}

  /** Calls {@code opener} with a path of the file that is valid only during the call. */
  static <T> T openFile(Path realPath, IOFunction<Path, T> opener) throws IOException {
    int descriptor = openDescriptor(realPath);
    if (descriptor < 0) {
      // Throws the cause, unless the process has no free descriptor.
      var _ = Files.size(realPath);
      throw new IOException("it cannot be opened; check the limit on open files");
    }
    try {
      Path pinnedPath = Path.of("/proc/self/fd/" + descriptor);
      if (!Files.readSymbolicLink(pinnedPath).equals(realPath)) {
        throw new IOException("it was replaced after its path was checked");
      }
      return opener.apply(pinnedPath);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  private static int openDescriptor(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          OPEN.invokeExact(
              arena.allocateFrom(ValueLayout.JAVA_BYTE, (path + "\0").getBytes(PATH_CHARSET)),
              OPEN_FLAGS);
    } catch (Throwable failure) {
      throw KeymineException.from(failure);
    }
  }

  private static void closeDescriptor(int descriptor) {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable failure) {
      throw KeymineException.from(failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
