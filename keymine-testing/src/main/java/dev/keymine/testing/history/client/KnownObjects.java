package dev.keymine.testing.history.client;

import dev.keymine.testing.history.table.SnapshotName;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** The snapshots and jobs that any client has had acknowledged. Thread-safe. */
final class KnownObjects {
  final List<SnapshotName> allSnapshots = new CopyOnWriteArrayList<>();
  final List<SnapshotName> liveSnapshots = new CopyOnWriteArrayList<>();
  final List<SnapshotName> liveUploads = new CopyOnWriteArrayList<>();
  final List<String> jobIds = new CopyOnWriteArrayList<>();

  /** A snapshot of the smallest table that is never deleted. */
  final SnapshotName smallSnapshot;

  /** The right table of joins. It has no replicas, and is never deleted. */
  final SnapshotName referencedSnapshot;

  KnownObjects(String runId) {
    referencedSnapshot = new SnapshotName(runId, -2, 1, SnapshotName.Layout.SINGLE);
    smallSnapshot = new SnapshotName(runId, -1, 0, SnapshotName.Layout.REPLICATED);
  }

  /** Selects among the last {@code count} elements of a list that is never empty. */
  static <T> T selectRecent(List<T> list, int count, Random random) {
    List<T> copy = List.copyOf(list);
    return copy.get(copy.size() - 1 - random.nextInt(Math.min(count, copy.size())));
  }
}
