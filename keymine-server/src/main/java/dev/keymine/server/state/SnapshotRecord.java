package dev.keymine.server.state;

import dev.keymine.api.SnapshotView;
import java.util.List;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 */
public record SnapshotRecord(SnapshotView view, String requestDigest) {
  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        new SnapshotView(
            view.snapshot(), view.owner(), readers, view.createTimeMillis(), view.upload()),
        requestDigest);
  }
}
