package dev.keymine.server.state;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import java.util.List;
import java.util.Objects;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 */
public record SnapshotRecord(SnapshotView view, String requestDigest) {
  SnapshotRecord withUploadWorkers(List<String> workerIds) {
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
        requestDigest);
  }

  SnapshotRecord withReaders(List<String> readers) {
    return new SnapshotRecord(
        new SnapshotView(
            view.snapshot(), view.owner(), readers, view.createTimeMillis(), view.upload()),
        requestDigest);
  }
}
