package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.storage.ReadScope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every path is a file under a worker's data root, and no two of one partition are the
 * same file.
 *
 * @param scope the files that links may lead to; null for all
 */
public record VerifyFiles(List<String> paths, @Nullable ReadScope scope)
    implements Request<Acknowledgement> {}
