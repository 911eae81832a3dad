package dev.keymine.server.coordinator;

import java.util.List;

/**
 * Who may profile a snapshot and read its metadata, rows and results, beside admins.
 *
 * @param readers user names; {@code *} is every user
 */
record SnapshotAccess(String owner, List<String> readers) {
  static SnapshotAccess of(SnapshotView view) {
    return new SnapshotAccess(view.owner(), view.readers());
  }
}
