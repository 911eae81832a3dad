package dev.keymine.server.http;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.raft.model.FileContent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import org.jspecify.annotations.Nullable;

/**
 * The heap of one download of a listing as text. It is reserved at the first long row, so other
 * listings are read only once. For one thread.
 */
final class LongRowMemory implements AutoCloseable {
  /** The buffer has up to two rows, whose values are decoded, quoted, joined and encoded. */
  private static final int HEAP_BYTES_PER_ROW_BYTE = 12;

  private final ResultMemory memory;
  private final String userName;
  private final FileContent listing;
  private ResultMemory.@Nullable Reservation reservation;

  LongRowMemory(ResultMemory memory, String userName, FileContent listing) {
    this.memory = memory;
    this.userName = userName;
    this.listing = listing;
  }

  /** Reserves the heap for the longest row, unless an earlier call has. */
  void reserveHeap() throws IOException {
    if (reservation == null) {
      long rowBytes;
      try (InputStream content = Channels.newInputStream(listing.openChannel())) {
        rowBytes = new ViolationFile(content).measureLongestRow();
      }
      reservation = memory.reserveForLongRows(userName, HEAP_BYTES_PER_ROW_BYTE * rowBytes);
    }
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
  }
}
