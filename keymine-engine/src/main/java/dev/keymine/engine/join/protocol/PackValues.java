package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.rpc.Request;

/** Executes {@code routing} on the combined records of a scan. */
public record PackValues(JobTag tag, ValueScan scan, PackRows routing)
    implements Request<PackRows.Receipt> {}
