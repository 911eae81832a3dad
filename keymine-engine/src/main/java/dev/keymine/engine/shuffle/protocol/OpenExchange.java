package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/**
 * Prepares a reducer for one attempt at one wave. The id is never reused, so it stands for the
 * encoding and the routing plan as well, and blocks of any other attempt are refused. This also
 * releases the job's earlier exchanges other than {@code openIds}, whose {@link CloseExchange} may
 * be late or lost.
 */
public record OpenExchange(JobTag tag, long exchangeId, long expectedBytes, long[] openIds)
    implements Request<Acknowledgement> {}
