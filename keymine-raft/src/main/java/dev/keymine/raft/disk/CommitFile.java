package dev.keymine.raft.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.raft.model.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The latest log position that a member knows to be committed. A log that ends before it has lost
 * acknowledged entries, and damage after it is an interrupted append. Writes alternate between two
 * slots on different pages, so a torn write leaves the previous position.
 */
final class CommitFile {
  private static final int SLOT_COUNT = 2;
  private static final int PAGE_BYTES = 4096;

  /** The term, the index, and the CRC-32C of both. */
  private static final int SLOT_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final Path path;
  private volatile @Nullable LogPosition position;

  @GuardedBy("this")
  private int nextSlotIndex;

  CommitFile(Path path) throws IOException {
    this.path = path;
    byte[] content =
        Arrays.copyOf(
            Files.exists(path) ? Files.readAllBytes(path) : new byte[0], SLOT_COUNT * PAGE_BYTES);
    LogPosition latest = null;
    for (int index = 0; index < SLOT_COUNT; index++) {
      byte[] slot =
          Arrays.copyOfRange(content, index * PAGE_BYTES, index * PAGE_BYTES + SLOT_BYTES);
      ByteBuffer buffer = ByteBuffer.wrap(slot);
      LogPosition stored = new LogPosition(buffer.getLong(), buffer.getLong());
      if (Arrays.equals(slot, encodeSlot(stored)) && (latest == null || latest.isBehind(stored))) {
        latest = stored;
        nextSlotIndex = (index + 1) % SLOT_COUNT;
      }
    }
    position = latest;
  }

  /** Returns null if the file is missing, or if both slots are damaged. */
  @Nullable LogPosition findPosition() {
    return position;
  }

  /** Allocates both slots, so that a full disk cannot fail a later write. */
  void createIfUnreadable() throws IOException {
    if (position == null) {
      for (int index = 0; index < SLOT_COUNT; index++) {
        writePosition(LogPosition.EMPTY);
      }
      DurableFiles.sync(path.resolveSibling("."));
    }
  }

  synchronized void writePosition(LogPosition committed) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek((long) nextSlotIndex * PAGE_BYTES);
      file.write(encodeSlot(committed));
      file.getChannel().force(false);
    }
    nextSlotIndex = (nextSlotIndex + 1) % SLOT_COUNT;
    position = committed;
  }

  private static byte[] encodeSlot(LogPosition committed) {
    ByteBuffer slot =
        ByteBuffer.allocate(SLOT_BYTES).putLong(committed.term()).putLong(committed.index());
    CRC32C checksum = new CRC32C();
    checksum.update(slot.array(), 0, slot.position());
    return slot.putInt((int) checksum.getValue()).array();
  }
}
