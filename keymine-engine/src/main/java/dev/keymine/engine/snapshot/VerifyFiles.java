package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.util.List;

/** Checks that every path is a file under a worker's data root, and no two are the same file. */
public record VerifyFiles(List<String> paths) implements Request<Acknowledgement> {}
