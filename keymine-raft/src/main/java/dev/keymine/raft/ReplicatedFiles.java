package dev.keymine.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.BlockChecksums;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.LocalFiles;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileContent;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.AwaitFileProgress;
import dev.keymine.raft.peer.MemberMessages.CopyFile;
import dev.keymine.raft.peer.MemberMessages.CopyGrowingFile;
import dev.keymine.raft.peer.MemberMessages.FileChunk;
import dev.keymine.raft.peer.MemberMessages.FileProgress;
import dev.keymine.raft.peer.MemberMessages.GetLiveFiles;
import dev.keymine.raft.peer.MemberMessages.LiveFiles;
import dev.keymine.raft.peer.MemberMessages.ReadFileChunk;
import dev.keymine.raft.peer.MemberMessages.VerifyFile;
import dev.keymine.raft.peer.PeerClient;
import dev.keymine.raft.ratis.RaftMember;
import dev.keymine.raft.ratis.RatisStateMachine;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RequestRouter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Immutable files that are too large for the Raft log, and as durable as it.
 *
 * <p>A file is <em>live</em> while the state references it or the leader has it pinned. It is
 * pinned from before its first copy exists until its command is applied or the term has ended, and
 * the command is valid in that term only. So a file that a confirmed leader does not report as live
 * will never be referenced, and a member that lost a file it had acknowledged copies it again even
 * if it rejoins before the commit.
 *
 * <p>Followers copy a large file while the leader writes it. Such a copy stays a temporary file
 * until it matches the reference of the finished file, which the leader reveals once it is pinned.
 */
public final class ReplicatedFiles {
  private final FileCopier copier;
  private final RaftMember member;
  private final RatisStateMachine stateMachine;
  private final PeerClient peers;
  private final LocalFiles localFiles;
  private final FileDownloader downloader;
  private final Map<String, FileReference> pinnedFiles = new ConcurrentHashMap<>();
  private final Map<String, GrowingFile> growingFiles = new ConcurrentHashMap<>();
  private volatile BooleanSupplier stateConfirmation = () -> false;

  ReplicatedFiles(
      StoreConfig config,
      RaftMember member,
      RatisStateMachine stateMachine,
      PeerClient peers,
      LocalFiles localFiles,
      FileDownloader downloader) {
    copier = new FileCopier(config, peers);
    this.member = member;
    this.stateMachine = stateMachine;
    this.peers = peers;
    this.localFiles = localFiles;
    this.downloader = downloader;
  }

  /**
   * Stores a file durably on a majority of the members, and then submits the command that
   * references it. A file that the state does not reference afterwards is deleted.
   *
   * @return the state machine's reply
   * @throws KeymineException {@code DISK_FULL} if the leader or too many members lack the space,
   *     {@code INTERNAL} if their writes fail for another reason, and otherwise as {@link
   *     ReplicatedStore#submit(byte[])}
   */
  public byte[] commitFile(ContentWriter writer, Function<FileReference, byte[]> createCommand) {
    return commitFile(member.requireLeadership(), writer, createCommand);
  }

