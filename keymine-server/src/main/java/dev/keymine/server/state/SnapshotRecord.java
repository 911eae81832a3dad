package dev.keymine.server.state;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.raft.model.FileReference;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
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

  public SnapshotRecord withUploadWorkers(int shardIndex, List<String> workerIds) {
    Upload upload = view.listUploads().get(shardIndex);
    List<ShardLocation> locations =
        workerIds.stream().map(workerId -> new ShardLocation(workerId, upload.getPath())).toList();
    List<Shard> shards = new ArrayList<>(view.snapshot().shards());
    shards.set(shardIndex, shards.get(shardIndex).withLocations(locations));
    return new SnapshotRecord(
        view.withSnapshot(view.snapshot().withShards(List.copyOf(shards))),
        requestDigest,
        restoredFile,
        verdict);
  }

  /** Keeps an earlier verdict, under which a job may be running. */
  SnapshotRecord withVerdict(TableSchema schema, SnapshotVerdict newVerdict) {
    if (verdict != null) {
      return this;
    }
    return new SnapshotRecord(
        view.withSnapshot(view.snapshot().withSchema(schema)),
        requestDigest,
        restoredFile,
        newVerdict);
  }

  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        view.withAccess(view.owner(), readers), requestDigest, restoredFile, verdict);
  }
}
