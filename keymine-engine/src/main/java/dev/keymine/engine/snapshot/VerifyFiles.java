package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.spi.TableOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every path is a file under a worker's data root, and no two are the same file.
 *
 * @param table selects the partition columns, as in {@link ListFiles}
 * @param scope the files that links may lead to; null for all
 */
public record VerifyFiles(List<String> paths, TableOptions table, @Nullable ReadScope scope)
    implements Request<Acknowledgement> {}
