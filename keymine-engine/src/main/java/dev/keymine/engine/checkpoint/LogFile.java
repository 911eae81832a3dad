package dev.keymine.engine.checkpoint;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.rpc.codec.StoredCodec;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The index of one copy of a log. The copy is the last commit before the first invalid frame, so a
 * torn or corrupt frame loses only what follows it. Not thread-safe, and unusable after an {@link
 * IOException}.
 */
final class LogFile {
  /** The id of every frame that holds a commit. Entries have positive ids. */
  private static final long COMMIT_ID = -1;

  /** A file is compacted once its obsolete frames exceed the others by this many bytes. */
  private static final long MIN_OBSOLETE_BYTES = 1 << 20;

  private static final StoredCodec<Commit> CODEC = new StoredCodec<>(Commit.class, 1);

  private final Path path;

  /** By id, the entries of {@link #commit} and of the commit that is being received. */
  private final Map<Long, Frame> frames = new HashMap<>();

  private long sizeBytes;
  private @Nullable Commit commit;

  private record Frame(long offset, long byteCount) {}

  private LogFile(Path path) {
    this.path = path;
  }

  /** Reads and verifies the whole file, which need not exist. */
  static LogFile scanFile(Path path) throws IOException {
    LogFile log = new LogFile(path);
    if (!Files.notExists(path)) {
      try (FrameFile file = new FrameFile(path, "r")) {
        for (Entry entry = file.readFrame(0);
            entry != null;
            entry = file.readFrame(log.sizeBytes)) {
          log.indexFrame(entry);
        }
      }
    }
    return log;
  }

  @Nullable Commit findCommit() {
    return commit;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** See {@link LogProtocol.Append}. Returns the indexes of the ids that are still missing. */
  int[] appendEntries(List<Entry> entries, Commit next) throws IOException {
    if (isSuperseded(next)) {
      return new int[0];
    }
    Files.createDirectories(path.getParent());
    long[] ids = next.entryIds();
    int[] missingIndexes;
    try (FrameFile file = new FrameFile(path, "rw")) {
      for (Entry entry : entries) {
        appendFrame(file, entry);
      }
      missingIndexes =
          IntStream.range(0, ids.length).filter(i -> !frames.containsKey(ids[i])).toArray();
      int storedCount = missingIndexes.length == 0 ? ids.length : missingIndexes[0];
      if (storedCount < next.requiredCount() || isStored(next, storedCount)) {
        return missingIndexes;
      }
      boolean isFirstCommit = commit == null;
      // One sync suffices: a commit that reaches the disk before its entries follows a torn frame.
      appendCommit(file, next.retainPrefix(storedCount));
      if (isFirstCommit) {
        syncDirectory();
      }
    }
    Set<Long> liveIds = new HashSet<>(Arrays.stream(ids).boxed().toList());
    frames.keySet().retainAll(liveIds);
    long liveBytes = frames.values().stream().mapToLong(Frame::byteCount).sum();
    if (sizeBytes > 2 * liveBytes + MIN_OBSOLETE_BYTES) {
      compactFile();
    }
    return missingIndexes;
  }

  /** See {@link LogProtocol.ReadEntries}. */
  List<Entry> readEntries(long[] entryIds) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (FrameFile file = new FrameFile(path, "r")) {
      for (long bytes = 0;
          entries.size() < entryIds.length && bytes < LogProtocol.BATCH_BYTES;
          bytes += FrameFile.countFrameBytes(entries.getLast())) {
        entries.add(readEntry(file, entryIds[entries.size()]));
      }
    }
    return entries;
  }

  /** The epoch of the stored commit fences a replaced driver after a restart of this worker too. */
  private boolean isSuperseded(Commit next) {
    if (commit != null && next.epoch() < commit.epoch()) {
      throw new KeymineException(
          ErrorCode.STALE_EPOCH,
          "%s has epoch=%d, but the commit has epoch=%d"
              .formatted(path, commit.epoch(), next.epoch()));
    }
    return commit != null
        && next.epoch() == commit.epoch()
        && next.sequenceNumber() < commit.sequenceNumber();
  }

  private boolean isStored(Commit next, int entryCount) {
    return commit != null
        && next.epoch() == commit.epoch()
        && next.sequenceNumber() == commit.sequenceNumber()
        && entryCount <= commit.entryIds().length;
  }

  /** Replaces the file by one that has only the last commit and its entries. */
  private void compactFile() throws IOException {
    Commit last = Objects.requireNonNull(commit);
    LogFile compacted = new LogFile(path.resolveSibling(path.getFileName() + ".tmp"));
    try (FrameFile source = new FrameFile(path, "r");
        FrameFile target = new FrameFile(compacted.path, "rw")) {
      for (long entryId : last.entryIds()) {
        compacted.appendFrame(target, readEntry(source, entryId));
      }
      compacted.appendCommit(target, last);
      Files.move(compacted.path, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(compacted.path);
    }
    frames.clear();
    frames.putAll(compacted.frames);
    sizeBytes = compacted.sizeBytes;
    // Without this sync, a power loss can undo the rename, and so lose all later commits.
    syncDirectory();
  }

  private Entry readEntry(FrameFile file, long entryId) throws IOException {
    Frame frame = frames.get(entryId);
    Entry entry = frame == null ? null : file.readFrame(frame.offset);
    if (entry == null || entry.entryId() != entryId) {
      throw new IOException("The frame of entryId=" + entryId + " is absent or corrupt");
    }
    return entry;
  }

  private void appendCommit(FrameFile file, Commit next) throws IOException {
    appendFrame(file, new Entry(COMMIT_ID, CODEC.encodeRecord(next)));
    file.sync();
  }

  private void appendFrame(FrameFile file, Entry entry) throws IOException {
    file.writeLastFrame(sizeBytes, entry);
    indexFrame(entry);
  }

  private void indexFrame(Entry entry) {
    long byteCount = FrameFile.countFrameBytes(entry);
    if (entry.entryId() == COMMIT_ID) {
      commit = CODEC.decodeRecord(entry.content());
    } else {
      frames.put(entry.entryId(), new Frame(sizeBytes, byteCount));
    }
    sizeBytes += byteCount;
  }

  private void syncDirectory() throws IOException {
    try (FileChannel directory = FileChannel.open(path.getParent())) {
      directory.force(true);
    }
  }
}
