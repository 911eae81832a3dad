package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;
import org.jspecify.annotations.Nullable;

/**
 * Writes a part of an uploaded file. The chunks of a file are sent in order.
 *
 * <p>The reply to the last chunk means that the file is synced. Only then does it replace an
 * earlier copy.
 *
 * @param shardChecksum required with the last chunk; a file that does not match it is discarded
 *     with {@code STATE_LOST}
 */
@SuppressWarnings("ArrayRecordComponent")
public record WriteUploadChunk(
    Upload upload, long offset, byte[] data, @Nullable String shardChecksum)
    implements Request<Acknowledgement>, CoordinatorOnly {}