  /** As the other overload, but the command takes effect only if appended in {@code term}. */
  public byte[] commitFile(
      long term, ContentWriter writer, Function<FileReference, byte[]> createCommand) {
    if (member.requireLeadership() != term) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "Term " + term + " has ended");
    }
    String id = UUID.randomUUID().toString();
    RaftMember.PendingCommand command;
    try {
      command = member.appendCommand(term, createCommand.apply(writeToQuorum(id, writer)));
    } catch (RuntimeException | Error e) {
      pinnedFiles.remove(id);
      throw e;
    }
    return member.awaitOutcome(term, command.whenEnded(() -> pinnedFiles.remove(id)));
  }

  /**
   * Returns the local path of {@code file} after verifying its checksum. A missing or corrupt copy
   * is first replaced from another member.
   *
   * @throws KeymineException {@code UNAVAILABLE} if no reachable member has an intact copy or the
   *     state no longer references the file, or {@code STATE_LOST} if no member has one
   */
  Path getVerifiedPath(FileReference file) {
    try {
      if (localFiles.isIntact(file)) {
        return localFiles.getPath(file);
      }
    } catch (KeymineException _) {
      // The downloader reads the copy again, and reports the error unless it can replace the copy.
      Futures.throwIfInterrupted();
    }
    try {
      downloader.ensureIntact(file, null);
    } catch (KeymineException e) {
      throw classifyReadFailure(file, e);
    }
    return localFiles.getPath(file);
  }

  /**
   * Returns the content of {@code file}, of which no read returns a damaged byte. Fails as {@link
   * #findIntactCopy}, and so can each read.
   */
  public FileContent getVerifiedContent(FileReference file) {
    BlockChecksums checksums = null;
    try {
      checksums = localFiles.verifyBlocks(file);
    } catch (KeymineException _) {
      // The repair reads the copy again, and reports the error unless it can replace the copy.
      Futures.throwIfInterrupted();
    }
    FileContent copy =
        checksums == null ? findIntactCopy(file) : () -> FileChannel.open(localFiles.getPath(file));
    return new VerifiedContent(
        file,
        checksums == null ? verifyBlocks(file, copy) : checksums,
        copy,
        () -> findIntactCopy(file));
  }

  private static BlockChecksums verifyBlocks(FileReference file, FileContent copy) {
    try (InputStream content = Channels.newInputStream(copy.openChannel())) {
      BlockChecksums checksums = BlockChecksums.computeIfIntact(file, content);
      if (checksums == null) {
        throw VerifiedContent.createChangeFailure(file);
      }
      return checksums;
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Cannot read file " + file.id() + ": " + KeymineException.describeCause(e),
          e);
    }
  }

  /**
   * Like {@link #getVerifiedPath}, but reads from another member if the local disk cannot store a
   * copy. Each read of such a copy can fail in the same ways.
   */
  private FileContent findIntactCopy(FileReference file) {
    try {
      Path path = getVerifiedPath(file);
      return () -> FileChannel.open(path);
    } catch (KeymineException e) {
      if (!DurableFiles.isStorageFailure(e)) {
        throw e;
      }
    }
    try {
      return downloader.openRemoteCopy(file);
    } catch (KeymineException e) {
      throw classifyReadFailure(file, e);
    }
  }

  private KeymineException classifyReadFailure(FileReference file, KeymineException failure) {
    return failure.getCode() != ErrorCode.STATE_LOST
            || stateMachine.getReferencedFiles().contains(file)
        ? failure
        : new KeymineException(
            ErrorCode.UNAVAILABLE,
            "File " + file.id() + " was replaced or deleted during the request",
            failure);
  }

  /**
   * Sets how the leader tells that its state is neither an old copy nor a substitute for a missing
   * one. Until it does, no member deletes a file that it found at its start and has not seen live.
   */
  public void setStateConfirmation(BooleanSupplier confirmation) {
    stateConfirmation = confirmation;
  }

  void registerHandlers(RequestRouter router) {
    router.register(
        GetLiveFiles.class,
        request -> {
          peers.requireSameOrigin(request.origin());
          return getLiveFiles();
        });
    router.register(
        ReadFileChunk.class, request -> new FileChunk(readChunk(request.file(), request.offset())));
    router.register(AwaitFileProgress.class, this::awaitProgress);
    router.register(
        CopyGrowingFile.class,
        request -> {
          peers.requireSameOrigin(request.origin());
          downloader.copyGrowingFile(request.id(), request.sourceId());
          return Acknowledgement.INSTANCE;
        });
    router.register(
        VerifyFile.class,
        request -> {
          if (!localFiles.isIntact(request.file())) {
            throw new KeymineException(
                ErrorCode.STATE_LOST, "File " + request.file().id() + " is missing or corrupt");
          }
          return Acknowledgement.INSTANCE;
        });
    router.register(
        CopyFile.class,
        request -> {
          peers.requireSameOrigin(request.origin());
          downloader.ensureIntact(request.file(), request.sourceId());
          return Acknowledgement.INSTANCE;
        });
  }

  LiveFiles getLiveFiles() {
    // Read before the files, so that these include all that a restore has added.
    boolean isStateConfirmed = stateConfirmation.getAsBoolean();
    // Pins are read first, because a file becomes referenced before it is unpinned.
    Set<FileReference> files = new HashSet<>(pinnedFiles.values());
    member.awaitReadBarrier();
    files.addAll(stateMachine.getReferencedFiles());
    return new LiveFiles(List.copyOf(files), member.getCommitPosition(), isStateConfirmed);
  }

  /** Writes the file {@code id}, pins it, and returns once a majority has it. */
  private FileReference writeToQuorum(String id, ContentWriter writer) {
    GrowingFile growing = new GrowingFile();
    growingFiles.put(id, growing);
    try (FileCopier.Copies copies = copier.createCopies(id)) {
      FileReference file;
      try {
        file =
            localFiles.write(
                id,
                writer,
                (path, sizeBytes) -> {
                  growing.recordProgress(path, sizeBytes);
                  copies.copyGrowingFile(sizeBytes);
                },
                written -> {
                  pinnedFiles.put(id, written);
                  growing.recordReference(written);
                });
      } finally {
        growing.finishWrite();
        copies.runAfterGrowingCopies(() -> growingFiles.remove(id));
      }
      copies.copyToQuorum(file);
      return file;
    }
  }

  private FileProgress awaitProgress(AwaitFileProgress request) {
    GrowingFile growing = growingFiles.get(request.id());
    if (growing == null) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "File " + request.id() + " is not being written");
    }
    // A deposed leader whose disk hangs would otherwise keep the follower's copy open.
    var _ = member.requireLeadership();
    return growing.awaitProgress(request.knownBytes());
  }

  private ByteSlice readChunk(FileReference file, long offset) {
    GrowingFile growing = growingFiles.get(file.id());
    Path temporaryPath = growing == null ? null : growing.findTemporaryPath();
    if (temporaryPath != null) {
      try {
        return LocalFiles.readChunk(temporaryPath, file.sizeBytes(), offset);
      } catch (KeymineException e) {
        // The file may have got its final name meanwhile.
        if (e.getCode() != ErrorCode.STATE_LOST) {
          throw e;
        }
      }
    }
    return localFiles.readChunk(file, offset);
  }
}
