package dev.keymine.api.snapshot;

import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored snapshot. {@code owner} and {@code readers} are user ids in the replicated state, and
 * names in a response.
 *
 * @param readers who may profile it and read its rows and results, beside the owner and admins;
 *     {@code *} is every user
 * @param upload null unless the snapshot is an uploaded file
 */
public record SnapshotView(
    Snapshot snapshot,
    String owner,
    List<String> readers,
    long createTimeMillis,
    @Nullable Upload upload) {
  /** Creates the view of files under the data roots. */
  public SnapshotView(
      Snapshot snapshot, String owner, List<String> readers, long createTimeMillis) {
    this(snapshot, owner, readers, createTimeMillis, null);
  }

  public SnapshotView withAccess(String newOwner, List<String> newReaders) {
    return new SnapshotView(snapshot, newOwner, newReaders, createTimeMillis, upload);
  }
}
