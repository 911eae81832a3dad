package dev.keymine.server.auth;

import dev.keymine.api.snapshot.SnapshotView;
import java.util.List;

/**
 * Who may profile a snapshot and read its metadata, rows and results, beside admins.
 *
 * @param owner one of the {@link UserIds}
 * @param readers user ids; {@code *} is every user
 */
public record SnapshotAccess(String owner, List<String> readers) {
  public static SnapshotAccess of(SnapshotView view) {
    return new SnapshotAccess(view.owner(), view.readers());
  }
}
