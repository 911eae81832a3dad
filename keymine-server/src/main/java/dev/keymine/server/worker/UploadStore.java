package dev.keymine.server.worker;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.DirectIo;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.PathSyncer;
import dev.keymine.raft.disk.RenameMarker;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.protocol.FreeDiskSpace;
import dev.keymine.server.protocol.ListUploads;
import dev.keymine.server.protocol.ReadUploadChunk;
import dev.keymine.server.protocol.RestoreUploadFile;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.DiskUse;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The uploaded files and spools of a worker, as {@code directory/ID/NAME}, in front of its data
 * root.
 */
public final class UploadStore implements DataRoot {
  /**
   * With {@link Upload#expireTimeMillis}, the name of an empty file. No uploaded file's name starts
   * with a dot.
   */
  private static final String EXPIRY_PREFIX = ".expires-";

  private static final Pattern EXPIRY_NAME =
      Pattern.compile(Pattern.quote(EXPIRY_PREFIX) + "([0-9]{1,18})");

  /** The name of an upload's file until it is complete, verified and synced. */
  private static final String PARTIAL_NAME = ".partial";

  private final Path directory;
  private final DataRoot uploadedFiles;
  private final DataRoot dataRoot;
  private final Runnable ownershipCheck;
  private final PathSyncer syncer;
  private volatile SharedDisk disk;

  /** The uploads with a write in progress, which may outlast its timeout on the leader. */
  private final Set<String> writingIds = ConcurrentHashMap.newKeySet();

  /** {@code ownershipCheck} throws if {@code directory} now belongs to another worker. */
  public UploadStore(Path directory, DataRoot dataRoot, Runnable ownershipCheck) {
    this(directory, dataRoot, ownershipCheck, DurableFiles::sync);
  }

  UploadStore(Path directory, DataRoot dataRoot, Runnable ownershipCheck, PathSyncer syncer) {
    this.ownershipCheck = ownershipCheck;
    this.directory = directory;
    this.uploadedFiles = DirectoryDataRoot.createConfined(directory);
    this.dataRoot = dataRoot;
    this.syncer = syncer;
    disk = new SharedDisk(directory);
  }

  /** From now on, every write evicts from {@code workerDisk} if that is full. */
  public void registerHandlers(RequestRouter router, SharedDisk workerDisk) {
    disk = workerDisk;
    router.register(WriteUploadChunk.class, this::writeChunk);
    router.register(
        FreeDiskSpace.class,
        request ->
            new FreeDiskSpace.Reply(
                disk.freeSpace(request.sizeBytes()).orElse(0) >= request.sizeBytes()));
    router.register(ReadUploadChunk.class, this::readChunk);
    router.register(RestoreUploadFile.class, this::restoreFile);
    router.register(ListUploads.class, _ -> new ListUploads.Reply(listUploads()));
    router.register(
        DeleteUpload.class,
        request -> {
          deleteUpload(request.uploadId());
          return Acknowledgement.INSTANCE;
        });
  }

  @Override
  public Path resolveFile(String path) {
    if (!path.startsWith(Upload.PATH_PREFIX)) {
      return dataRoot.resolveFile(path);
    }
    Path file = uploadedFiles.resolveFile(path.substring(Upload.PATH_PREFIX.length()));
    if (getMarker(file).exists()) {
      throw new KeymineException(ErrorCode.SHARD_UNAVAILABLE, path + " is not synced to the disk");
    }
    return file;
  }

  @Override
  public List<Location> listLocations(String path) {
    return path.startsWith(Upload.PATH_PREFIX)
        ? uploadedFiles.listLocations(path.substring(Upload.PATH_PREFIX.length()))
        : dataRoot.listLocations(path);
  }

  @Override
  public boolean isConfined() {
    return dataRoot.isConfined();
  }

  /** No grant covers an uploaded file. */
  @Override
  public DataRoot withGrants(@Nullable List<String> grants) {
    return grants == null ? this : dataRoot.withGrants(grants);
  }

  @Override
  public Path resolvePath(String path) {
    return dataRoot.resolvePath(path);
  }

  @Override
  public String normalizePath(String path) {
    return dataRoot.normalizePath(path);
  }

