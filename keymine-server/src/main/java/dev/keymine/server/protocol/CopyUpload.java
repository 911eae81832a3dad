package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;
import org.jspecify.annotations.Nullable;

/**
 * Makes a worker fetch its copy of {@code upload} from {@code sourceId}, and store it as after a
 * last {@link WriteUploadChunk}.
 */
public record CopyUpload(Upload upload, String sourceId, String shardChecksum)
    implements Request<CopyUpload.Reply>, CoordinatorOnly {
  /**
   * {@code sourceFailure} is null if the copy is synced. A failure of the worker itself is thrown.
   */
  public record Reply(@Nullable String sourceFailure, boolean isTimeout) {}
}
