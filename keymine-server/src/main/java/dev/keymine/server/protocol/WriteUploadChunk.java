package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/**
 * Writes a part of an uploaded file. The chunks of a file are sent in order.
 *
 * <p>The reply to the last chunk means that the file is synced.
 */
@SuppressWarnings("ArrayRecordComponent")
public record WriteUploadChunk(Upload upload, long offset, byte[] data)
    implements Request<Acknowledgement>, CoordinatorOnly {}