  @Override
  public DataRoot.Expansion expandPattern(String pattern) {
    return dataRoot.expandPattern(pattern);
  }

  synchronized List<StoredUpload> listUploads() {
    List<StoredUpload> uploads = new ArrayList<>();
    for (String uploadId : listUploadIds()) {
      try {
        uploads.add(describeUpload(uploadId));
      } catch (NotDirectoryException _) {
        // A stray file is no upload.
      } catch (IOException | UncheckedIOException _) {
        // The leader's verification of this copy reports the cause.
        uploads.add(new StoredUpload(uploadId, StoredUpload.UNKNOWN_SIZE, 0, Upload.NO_EXPIRY));
      }
    }
    return uploads;
  }

  private StoredUpload describeUpload(String uploadId) throws IOException {
    Path uploadDirectory = directory.resolve(uploadId);
    int fileCount = 0;
    long sizeBytes = 0;
    long modifyTimeMillis = 0;
    long expireTimeMillis = -1;
    for (String name : DurableFiles.listNames(uploadDirectory)) {
      Matcher expiry = EXPIRY_NAME.matcher(name);
      if (expiry.matches()) {
        expireTimeMillis = Math.max(expireTimeMillis, Long.parseLong(expiry.group(1)));
      } else if (!name.startsWith(".")) {
        BasicFileAttributes attributes =
            Files.readAttributes(uploadDirectory.resolve(name), BasicFileAttributes.class);
        fileCount++;
        sizeBytes = fileCount == 1 ? attributes.size() : StoredUpload.UNKNOWN_SIZE;
        modifyTimeMillis = Math.max(modifyTimeMillis, attributes.lastModifiedTime().toMillis());
      }
    }
    if (Upload.isSpoolId(uploadId)) {
      // Release 0.5.0 stored an expiry beside each spool.
      expireTimeMillis = Upload.NO_EXPIRY;
    } else if (expireTimeMillis < 0) {
      // Release 0.1.0 stored no expiry on workers.
      expireTimeMillis =
          Files.getLastModifiedTime(uploadDirectory).toMillis()
              + UploadRequest.MAX_LIFETIME.toMillis();
    }
    return new StoredUpload(uploadId, sizeBytes, modifyTimeMillis, expireTimeMillis);
  }

  private ReadUploadChunk.Reply readChunk(ReadUploadChunk request) {
    try (RandomAccessFile file =
        new RandomAccessFile(resolveFile(request.upload().getPath()).toFile(), "r")) {
      byte[] data = new byte[request.length()];
      file.seek(request.offset());
      file.readFully(data);
      return new ReadUploadChunk.Reply(data);
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    }
  }

  private Set<String> listUploadIds() {
    Set<String> ids;
    try {
      ids = DurableFiles.listNames(directory);
    } catch (NoSuchFileException | NotDirectoryException _) {
      ids = Set.of();
    } catch (IOException | UncheckedIOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    }
    // After the listing, so that no file of a later owner is reported or deleted.
    ownershipCheck.run();
    return ids;
  }

  /**
   * Also deletes the spools with the group id {@code uploadId}. Does nothing for an unknown one.
   */
  public synchronized void deleteUpload(String uploadId) {
    for (String id : listUploadIds()) {
      try {
        if (id.equals(uploadId) || Upload.getGroupId(id).equals(uploadId)) {
          PathUtils.delete(directory.resolve(id));
        }
      } catch (IOException failure) {
        throw DurableFiles.classifyFailure(directory, failure);
      }
    }
  }

