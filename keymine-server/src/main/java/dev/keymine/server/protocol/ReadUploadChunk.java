package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/** Reads {@code length} bytes of an uploaded file, to replace a lost copy. */
public record ReadUploadChunk(Upload upload, long offset, int length)
    implements Request<ReadUploadChunk.Reply>, CoordinatorOnly {
  @SuppressWarnings("ArrayRecordComponent")
  public record Reply(byte[] data) {}
}
