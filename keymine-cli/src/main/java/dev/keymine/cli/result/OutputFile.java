package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.common.DirectIo;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes the files that options name. */
public final class OutputFile {
  /** Writes the content of a file, and does not close {@code output}. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** Throws if {@code newFile} must not replace the previous file. */
  public interface Verifier {
    void verifyFile(Path newFile) throws IOException;
  }

  private OutputFile() {}

  /** Refuses a {@code file} that cannot be written, so that no search is run in vain. */
  public static void checkWritable(String option, Path file) {
    OptionChecks.require(
        isWritable(file),
        "Cannot write " + option + " " + file + ": it must be a file in a writable directory");
  }

  /**
   * Replaces a regular {@code file}, or the target of a link to one, atomically. Appends to a pipe,
   * a device or an open file descriptor.
   */
  public static void writeFile(Path file, ContentWriter writer) throws IOException {
    Path target = findReplacedFile(file);
    if (target == null) {
      appendContent(file, writer);
    } else {
      replaceFile(
          target,
          Files.exists(target)
              ? Files.getPosixFilePermissions(target)
              : PosixFilePermissions.fromString("rw-rw-rw-"),
          writer,
          _ -> {});
    }
  }

  /**
   * Like {@link #writeFile}, with mode 0600 and a durable replacement that is read back from the
   * disk. {@code verifier} is not called for a pipe, a device or an open file descriptor.
   */
  public static void writePrivateFile(Path file, ContentWriter writer, Verifier verifier)
      throws IOException {
    Path target = findReplacedFile(file);
    if (target == null) {
      appendContent(file, writer);
    } else {
      CRC32C written = new CRC32C();
      replaceFile(
          target,
          PosixFilePermissions.fromString("rw-------"),
          output -> writer.writeContent(new CheckedOutputStream(output, written)),
          newFile -> {
            CRC32C stored = new CRC32C();
            DirectIo.readFromDisk(newFile, stored::update);
            if (stored.getValue() != written.getValue()) {
              throw new IOException("The disk of " + file + " has damaged the new content");
            }
            verifier.verifyFile(newFile);
          });
      try (FileChannel directory =
          FileChannel.open(getDirectory(target), StandardOpenOption.READ)) {
        directory.force(true);
      }
    }
  }

  /** Returns whether a failed write leaves {@code file} as it was, unlike a pipe or a device. */
  public static boolean isReplacedAtomically(Path file) throws IOException {
    return findReplacedFile(file) != null;
  }

  private static boolean isWritable(Path file) {
    try {
      Path target = findReplacedFile(file);
      return target == null
          ? !Files.isDirectory(file) && Files.isWritable(file)
          : (!Files.exists(target) || Files.isWritable(target))
              && Files.isDirectory(getDirectory(target))
              && Files.isWritable(getDirectory(target));
    } catch (IOException _) {
      return false;
    }
  }

  /** Follows links, also to a missing file. Returns null unless a rename can replace the file. */
  private static @Nullable Path findReplacedFile(Path file) throws IOException {
    try {
      // Also fails for a cycle of links, and for a link that the kernel refuses to follow.
      if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
        return null;
      }
    } catch (NoSuchFileException _) {
      // The file will be created.
    }
    Path target = file;
    while (Files.isSymbolicLink(target)) {
      // As /dev/stdout does. The process that has the file open would keep the replaced one.
      if (getDirectory(target).toRealPath().startsWith("/proc")) {
        return null;
      }
      target = target.resolveSibling(Files.readSymbolicLink(target));
    }
    return target;
  }

  private static void appendContent(Path file, ContentWriter writer) throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
      writer.writeContent(output);
    }
  }

  /** The umask restricts {@code permissions}. */
  private static void replaceFile(
      Path file, Set<PosixFilePermission> permissions, ContentWriter writer, Verifier verifier)
      throws IOException {
    Path temporaryFile =
        file.resolveSibling(
            ".keymine-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
    temporaryFile.toFile().deleteOnExit();
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(permissions))) {
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      writer.writeContent(output);
      output.flush();
      channel.force(false);
      verifier.verifyFile(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }
}
