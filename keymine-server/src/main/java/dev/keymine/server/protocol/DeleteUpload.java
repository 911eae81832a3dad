package dev.keymine.server.protocol;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;

/** Deletes an uploaded file, if the worker has it. */
public record DeleteUpload(String uploadId) implements Request<Acknowledgement>, CoordinatorOnly {}
