package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Writes the files that options name. */
public final class OutputFile {
  /** Writes the content of a file, and does not close {@code output}. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private OutputFile() {}

  /** Refuses a {@code file} that cannot be written, so that no search is run in vain. */
  public static void checkWritable(String option, Path file) {
    Path directory = file.toAbsolutePath().getParent();
    OptionChecks.require(
        Files.exists(file)
            ? !Files.isDirectory(file) && Files.isWritable(file)
            : directory != null && Files.isDirectory(directory) && Files.isWritable(directory),
        "Cannot write " + option + " " + file + ": it must be a file in a writable directory");
  }

  /** Replaces a regular {@code file} atomically, and writes through a link, a pipe or a device. */
  public static void writeFile(Path file, ContentWriter writer, FileAttribute<?>... attributes)
      throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
        writer.writeContent(output);
      }
      return;
    }
    Path temporaryFile =
        file.resolveSibling(
            ".keymine-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
    temporaryFile.toFile().deleteOnExit();
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            attributes)) {
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      writer.writeContent(output);
      output.flush();
      channel.force(false);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Like {@link #writeFile}, with mode 0600 for a new file. */
  public static void writePrivateFile(Path file, ContentWriter writer) throws IOException {
    writeFile(
        file,
        writer,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
