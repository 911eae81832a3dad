package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/**
 * Releases what a worker keeps under a lease: the outputs of a stage, the records of a task, or a
 * feed of agree sets. This request may be late or lost. So {@link PackRows} and {@link LoadTask}
 * name the leases that were open with their own, and release all other earlier ones.
 */
public record ReleaseLease(JobTag tag, long leaseId) implements Request<Acknowledgement> {}
