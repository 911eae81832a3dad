package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.rpc.Request;

/**
 * Makes a worker send the combined records of a scan to the reducers that {@code routing} names.
 */
public record SendValues(JobTag tag, ValueScan scan, SendRows routing)
    implements Request<SendRows.Receipt> {}
