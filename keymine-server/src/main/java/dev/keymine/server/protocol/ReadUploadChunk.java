package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Request;

/** Reads {@code length} bytes of an uploaded file or a spool, for another worker or a backup. */
public record ReadUploadChunk(Upload upload, long offset, int length)
    implements Request<ReadUploadChunk.Reply> {
  @SuppressWarnings("ArrayRecordComponent")
  public record Reply(byte[] data) {}
}
