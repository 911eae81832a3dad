package dev.keymine.raft.ratis;

import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.model.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.SizeInBytes;

/**
 * A log segment file, as read before Ratis opens the log.
 *
 * @param endIndex the last index in the name of a closed segment, or the last readable index of an
 *     open one
 * @param entryTerms the terms of the readable entries, from {@code startIndex}
 * @param readableByteCount the size of the header and the readable entries
 * @param hasReadError whether a checksum, the header or the sequence of indexes is wrong
 */
public record StoredSegment(
    Path path,
    boolean isOpen,
    long startIndex,
    long endIndex,
    List<Long> entryTerms,
    long readableByteCount,
    boolean hasReadError) {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** Reads every segment in {@code directory}, and returns them in the order of their indexes. */
  public static List<StoredSegment> readAll(Path directory) throws IOException {
    List<StoredSegment> segments = new ArrayList<>();
    for (String name : DurableFiles.listNames(directory)) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        segments.add(readSegment(directory.resolve(name), matcher));
      }
    }
    segments.sort(Comparator.comparingLong(StoredSegment::startIndex));
    return segments;
  }

  /** An open segment may end with a torn write, which Ratis truncates. */
  boolean isUsable() {
    return isOpen || (!hasReadError && entryTerms.size() == endIndex - startIndex + 1);
  }

  /**
   * Returns whether the first unreadable entry was written only in part: its last byte and all
   * after it still have the zeros with which Ratis preallocates a segment.
   */
  boolean endsWithPartialEntry() throws IOException {
    byte[] content = Files.readAllBytes(path);
    int writtenByteCount = content.length;
    while (writtenByteCount > 0 && content[writtenByteCount - 1] == 0) {
      writtenByteCount--;
    }
    int offset = (int) Math.min(readableByteCount, content.length);
    try {
      int entrySize =
          CodedInputStream.newInstance(content, offset, content.length - offset).readUInt32();
      return writtenByteCount < offset + getStoredSize(entrySize);
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** An entry is stored as its size, its bytes and a checksum. */
  private static long getStoredSize(int entrySize) {
    return (long) CodedOutputStream.computeUInt32SizeNoTag(entrySize) + entrySize + Integer.BYTES;
  }

  /** Returns whether this segment has an entry of another term at the index of {@code position}. */
  boolean conflictsWith(LogPosition position) {
    long offset = position.index() - startIndex;
    return offset >= 0
        && offset < entryTerms.size()
        && entryTerms.get((int) offset) != position.term();
  }

  private static StoredSegment readSegment(Path path, Matcher name) throws IOException {
    long startIndex = Long.parseLong(name.group(1));
    boolean isOpen = name.group(2) == null;
    List<Long> entryTerms = new ArrayList<>();
    AtomicLong readableByteCount = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
    boolean hasReadError = false;
    DurableFiles.requireReadable(path);
    // Ratis deletes an empty open segment as soon as it matches the name.
    if (isOpen && Files.size(path) == 0) {
      return new StoredSegment(path, true, startIndex, startIndex - 1, entryTerms, 0, false);
    }
    try {
      LogSegment.readSegmentFile(
          path.toFile(),
          LogSegmentPath.matchLogSegment(path).getStartEnd(),
          SizeInBytes.valueOf(RatisServers.ENTRY_LIMIT_BYTES),
          CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            if (entry.getIndex() != startIndex + entryTerms.size()) {
              throw new IllegalStateException("Unexpected log index " + entry.getIndex());
            }
            entryTerms.add(entry.getTerm());
            readableByteCount.addAndGet(getStoredSize(entry.getSerializedSize()));
          });
    } catch (IOException | IllegalStateException _) {
      hasReadError = true;
    }
    long endIndex = isOpen ? startIndex + entryTerms.size() - 1 : Long.parseLong(name.group(2));
    return new StoredSegment(
        path, isOpen, startIndex, endIndex, entryTerms, readableByteCount.get(), hasReadError);
  }
}
