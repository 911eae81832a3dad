package dev.keymine.storage.parquet;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** The latest checksums that this process has computed, with the CRCs of the blocks they cover. */
final class ChecksumCache {
  static final ChecksumCache INSTANCE = new ChecksumCache();

  /** The CRCs of 16 GiB of files. */
  private static final long MAX_BYTES = 4 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 384;

  /** A range of a file with a {@code DataFile.getVersion}, and a time that no program can reset. */
  record Key(Object version, Object changeTime, long startOffset, long endOffset) {}

  record Entry(String checksum, AtomicIntegerArray blockCrcs) {
    long getSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + (long) Integer.BYTES * blockCrcs.length();
    }
  }

  @GuardedBy("this")
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  @GuardedBy("this")
  private long sizeBytes;

  private ChecksumCache() {}

  synchronized @Nullable Entry findEntry(Key key) {
    return entries.get(key);
  }

  synchronized void addEntry(Key key, Entry entry) {
    removeEntry(key);
    entries.put(key, entry);
    sizeBytes += entry.getSizeBytes();
    while (sizeBytes > MAX_BYTES) {
      removeEntry(entries.firstEntry().getKey());
    }
  }

  synchronized void removeEntry(Key key) {
    Entry removed = entries.remove(key);
    sizeBytes -= removed == null ? 0 : removed.getSizeBytes();
  }
}
