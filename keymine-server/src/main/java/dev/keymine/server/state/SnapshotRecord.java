package dev.keymine.server.state;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.raft.model.FileReference;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 * @param restoredFile the coordinators' copy of a restored upload, until enough workers have one
 * @param migratedShapes read later for a snapshot of a release before 0.4.0. Its {@code view} stays
 *     without shapes, which shows that it lacks the paths of its fields too
 */
public record SnapshotRecord(
    SnapshotView view,
    String requestDigest,
    @Nullable FileReference restoredFile,
    @Nullable List<ColumnShape> migratedShapes) {
  public SnapshotRecord(SnapshotView view, String requestDigest) {
    this(view, requestDigest, null, null);
  }

  public SnapshotRecord withRestoredFile(@Nullable FileReference file) {
    return new SnapshotRecord(view, requestDigest, file, migratedShapes);
  }

  public SnapshotRecord withUploadWorkers(List<String> workerIds) {
    Upload upload = Objects.requireNonNull(view.upload());
    List<ShardLocation> locations =
        workerIds.stream().map(workerId -> new ShardLocation(workerId, upload.getPath())).toList();
    List<Shard> shards =
        view.snapshot().shards().stream().map(shard -> shard.withLocations(locations)).toList();
    return new SnapshotRecord(
        new SnapshotView(
            view.snapshot().withShards(shards),
            view.owner(),
            view.readers(),
            view.createTimeMillis(),
            upload),
        requestDigest,
        restoredFile,
        migratedShapes);
  }

  SnapshotRecord withMigratedShapes(List<ColumnShape> shapes) {
    return new SnapshotRecord(view, requestDigest, restoredFile, shapes);
  }

  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        view.withAccess(view.owner(), readers), requestDigest, restoredFile, migratedShapes);
  }
}
