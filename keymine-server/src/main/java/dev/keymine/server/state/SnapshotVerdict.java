package dev.keymine.server.state;

import dev.keymine.lattice.ColumnShape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether jobs may run on a snapshot, by the input rules of release 0.5.0.
 *
 * @param refusal why no job may, or null
 * @param shapes replace the snapshot's column shapes, unless empty. The snapshot of a release
 *     before 0.4.0 stays without any, which shows that it lacks the paths of its fields too
 */
public record SnapshotVerdict(@Nullable String refusal, List<ColumnShape> shapes) {
  public static final SnapshotVerdict ACCEPTED = new SnapshotVerdict(null, List.of());
}
