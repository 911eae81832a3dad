package dev.keymine.server.worker;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.protocol.ListUploads;
import dev.keymine.server.protocol.ReadUploadChunk;
import dev.keymine.server.protocol.RestoreUploadFile;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The uploaded files of a worker, as {@code directory/ID/NAME}, in front of its data root. */
public final class UploadStore implements DataRoot {
  /**
   * With {@link Upload#expireTimeMillis}, the name of an empty file. No uploaded file's name starts
   * with a dot.
   */
  private static final String EXPIRY_PREFIX = ".expires-";

  private final Path directory;
  private final DataRoot uploadedFiles;
  private final DataRoot dataRoot;

  public UploadStore(Path directory, DataRoot dataRoot) {
    this.directory = directory;
    this.uploadedFiles = DirectoryDataRoot.createConfined(directory);
    this.dataRoot = dataRoot;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(WriteUploadChunk.class, this::writeChunk);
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
    return path.startsWith(Upload.PATH_PREFIX)
        ? uploadedFiles.resolveFile(path.substring(Upload.PATH_PREFIX.length()))
        : dataRoot.resolveFile(path);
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
    return listUploadIds().stream().map(this::describeUpload).toList();
  }

  private StoredUpload describeUpload(String uploadId) {
    File uploadDirectory = directory.resolve(uploadId).toFile();
    long sizeBytes = 0;
    long modifyTimeMillis = 0;
    // Release 0.1.0 stored no expiry on workers.
    long expireTimeMillis = uploadDirectory.lastModified() + UploadRequest.MAX_LIFETIME.toMillis();
    for (File file : Objects.requireNonNullElse(uploadDirectory.listFiles(), new File[0])) {
      if (file.getName().startsWith(EXPIRY_PREFIX)) {
        expireTimeMillis = Long.parseLong(file.getName().substring(EXPIRY_PREFIX.length()));
      } else {
        sizeBytes = file.length();
        modifyTimeMillis = file.lastModified();
      }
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
    try {
      return Files.isDirectory(directory) ? DurableFiles.listNames(directory) : Set.of();
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    }
  }

  /** Does nothing for an unknown {@code uploadId}. */
  public synchronized void deleteUpload(String uploadId) {
    if (listUploadIds().contains(uploadId)) {
      Path uploadDirectory = directory.resolve(uploadId);
      try {
        for (String name : DurableFiles.listNames(uploadDirectory)) {
          Files.delete(uploadDirectory.resolve(name));
        }
        Files.delete(uploadDirectory);
      } catch (IOException failure) {
        throw DurableFiles.classifyFailure(directory, failure);
      }
    }
  }

  private Acknowledgement writeChunk(WriteUploadChunk chunk) {
    Upload upload = chunk.upload();
    Path uploadDirectory = directory.resolve(upload.id());
    Path file = getFile(upload);
    try {
      if (chunk.offset() == 0) {
        DurableFiles.createDirectories(uploadDirectory);
        Files.createFile(uploadDirectory.resolve(EXPIRY_PREFIX + upload.expireTimeMillis()));
        Files.createFile(file);
      }
      if (file.toFile().length() != chunk.offset()) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "Upload %s does not end at offset=%d".formatted(upload.id(), chunk.offset()));
      }
      Files.write(file, chunk.data(), StandardOpenOption.APPEND);
      if (chunk.offset() + chunk.data().length == upload.sizeBytes()) {
        DurableFiles.syncRecursively(uploadDirectory);
      }
      return Acknowledgement.INSTANCE;
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    }
  }

  private synchronized Acknowledgement restoreFile(RestoreUploadFile request) {
    Upload target = request.target();
    Path targetDirectory = directory.resolve(target.id());
    try {
      DurableFiles.createDirectories(targetDirectory);
      Files.write(targetDirectory.resolve(EXPIRY_PREFIX + target.expireTimeMillis()), new byte[0]);
      DurableFiles.publishFile(getFile(request.source()), getFile(target));
      return Acknowledgement.INSTANCE;
    } catch (IOException failure) {
      throw DurableFiles.classifyFailure(directory, failure);
    }
  }

  private Path getFile(Upload upload) {
    return directory.resolve(upload.getPath().substring(Upload.PATH_PREFIX.length()));
  }
}
