package dev.keymine.server.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.raft.model.FileReference;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 * @param restoredFile the coordinators' copy of a restored upload, until enough workers have one
 * @param verdict null for a snapshot of a release before 0.5.0, until its first job
 * @param expiryDispute null unless the expiry of an upload may rest on a wrong clock
 */
public record SnapshotRecord(
    SnapshotView view,
    String requestDigest,
    @Nullable FileReference restoredFile,
    @Nullable SnapshotVerdict verdict,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExpiryDispute expiryDispute) {
  public SnapshotRecord(SnapshotView view, String requestDigest) {
    this(view, requestDigest, null, SnapshotVerdict.ACCEPTED, null);
  }

  public SnapshotRecord withRestoredFile(@Nullable FileReference file) {
    return new SnapshotRecord(view, requestDigest, file, verdict, expiryDispute);
  }

  public SnapshotRecord withExpiryDispute(@Nullable ExpiryDispute dispute) {
    return new SnapshotRecord(view, requestDigest, restoredFile, verdict, dispute);
  }

  SnapshotRecord withExpiry(long expireTimeMillis, @Nullable ExpiryDispute dispute) {
    Upload upload = Objects.requireNonNull(view.upload());
    return new SnapshotRecord(
        new SnapshotView(
            view.snapshot(),
            view.owner(),
            view.readers(),
            view.createTimeMillis(),
            new Upload(upload.id(), upload.fileName(), upload.sizeBytes(), expireTimeMillis)),
        requestDigest,
        restoredFile,
        verdict,
        dispute);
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
        verdict,
        expiryDispute);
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
        newVerdict,
        expiryDispute);
  }

  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        view.withAccess(view.owner(), readers),
        requestDigest,
        restoredFile,
        verdict,
        expiryDispute);
  }
}
