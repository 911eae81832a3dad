package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.CopyShard;
import dev.keymine.engine.encoding.EncodingProtocol.FilePart;
import dev.keymine.engine.encoding.EncodingProtocol.ReadShardFile;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.worker.WorkerContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Copies encoded shards from their replicas in the background, so that failover needs no encoding.
 */
final class ShardReplicator implements AutoCloseable {
  private static final int PART_BYTES = 1 << 20;

  private final WorkerContext context;
  private final BlockCache blockCache;
  private final EncodedShardCache shards;
  private final StagingArea staging;
  private final Semaphore copyPermits = new Semaphore(2, true);
  private final Map<String, Thread> copiesByFileName = new ConcurrentHashMap<>();

  ShardReplicator(
      WorkerContext context, BlockCache blockCache, EncodedShardCache shards, StagingArea staging) {
    this.context = context;
    this.blockCache = blockCache;
    this.shards = shards;
    this.staging = staging;
  }

  Acknowledgement startCopy(CopyShard request) {
    if (context.config().persistCache()
        && !shards.contains(request.encodingId(), request.shardIndex())) {
      String name = EncodedShardCache.getFileName(request.encodingId(), request.shardIndex());
      Thread copier = Thread.ofVirtual().unstarted(() -> runCopy(name, request));
      if (copiesByFileName.putIfAbsent(name, copier) == null) {
        copier.start();
      }
    }
    return Acknowledgement.INSTANCE;
  }

  FilePart readPart(ReadShardFile request) {
    BlockStore store = shards.get(request.encodingId(), request.shardIndex()).store();
    if (!store.isPersistent()) {
      throw new KeymineException(ErrorCode.STATE_LOST, "This worker keeps no encoded files");
    }
    long remainingBytes = store.getFile().getSizeBytes() - request.position();
    int length = Math.clamp(remainingBytes, 0, PART_BYTES);
    return new FilePart(store.getFile().read(request.position(), length), length == remainingBytes);
  }

  private void runCopy(String name, CopyShard request) {
    BlockStore store = blockCache.createPersistentStore();
    try {
      shards.commitShard(
          Futures.callWithPermits(copyPermits, 1, () -> downloadShard(request, store)), store);
      staging.discardShard(request.checksum());
    } catch (RuntimeException e) {
      store.delete();
      // The next job on the snapshot requests the copy again.
      System.getLogger(ShardReplicator.class.getName())
          .log(System.Logger.Level.INFO, "Cannot copy {0}: {1}", request, e.getMessage());
    } finally {
      copiesByFileName.remove(name);
    }
  }

  private ShardMetadata downloadShard(CopyShard request, BlockStore store) {
    CacheFile file = store.getFile();
    FilePart part;
    do {
      ReadShardFile read =
          new ReadShardFile(request.encodingId(), request.shardIndex(), file.getSizeBytes());
      part = context.transport().call(request.sourceWorkerId(), read);
      file.append(part.data());
    } while (!part.last());
    ShardMetadata metadata = ShardMetadata.readFrom(file);
    // Otherwise two replicas could pass a corrupt file back and forth forever.
    for (BlockStore.Block block : metadata.blocks()) {
      store.readFromFile(block);
    }
    return metadata;
  }

  @Override
  public void close() {
    copiesByFileName.values().forEach(Thread::interrupt);
  }
}
