package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/**
 * Makes a reducer keep the records of a stream until the job ends. {@link PackRows} and {@link
 * SampleRows} then read them as the split {@code SplitIds.RETAINED_ROWS}.
 */
public record RetainRows(JobTag tag, String encodingId, StreamInput input, long recordCount)
    implements Request<Acknowledgement> {}
