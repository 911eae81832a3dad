package dev.keymine.engine.encoding.worker;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.AdoptDictionaries;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.AdoptShards;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.Contents;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.Donors;
import dev.keymine.engine.encoding.protocol.AdoptionProtocol.ListContents;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.encoding.store.ShardKey;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.ShardFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the shards that an earlier snapshot has encoded, so that they are not parsed again. */
final class ShardAdopter {
  /** The longest time from the adoption until the leader has stored the snapshot. */
  private static final long REGISTRATION_NANOS = Duration.ofSeconds(30).toNanos();

  private final WorkerContext context;
  private final WorkerCaches caches;
  private final Map<String, Long> adoptionNanosBySnapshot = new ConcurrentHashMap<>();

  private final Map<String, Set<String>> donorIdsBySnapshot = new ConcurrentHashMap<>();

  ShardAdopter(WorkerContext context, WorkerCaches caches) {
    this.context = context;
    this.caches = caches;
  }

  void registerHandlers(RequestRouter router) {
    router.register(ScanShard.class, this::scanShard);
    router.register(
        ListContents.class,
        request ->
            new Contents(
                caches.shards().listLookupKeys(ShardContent.computeSchemaKey(request.schema()))));
    router.register(AdoptShards.class, this::adoptShards);
    router.registerAction(AdoptDictionaries.class, this::adoptDictionaries);
  }

  /** Returns whether the leader may not know a snapshot yet, although it is not deleted. */
  boolean isBeingCreated(String snapshotId) {
    long nowNanos = System.nanoTime();
    adoptionNanosBySnapshot.values().removeIf(nanos -> nowNanos - nanos > REGISTRATION_NANOS);
    return adoptionNanosBySnapshot.containsKey(snapshotId);
  }

  /**
   * Returns the newest versions of each column in the snapshots from which {@code snapshotId} has
   * adopted. Its codes must grow from those even if it has none of their files, or its rows could
   * not be compared with those of rewritten files.
   */
  List<ColumnHeader> listDonorHeaders(String snapshotId) {
    List<ColumnHeader> headers = new ArrayList<>();
    for (String donorId : donorIdsBySnapshot.getOrDefault(snapshotId, Set.of())) {
      Map<ColumnVersion, ColumnHeader> leaves = new HashMap<>();
      caches
          .shards()
          .listColumns(donorId)
          .forEach(column -> leaves.put(column.header().version(), column.header()));
      List.copyOf(leaves.keySet()).forEach(version -> leaves.remove(version.findParent()));
      headers.addAll(leaves.values());
    }
    return headers;
  }

  void dropSnapshot(String snapshotId) {
    donorIdsBySnapshot.remove(snapshotId);
  }

  private ScanShard.Result scanShard(ScanShard request) {
    ScanShard.Result known =
        !context.config().persistCache() || caches.shards().isEmpty()
            ? null
            : findEncodedScan(request);
    return known != null ? known : caches.staging().scanShard(request);
  }

  /** The size only selects the candidates. An ETag or the checksum decides. */
  private ScanShard.@Nullable Result findEncodedScan(ScanShard request) {
    ShardFile file = request.file();
    long sizeBytes =
        file.file().sizeBytes() >= 0
            ? file.file().sizeBytes()
            : context.getStorage().openFile(file).getSizeBytes();
    String lookupKey =
        ShardContent.computeLookupKey(
            ShardContent.computeSchemaKey(request.schema()), file, sizeBytes);
    int columnCount = request.schema().columns().size();
    ScanShard.Result candidate =
        caches.shards().findScan(lookupKey, /* checksum= */ null, columnCount, request.donors());
    if (candidate == null || FileReference.isS3Path(file.getPath())) {
      return candidate;
    }
    String checksum = ShardChecksums.computeChecksum(context.getStorage(), file, request.schema());
    return caches.shards().findScan(lookupKey, checksum, columnCount, request.donors());
  }

  private Donors adoptShards(AdoptShards request) {
    Set<String> donorIds = new HashSet<>();
    if (context.config().persistCache() && !caches.shards().isEmpty()) {
      // A snapshot without new files has no scan or step that would make room for its links.
      caches.staging().admitLinks();
      String schemaKey = ShardContent.computeSchemaKey(request.schema());
      request
          .shardsByIndex()
          .forEach((shardIndex, shard) -> {
            markCreated(request.snapshotId());
            String lookupKey =
                ShardContent.computeLookupKey(
                    schemaKey, shard.getFileAt(shard.id()), shard.sizeBytes());
            String donorId =
                caches
                    .shards()
                    .adoptFiles(
                        new ShardKey(request.snapshotId(), shardIndex),
                        lookupKey,
                        shard.checksum(),
                        request.schema().columns().size(),
                        request.donors());
            if (donorId != null) {
              donorIds.add(donorId);
            }
          });
      caches.staging().updateUnreservedBytes();
      if (donorIds.isEmpty()) {
        adoptionNanosBySnapshot.remove(request.snapshotId());
      }
    }
    return new Donors(donorIds);
  }

  private void adoptDictionaries(AdoptDictionaries request) {
    markCreated(request.snapshotId());
    caches.dictionaries().adoptDictionaries(request);
    donorIdsBySnapshot.put(request.snapshotId(), request.donorIds());
  }

  private void markCreated(String snapshotId) {
    adoptionNanosBySnapshot.put(snapshotId, System.nanoTime());
  }
}
