package dev.keymine.server.coordinator;

import java.util.List;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 */
record SnapshotRecord(SnapshotView view, String requestDigest) {
  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        new SnapshotView(view.snapshot(), view.owner(), readers, view.createTimeMillis()),
        requestDigest);
  }
}
