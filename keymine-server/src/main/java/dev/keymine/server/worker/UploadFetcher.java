package dev.keymine.server.worker;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.CopyUpload;
import dev.keymine.server.protocol.ReadUploadChunk;
import dev.keymine.server.protocol.WriteUploadChunk;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Executes {@link CopyUpload}, so that no row passes through a coordinator. */
public record UploadFetcher(Transport transport, UploadStore store) {
  private static final int CHUNK_BYTES = 1 << 20;

  /**
   * Below the leader's timeout for the whole copy, so that a hung source is not taken for a hung
   * target.
   */
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);

  public CopyUpload.Reply fetchCopy(CopyUpload request) {
    Upload upload = request.upload();
    long offset = 0;
    do {
      int length = (int) Math.min(CHUNK_BYTES, upload.sizeBytes() - offset);
      Future<ReadUploadChunk.Reply> reply =
          transport.send(request.sourceId(), new ReadUploadChunk(upload, offset, length));
      byte[] data;
      try {
        data = reply.get(CHUNK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).data();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      } catch (ExecutionException e) {
        return new CopyUpload.Reply(
            String.valueOf(KeymineException.from(e).getMessage()), /* isTimeout= */ false);
      } catch (TimeoutException e) {
        return new CopyUpload.Reply(
            "Worker %s did not answer ReadUploadChunk within %d s; check its disk"
                .formatted(request.sourceId(), CHUNK_TIMEOUT.toSeconds()),
            /* isTimeout= */ true);
      } finally {
        reply.cancel(true);
      }
      store.writeChunk(new WriteUploadChunk(upload, offset, data, request.shardChecksum()));
      offset += length;
    } while (offset < upload.sizeBytes());
    return new CopyUpload.Reply(null, /* isTimeout= */ false);
  }
}
