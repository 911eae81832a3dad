package dev.keymine.server.protocol;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/** Deletes the uploaded file or the spools with this id or group id, if the worker has any. */
public record DeleteUpload(String uploadId) implements Request<Acknowledgement>, CoordinatorOnly {}
