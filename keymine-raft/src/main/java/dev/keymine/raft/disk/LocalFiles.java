package dev.keymine.raft.disk;

import dev.keymine.common.DirectIo;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileReference;
import dev.keymine.rpc.ByteSlice;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The replicated files on this member's disk. A file under its final name is complete, and durable
 * if {@link #isSynced}.
 *
 * <p>Their directory may be a volume of its own, and outlive the log. So an empty marker file
 * beside the log names each file that a member has written or referenced with that log.
 */
public final class LocalFiles {
  public static final int CHUNK_BYTES = 1 << 20;

  /** One fsync of a whole large file would stall the Raft log on the same file system. */
  static final int SYNC_INTERVAL_BYTES = 16 << 20;

  private static final Logger LOGGER = Logger.getLogger(LocalFiles.class.getName());
  private static final String TEMPORARY_SUFFIX = ".tmp";

  private final Path directory;
  private final Path ownedDirectory;
  private final FileStore fileStore;
  private final long reservedDiskBytes;
  private final PathSyncer syncer;
  private final Set<String> initialIds;

  public LocalFiles(Path directory, Path ownedDirectory, long reservedDiskBytes)
      throws IOException {
    this(directory, ownedDirectory, reservedDiskBytes, DurableFiles::sync);
  }

  LocalFiles(Path directory, Path ownedDirectory, long reservedDiskBytes, PathSyncer syncer)
      throws IOException {
    this.directory = directory;
    this.ownedDirectory = ownedDirectory;
    this.syncer = syncer;
    this.reservedDiskBytes = reservedDiskBytes;
    DurableFiles.createDirectories(directory);
    fileStore = Files.getFileStore(directory);
    for (String name : DurableFiles.listNames(directory)) {
      if (name.endsWith(TEMPORARY_SUFFIX)
          || (name.endsWith(RenameMarker.SUFFIX)
              && Files.notExists(directory.resolve(name.replace(RenameMarker.SUFFIX, ""))))) {
        Files.delete(directory.resolve(name));
      }
    }
    DurableFiles.sync(directory);
    initialIds = listIds();
    DurableFiles.createDirectories(ownedDirectory);
    for (String id : DurableFiles.listNames(ownedDirectory)) {
      if (!initialIds.contains(id)) {
        Files.delete(ownedDirectory.resolve(id));
      }
    }
  }

  /** Returns whether the file is known to belong to this member's log, and not to another one. */
  public boolean isOwned(String id) {
    return Files.exists(ownedDirectory.resolve(id));
  }

  /** Neither syncs nor throws: a missing marker can only keep an unreferenced file on disk. */
  public void markOwned(String id) {
    try {
      Files.write(ownedDirectory.resolve(id), new byte[0]);
    } catch (IOException e) {
      LOGGER.warning("Cannot mark file " + id + " as owned: " + KeymineException.describeCause(e));
    }
  }

  /** Returns the ids of the files that an earlier process or an operator has left. */
  public Set<String> getInitialIds() {
    return initialIds;
  }

  public Path getPath(FileReference file) {
    return directory.resolve(file.id());
  }

  /** Returns whether {@code file} is present with the expected size. */
  public boolean contains(FileReference file) {
    File path = getPath(file).toFile();
    return path.isFile() && path.length() == file.sizeBytes();
  }

  public Set<String> listIds() throws IOException {
    return DurableFiles.listNames(directory).stream()
        .filter(FileReference::isValidId)
        .collect(Collectors.toSet());
  }

  public void delete(String id) throws IOException {
    Files.deleteIfExists(directory.resolve(id));
    Files.deleteIfExists(getMarker(id).path());
    Files.deleteIfExists(ownedDirectory.resolve(id));
  }

  /** Returns false if {@code file} is present, but a power loss could remove it. */
  public boolean isSynced(FileReference file) {
    return !getMarker(file.id()).exists();
  }

  private RenameMarker getMarker(String id) {
    return new RenameMarker(directory.resolve(id + RenameMarker.SUFFIX));
  }

  /**
   * Returns whether {@code file} is present and matches its checksum. Throws {@code UNAVAILABLE}
   * after a read error.
   */
  public boolean isIntact(FileReference file) {
    return verifyBlocks(file) != null;
  }

  /** As {@link #isIntact}, and null instead of false. */
  public @Nullable BlockChecksums verifyBlocks(FileReference file) {
    try (FileChannel channel = FileChannel.open(getPath(file))) {
      return BlockChecksums.computeIfIntact(file, Channels.newInputStream(channel));
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw DurableFiles.classifyFailure(directory, e);
      }
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Cannot read " + getPath(file) + ": " + KeymineException.describeCause(e),
          e);
    }
  }

  public ByteSlice readChunk(FileReference file, long offset) {
    return readChunk(getPath(file), file.sizeBytes(), offset);
  }

  /** Reads the chunk at {@code offset} of the first {@code sizeBytes} of {@code path}. */
  public static ByteSlice readChunk(Path path, long sizeBytes, long offset) {
    ByteSlice chunk = ByteSlice.allocate(Math.clamp(sizeBytes - offset, 0, CHUNK_BYTES));
    try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
      input.seek(offset);
      input.readFully(chunk.data(), chunk.offset(), chunk.length());
      return chunk;
    } catch (IOException e) {
      boolean isLost = e instanceof EOFException || Files.notExists(path);
      throw new KeymineException(
          isLost ? ErrorCode.STATE_LOST : ErrorCode.UNAVAILABLE,
          "Cannot read " + path + " at offset " + offset + ": " + KeymineException.describeCause(e),
          e);
    }
  }

  /**
   * Writes a file durably. Throws {@code UNAVAILABLE} if the disk then returns other content.
   *
   * @param beforePublish sees the size and checksum before the file gets its final name, and throws
   *     to discard it
   */
  public FileReference write(
      String id, ContentWriter writer, Consumer<FileReference> beforePublish) {
    return write(id, writer, (_, _) -> {}, beforePublish);
  }

  /** The same, and passes the temporary file and its size to {@code progress} as it grows. */
  public FileReference write(
      String id,
      ContentWriter writer,
      ObjLongConsumer<Path> progress,
      Consumer<FileReference> beforePublish) {
    Path temporaryFile = directory.resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
    try (FileChannel channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      ChecksumOutput output = new ChecksumOutput(channel, temporaryFile, progress);
      try (OutputStream bufferedOutput = new BufferedOutputStream(output, CHUNK_BYTES)) {
        writer.writeContent(bufferedOutput);
      }
      // Linux reports a failed write to one sync only, so the last sync cannot replace this one.
      Futures.await(output.runningSync);
      FileReference file = new FileReference(id, channel.size(), output.checksum.getValue());
      beforePublish.accept(file);
      markOwned(id);
      syncer.syncPath(temporaryFile);
      verifyStoredContent(temporaryFile, file);
      getMarker(id).renameFile(temporaryFile, getPath(file), syncer);
      return file;
    } catch (IOException | UncheckedIOException e) {
      throw DurableFiles.classifyFailure(directory, e);
    } finally {
      // The next start removes a temporary file that cannot be deleted now.
      var _ = temporaryFile.toFile().delete();
    }
  }

  private static void verifyStoredContent(Path path, FileReference expected) throws IOException {
    CRC32C checksum = new CRC32C();
    DirectIo.readFromDisk(path, checksum::update);
    if (checksum.getValue() != expected.checksum() || Files.size(path) != expected.sizeBytes()) {
      String message = "The content of " + path + " differs from what was written; check its disk";
      LOGGER.warning(message);
      throw new KeymineException(ErrorCode.UNAVAILABLE, message);
    }
  }

  public void requireFreeSpace(long byteCount) {
    long usableBytes;
    try {
      usableBytes = fileStore.getUsableSpace();
    } catch (IOException e) {
      throw DurableFiles.classifyFailure(directory, e);
    }
    if (usableBytes - byteCount < reservedDiskBytes) {
      throw new KeymineException(
          ErrorCode.DISK_FULL,
          "The disk of %s is full: %d bytes are needed, %d are free, and %d are reserved for the Raft log"
              .formatted(directory, byteCount, usableBytes, reservedDiskBytes));
    }
  }

  /** Writes to a channel, which it leaves open. It syncs one interval while it writes the next. */
  private final class ChecksumOutput extends OutputStream {
    private final FileChannel channel;
    private final Path path;
    private final ObjLongConsumer<Path> progress;
    private final CRC32C checksum = new CRC32C();
    private long unsyncedBytes;
    private CompletableFuture<?> runningSync = CompletableFuture.completedFuture(true);

    ChecksumOutput(FileChannel channel, Path path, ObjLongConsumer<Path> progress) {
      this.channel = channel;
      this.progress = progress;
      this.path = path;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      requireFreeSpace(length);
      checksum.update(data, offset, length);
      Channels.newOutputStream(channel).write(data, offset, length);
      progress.accept(path, channel.position());
      unsyncedBytes += length;
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        Futures.await(runningSync);
        // On a hung disk, a virtual thread would block a second carrier thread.
        runningSync =
            CompletableFuture.runAsync(this::syncFile, Thread.ofPlatform().daemon()::start);
        unsyncedBytes = 0;
      }
    }

    private void syncFile() {
      try {
        syncer.syncPath(path);
      } catch (IOException e) {
        throw DurableFiles.classifyFailure(directory, e);
      }
    }
  }
}