  Acknowledgement writeChunk(WriteUploadChunk chunk) {
    Upload upload = chunk.upload();
    Path partialFile = directory.resolve(upload.id()).resolve(PARTIAL_NAME);
    beginWrite(upload);
    try {
      if (chunk.offset() == 0) {
        createUploadDirectory(upload);
        // A new file, since a second fsync can succeed for pages that the first failed to write.
        Files.deleteIfExists(partialFile);
        disk.writeWithEviction(DiskUse.DATA, 0, () -> Files.createFile(partialFile));
      }
      if (partialFile.toFile().length() != chunk.offset()) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "Upload %s does not end at offset=%d".formatted(upload.id(), chunk.offset()));
      }
      try (OutputStream output = disk.openStream(DiskUse.DATA, partialFile, /* appends= */ true)) {
        output.write(chunk.data());
      }
      if (chunk.offset() + chunk.data().length == upload.sizeBytes()) {
        try {
          syncAndVerify(partialFile, upload, chunk.shardChecksum());
          publishCopy(partialFile, upload);
        } finally {
          var _ = partialFile.toFile().delete();
        }
      }
      return Acknowledgement.INSTANCE;
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    } finally {
      writingIds.remove(upload.id());
    }
  }

  /**
   * Returns the shard path of the spool, once what {@code writer} writes is synced and verified.
   */
  public String storeSpool(String spoolId, IOConsumer<OutputStream> writer) throws IOException {
    Upload spool = Upload.ofSpool(spoolId, StoredUpload.UNKNOWN_SIZE);
    Path partialFile = directory.resolve(spoolId).resolve(PARTIAL_NAME);
    beginWrite(spool);
    try {
      createUploadDirectory(spool);
      CRC32C written = new CRC32C();
      try (OutputStream output = disk.openStream(DiskUse.DATA, partialFile, /* appends= */ false)) {
        writer.accept(new CheckedOutputStream(output, written));
      }
      syncer.syncPath(partialFile);
      CRC32C stored = new CRC32C();
      DirectIo.readFromDisk(partialFile, stored::update);
      if (stored.getValue() != written.getValue()) {
        throw createChecksumFailure(ErrorCode.UNAVAILABLE, spool);
      }
      publishCopy(partialFile, spool);
      return spool.getPath();
    } finally {
      var _ = partialFile.toFile().delete();
      writingIds.remove(spoolId);
    }
  }

  Acknowledgement restoreFile(RestoreUploadFile request) {
    Upload target = request.target();
    beginWrite(target);
    try {
      createUploadDirectory(target);
      syncAndVerify(getFile(request.source()), target, request.shardChecksum());
      publishCopy(getFile(request.source()), target);
      return Acknowledgement.INSTANCE;
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    } finally {
      writingIds.remove(target.id());
    }
  }

  private void beginWrite(Upload upload) {
    ownershipCheck.run();
    if (!writingIds.add(upload.id())) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "An earlier write of upload %s has not ended".formatted(upload.id()));
    }
  }

  private void createUploadDirectory(Upload upload) throws IOException {
    Path uploadDirectory = directory.resolve(upload.id());
    disk.writeWithEviction(DiskUse.DATA, 0, () -> DurableFiles.createDirectories(uploadDirectory));
    if (upload.expireTimeMillis() != Upload.NO_EXPIRY) {
      Path expiryFile = uploadDirectory.resolve(EXPIRY_PREFIX + upload.expireTimeMillis());
      disk.openStream(DiskUse.DATA, expiryFile, /* appends= */ false).close();
      syncer.syncPath(expiryFile);
    }
  }

  private void syncAndVerify(Path file, Upload upload, @Nullable String shardChecksum)
      throws IOException {
    syncer.syncPath(file);
    if (shardChecksum != null) {
      Checksum stored = new Checksum();
      DirectIo.readFromDisk(file, stored::addBytes);
      if (!shardChecksum.startsWith(stored.formatValue())) {
        throw createChecksumFailure(ErrorCode.STATE_LOST, upload);
      }
    }
  }

  private static KeymineException createChecksumFailure(ErrorCode code, Upload upload) {
    return new KeymineException(
        code, "The new copy of upload %s has a wrong checksum".formatted(upload.id()));
  }

  /** Replaces the copy of {@code upload} with {@code file}, which is synced and verified. */
  private void publishCopy(Path file, Upload upload) throws IOException {
    // An earlier attempt may have created the directories, and failed to sync them.
    syncer.syncPath(directory);
    syncer.syncPath(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    getMarker(getFile(upload)).renameFile(file, getFile(upload), syncer);
  }

  /** A file is unreadable while its marker exists, so that it does not count as a copy. */
  private static RenameMarker getMarker(Path file) {
    return new RenameMarker(file.resolveSibling(RenameMarker.SUFFIX));
  }

  private Path getFile(Upload upload) {
    return directory.resolve(upload.getPath().substring(Upload.PATH_PREFIX.length()));
  }
}
