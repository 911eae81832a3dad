package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Releases the rows of an exchange. */
public record CloseExchange(JobTag tag, long exchangeId) implements Request<Acknowledgement> {}
