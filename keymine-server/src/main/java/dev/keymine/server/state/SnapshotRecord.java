package dev.keymine.server.state;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.raft.model.FileReference;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 * @param restoredFile the coordinators' copy of a restored upload, until enough workers have one
 * @param verdict null for a snapshot of a release before 0.5.0, until its first job
 */
public record SnapshotRecord(
    SnapshotView view,
    String requestDigest,
    @Nullable FileReference restoredFile,
    @Nullable SnapshotVerdict verdict) {
  public SnapshotRecord(SnapshotView view, String requestDigest) {
    this(view, requestDigest, null, SnapshotVerdict.ACCEPTED);
  }

  public SnapshotRecord withRestoredFile(@Nullable FileReference file) {
    return new SnapshotRecord(view, requestDigest, file, verdict);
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
        verdict);
  }

  /** Keeps an earlier verdict, under which a job may be running. */
  SnapshotRecord withVerdict(TableSchema schema, SnapshotVerdict newVerdict) {
    if (verdict != null) {
      return this;
    }
    SnapshotView migrated =
        new SnapshotView(
            view.snapshot().withSchema(schema),
            view.owner(),
            view.readers(),
            view.createTimeMillis(),
            view.upload());
    return new SnapshotRecord(migrated, requestDigest, restoredFile, newVerdict);
  }

  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        view.withAccess(view.owner(), readers), requestDigest, restoredFile, verdict);
  }
}
