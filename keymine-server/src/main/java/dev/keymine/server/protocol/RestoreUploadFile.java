package dev.keymine.server.protocol;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/**
 * Makes the file of {@code source} the synced copy of {@code target}, by an atomic rename. Fails
 * with {@code STATE_LOST} unless it matches {@code shardChecksum}.
 */
public record RestoreUploadFile(Upload source, Upload target, String shardChecksum)
    implements Request<Acknowledgement>, CoordinatorOnly {}
