package dev.keymine.server.protocol;

import dev.keymine.api.result.Explanation;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a worker to check one key ({@code rhs} is null) or dependency on all rows. */
public record ExplainItem(
    JobTag tag, Snapshot snapshot, List<String> lhs, @Nullable String rhs, boolean nullsDistinct)
    implements Request<Explanation> {}
