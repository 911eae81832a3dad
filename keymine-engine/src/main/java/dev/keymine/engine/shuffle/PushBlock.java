package dev.keymine.engine.shuffle;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.ByteSlice;
import dev.keymine.engine.transport.Request;

/**
 * Records for a reducer. A repeated block replaces its first copy.
 *
 * @param attemptId identifies one execution of {@link SendRows}
 */
public record PushBlock(
    JobTag tag, long exchangeId, long attemptId, int sequence, int streamIndex, ByteSlice records)
    implements Request<Acknowledgement> {}
