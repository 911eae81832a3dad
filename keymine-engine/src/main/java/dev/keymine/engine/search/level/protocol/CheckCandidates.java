package dev.keymine.engine.search.level.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.kernel.level.CandidateTask;
import dev.keymine.rpc.Request;

/**
 * Asks a reducer for the pairs of rows that violate some candidates. Reducers keep no search state,
 * so a repeated request cannot lose a pair.
 *
 * @param maxRowCount only this many records of each partition are read
 */
public record CheckCandidates(
    JobTag tag, StreamInput input, long recordCount, int maxRowCount, CandidateTask task)
    implements Request<CandidateResult> {}
